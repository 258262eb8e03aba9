//! Knowing whether any attempt at an ingest or a restore may have committed.
//!
//! A gateway commits only a table that it has seen end. So an attempt is in doubt from the moment
//! that the end is let through until the gateway gives a verdict, and at no other time.
//!
//! A verdict speaks only for its own attempt. If it would end a call that has another in doubt, the
//! call is [settled](crate::Session::settle) first.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use futures::future::ready;
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_protocol::{Moment, Receipt, Rows};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Attempt {
    Sending,
    InDoubt,
    /// It has been refused, or its table will never be let end.
    Dead,
}

/// The attempts at one ingest, or at one change.
#[derive(Clone, Default)]
pub struct Doubt {
    attempts: Arc<Mutex<Vec<Attempt>>>,
    call: Arc<Mutex<Option<(u64, Moment)>>>,
    /// A receipt without its pairs, once a gateway has said that the batch is stored.
    acknowledged: Arc<Mutex<Option<Receipt>>>,
    /// Set if the batch was never sent, and its key was found unused once it had given up waiting.
    pub(crate) is_key_unused: Arc<AtomicBool>,
}

impl Doubt {
    /// For attempts that can store nothing, and so leave no doubt, but may bring the receipt.
    pub(crate) fn for_a_repeat(&self) -> Self {
        Self { acknowledged: self.acknowledged.clone(), ..Self::default() }
    }

    /// Makes one attempt, by giving `rows` to `send`.
    pub(crate) async fn attempt<T, Sent: Future<Output = Result<T>>>(
        &self,
        rows: Rows,
        send: impl FnOnce(Rows) -> Sent,
    ) -> Result<T> {
        let Rows { heading, batches } = rows;
        self.attempt_with(batches, |batches| send(Rows { heading, batches })).await
    }

    /// The same, for any stream that a gateway must see end.
    pub(crate) async fn attempt_with<Item: Send + 'static, T, Sent: Future<Output = Result<T>>>(
        &self,
        items: BoxStream<'static, Result<Item>>,
        send: impl FnOnce(BoxStream<'static, Result<Item>>) -> Sent,
    ) -> Result<T> {
        let (number, attempts) = (self.begin(Attempt::Sending), self.attempts.clone());
        let end = stream::once(ready(())).filter_map(move |()| {
            let attempt = &mut attempts.lock()[number];
            if *attempt == Attempt::Sending {
                *attempt = Attempt::InDoubt;
            }
            ready(
                (*attempt == Attempt::Dead)
                    .then(|| Err(Error::Unavailable("the sender gave up".into()))),
            )
        });
        self.end(number, send(items.chain(end).boxed()).await)
    }

    /// Makes one attempt at a change or a handover, which has no table and so is in doubt from the start.
    pub(crate) async fn attempt_change<T>(
        &self,
        ask: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let number = self.begin(Attempt::InDoubt);
        self.end(number, ask.await)
    }

    fn begin(&self, attempt: Attempt) -> usize {
        let mut attempts = self.attempts.lock();
        attempts.push(attempt);
        attempts.len() - 1
    }

    fn end<T>(&self, number: usize, result: Result<T>) -> Result<T> {
        let attempt = &mut self.attempts.lock()[number];
        match result {
            // A later attempt, at a later version, may be committing. This one must not speak for it.
            _ if *attempt == Attempt::Dead => {
                return Err(Error::Unavailable("an attempt was overtaken; try again".into()));
            }
            Ok(_) => {}
            Err(ref error) if *attempt == Attempt::InDoubt && !is_verdict(error) => {}
            Err(_) => *attempt = Attempt::Dead,
        }
        result
    }

    /// Notes the number of the call that the next attempt is of, and what it is made as of.
    /// All the attempts that are in doubt at one time share these.
    pub(crate) fn note_call(&self, call: u64, as_of: Moment) {
        *self.call.lock() = Some((call, as_of));
    }

    /// Stops every attempt that can still be stopped, and gives the call if any is left in doubt.
    pub(crate) fn unsettled_call(&self) -> Option<(u64, Moment)> {
        self.stop_sending().then(|| *self.call.lock()).flatten()
    }

    /// Notes that no attempt can take effect any longer, though an earlier one may have.
    pub(crate) fn note_closed(&self) {
        *self.call.lock() = None;
    }

    /// Lets no more tables end, and says whether any attempt is in doubt.
    fn stop_sending(&self) -> bool {
        let mut attempts = self.attempts.lock();
        attempts
            .iter_mut()
            .filter(|attempt| **attempt == Attempt::Sending)
            .for_each(|attempt| *attempt = Attempt::Dead);
        attempts.contains(&Attempt::InDoubt)
    }

    /// Notes that no attempt can have taken effect, or will. What they still answer is ignored.
    pub(crate) fn dispel(&self) {
        self.attempts.lock().fill(Attempt::Dead);
    }

