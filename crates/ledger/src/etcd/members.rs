//! Getting an answer from whichever of etcd's members can give one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use skyweave_error::{Error, Result, invalid};
use tokio::time::{Instant, sleep_until, timeout};

use super::protocol::{Answer, EtcdMember, Failure, Range, Transaction};

const PATIENCE: Duration = Duration::from_secs(5);
/// Silence for this long brings in the next member. A request that went to a leader who then died
/// is never answered, so this also bounds the time lost after an election.
const HEDGE: Duration = Duration::from_millis(100);
const ROLL_CALL: Duration = Duration::from_secs(2);
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(10);
/// No copy is sent this near the deadline. It would be cut off unanswered, and so leave in doubt a
/// request that every member had refused.
const LAST_ANSWERS: Duration = Duration::from_millis(750);

/// When a call that begins now gives up.
pub(super) fn deadline() -> Instant {
    Instant::now() + PATIENCE
}

/// A request that no member answered.
pub(super) struct Unanswered {
    pub(super) error: Error,
    /// Whether some copy of the request may have taken effect, or may yet.
    pub(super) in_doubt: bool,
}

impl From<Unanswered> for Error {
    fn from(unanswered: Unanswered) -> Self {
        unanswered.error
    }
}

/// The first answer to any copy of a request.
pub(super) struct Answered {
    pub(super) answer: Answer,
    /// Whether another copy may have run as well.
    pub(super) others_in_doubt: bool,
}

/// All the members, asked as one.
pub(super) struct Members {
    members: Vec<Arc<dyn EtcdMember>>,
    last_to_answer: AtomicUsize,
    is_quorum_missed: AtomicBool,
}

impl Members {
    pub(super) fn new(members: Vec<Arc<dyn EtcdMember>>) -> Self {
        Self { members, last_to_answer: AtomicUsize::default(), is_quorum_missed: false.into() }
    }

    /// Whether the last transaction to end went unanswered.
    pub(super) fn is_quorum_missed(&self) -> bool {
        self.is_quorum_missed.load(Ordering::Relaxed)
    }

    /// Runs a transaction that does no harm if it runs many times, or late.
    pub(super) async fn transact(&self, transaction: &Transaction) -> Result<Answer> {
        Ok(self.transact_by(deadline(), transaction).await?.answer)
    }

    /// The same, for a caller who has a deadline or must know what became of the other copies.
    pub(super) async fn transact_by(
        &self,
        deadline: Instant,
        transaction: &Transaction,
    ) -> Result<Answered, Unanswered> {
        let outcome = self.ask(deadline, |member| member.transact(transaction)).await;
        self.is_quorum_missed.store(outcome.is_err(), Ordering::Relaxed);
        outcome
    }

    /// The names of the members that do not answer a read, as one without a leader does not.
    pub(super) async fn failing(&self, ranges: &[Range]) -> Vec<String> {
        let reads = self.members.iter().map(|member| timeout(ROLL_CALL, member.read(ranges)));
        let answers = self.members.iter().zip(join_all(Vec::from_iter(reads)).await);
        let failed = answers.filter(|(_, answer)| !matches!(answer, Ok(Ok(_))));
        failed.map(|(member, _)| member.name().to_owned()).collect()
    }

    /// Reads from any member that has `reached` the revision given.
    pub(super) async fn read(&self, ranges: &[Range], reached: u64) -> Result<Answer> {
        let read = self.ask(deadline(), |member| async move {
            match member.read(ranges).await? {
                Answer { revision, .. } if revision < reached => {
                    Err(Failure::Refused(format!("it is at revision {revision}, not {reached}")))
                }
                answer => Ok(answer),
            }
        });
        Ok(read.await?.answer)
    }

    /// Sends a request to one member after another, withdrawing none, until a copy is answered.
    async fn ask<'a, F: Future<Output = Result<Answer, Failure>>>(
        &'a self,
        deadline: Instant,
        request: impl Fn(&'a dyn EtcdMember) -> F,
    ) -> Result<Answered, Unanswered> {
        if self.members.is_empty() {
            let error = invalid!("the ledger has no members; give their addresses");
            return Err(Unanswered { error, in_doubt: false });
        }
        let began = Instant::now();
        let mut turn = self.last_to_answer.load(Ordering::Relaxed);
        let mut next_copy = began;
        let mut copies = FuturesUnordered::new();
        let mut in_doubt = false;
        let mut last_failure = "none answered".to_owned();
        let error = loop {
            let now = Instant::now();
            let is_winding_up = next_copy > began && now + LAST_ANSWERS >= deadline;
            if now >= deadline || (is_winding_up && copies.is_empty()) {
                break Error::Unavailable(format!(
                    "no quorum of the ledger served a request in {PATIENCE:?} ({last_failure}); \
                     check that most of its members are running and can be reached"
                ));
            }
            // Waits lengthen, so that copies do not bury a ledger that is only slow.
            let backoff = (now - began) / 16;
            if is_winding_up {
                next_copy = deadline;
            } else if now >= next_copy {
                let member = turn % self.members.len();
                let copy = request(&*self.members[member]);
                copies.push(async move { (member, copy.await) });
                turn += 1;
                next_copy = now + HEDGE + backoff;
            }
            let (member, answer) = tokio::select! {
                biased;
                Some(answered) = copies.next() => answered,
                () = sleep_until(next_copy.min(deadline)) => continue,
            };
            let cause = match answer {
                Ok(answer) => {
                    self.last_to_answer.store(member, Ordering::Relaxed);
                    return Ok(Answered {
                        answer,
                        others_in_doubt: in_doubt || !copies.is_empty(),
                    });
                }
                Err(Failure::Hopeless(error)) => break error,
                Err(Failure::Refused(cause)) => cause,
                Err(Failure::Lost(cause)) => {
                    in_doubt = true;
                    cause
                }
            };
            last_failure = format!("{}: {cause}", self.members[member].name());
            next_copy = next_copy.min(Instant::now() + PAUSE_AFTER_REFUSAL + backoff);
        };
        Err(Unanswered { error, in_doubt: in_doubt || !copies.is_empty() })
    }
}