    pub(crate) fn acknowledge(&self, receipt: Receipt) {
        *self.acknowledged.lock() = Some(receipt);
    }

    /// The receipt that the sender is owed, whatever has become of its pairs.
    pub(crate) fn acknowledged(&self) -> Option<Receipt> {
        self.acknowledged.lock().clone()
    }

    /// Whether every attempt so far has certainly failed.
    pub(crate) fn is_clear(&self) -> bool {
        self.attempts.lock().iter().all(|attempt| *attempt == Attempt::Dead)
    }

    /// The error that is the truth about a change which has failed with this one.
    pub fn conclude_change(&self, error: Error) -> Error {
        self.conclude_with(error, |cause| {
            Error::OutcomeUnknown(format!("it may have been done ({cause}); ask again"))
        })
    }

    /// Stops every attempt that can still be stopped, and gives the error that is then the truth.
    pub(crate) fn conclude(&self, error: Error, key: &str) -> Error {
        self.conclude_with(error, |cause| in_doubt(cause, key))
    }

    /// The same, with another way to word a doubt.
    pub(crate) fn conclude_with(&self, error: Error, doubt: impl FnOnce(&Error) -> Error) -> Error {
        let is_in_doubt = self.stop_sending();
        match error {
            // It shows that no attempt was applied, but not that none will be while the call is open.
            Error::Conflict(_) if self.call.lock().is_none() => error,
            _ if is_in_doubt => doubt(&error),
            Error::OutcomeUnknown(problem) => Error::unavailable(problem),
            _ => error,
        }
    }
}

/// Whether `error` shows that its attempt did not commit. An internal error may have come after the
/// commit, while either end was handling the reply.
fn is_verdict(error: &Error) -> bool {
    !matches!(error, Error::OutcomeUnknown(_)) && !error.is_internal()
}

pub(crate) fn in_doubt(cause: &Error, key: &str) -> Error {
    Error::OutcomeUnknown(format!(
        "the batch may have been committed ({cause}); send it again with the key '{key}'"
    ))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Begins an attempt that is never answered, and gives its table, which has no rows.
    fn unanswered(doubt: &Doubt) -> BoxStream<'static, Result<()>> {
        let mut table = None;
        let attempt = doubt.attempt_with(stream::empty().boxed(), |items| {
            table = Some(items);
            std::future::pending::<Result<()>>()
        });
        assert!(attempt.now_or_never().is_none());
        table.unwrap()
    }

    fn timed_out() -> Error {
        Error::Unavailable("timed out".into())
    }

    #[test]
    fn a_table_is_never_let_end_once_its_sender_has_been_told_that_it_did_not_commit() {
        let doubt = Doubt::default();
        let mut table = unanswered(&doubt);
        assert_eq!(doubt.conclude(timed_out(), "a"), timed_out());
        assert!(matches!(table.next().now_or_never(), Some(Some(Err(_)))));
    }

    #[test]
    fn a_table_that_has_ended_is_in_doubt_whatever_a_later_attempt_is_told() {
        let doubt = Doubt::default();
        assert_eq!(unanswered(&doubt).next().now_or_never(), Some(None));
        doubt.attempt_change(ready(Err::<(), _>(timed_out()))).now_or_never();
        assert!(!doubt.is_clear());
        assert!(matches!(doubt.conclude(timed_out(), "a"), Error::OutcomeUnknown(_)));
    }

    #[test]
    fn a_conflict_leaves_a_doubt_until_the_call_is_closed() {
        let (doubt, conflict) = (Doubt::default(), Error::conflict("the name is taken"));
        doubt.note_call(7, Moment::default());
        doubt.attempt_change(std::future::pending::<Result<()>>()).now_or_never();
        assert!(matches!(doubt.conclude_change(conflict.clone()), Error::OutcomeUnknown(_)));
        doubt.note_closed();
        assert_eq!(doubt.conclude_change(conflict.clone()), conflict);
    }

    #[test]
    fn an_internal_error_is_no_proof_that_a_commit_failed() {
        let (doubt, error) = (Doubt::default(), Error::internal("a bug").within("the receipt"));
        doubt.attempt_change(ready(Err::<(), _>(error.clone()))).now_or_never();
        assert!(matches!(doubt.conclude(error, "a"), Error::OutcomeUnknown(_)));
    }

    #[test]
    fn the_late_answer_of_an_attempt_that_was_written_off_decides_nothing() {
        for late in [Ok(()), Err(Error::NotFound("a".into())), Err(Error::conflict("b"))] {
            let doubt = Doubt::default();
            let attempt = doubt.attempt_change(async {
                doubt.dispel();
                late
            });
            assert!(matches!(attempt.now_or_never(), Some(Err(Error::Unavailable(_)))));
        }
    }
}
