//! Getting an answer from whichever of etcd's members can give one, and believing none alone.
//!
//! Consensus gives every member the same transactions, but each applies them to its own database,
//! which has no checksums, and answers from that. One flipped bit can make a member hide an entry,
//! or say that it has stored one which the others refused. So an answer that anything depends on
//! counts only once two members have given it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use skyweave_error::{Error, Result, invalid};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::hedging::{HEDGE, Hedging};
use super::protocol::{Answer, EtcdMember, Failure, Range, Transaction};

const PATIENCE: Duration = Duration::from_secs(5);
const ROLL_CALL: Duration = Duration::from_secs(2);
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(10);
/// No copy is sent this near the deadline. It would be cut off unanswered, and so leave in doubt a
/// request that every member had refused.
const LAST_ANSWERS: Duration = Duration::from_millis(750);

/// When a call that begins now gives up.
pub(super) fn deadline() -> Instant {
    Instant::now() + PATIENCE
}

pub(super) fn no_quorum(last_failure: &str) -> Error {
    Error::Unavailable(format!(
        "no quorum of the ledger served a request in {PATIENCE:?} ({last_failure}); \
         check that most of its members are running and can be reached"
    ))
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

/// The first answers to agree.
pub(super) struct Answered {
    /// Of those answers, the one with the greater revision.
    pub(super) answer: Answer,
    /// The other, if two were needed.
    pub(super) witness: Option<Answer>,
    /// Whether another copy may have run as well.
    pub(super) others_in_doubt: bool,
}

impl Answered {
    pub(super) fn both(&self) -> impl Iterator<Item = &Answer> {
        self.witness.iter().chain([&self.answer])
    }
}

/// Whether two answers, in the order of their revisions, bear each other out.
pub(super) type Agreement = fn(&Answer, &Answer) -> bool;

/// All the members, asked as one.
pub(super) struct Members {
    members: Vec<Arc<dyn EtcdMember>>,
    /// The order in which they are asked. Those that were last believed come first.
    order: Mutex<Vec<usize>>,
    is_quorum_missed: AtomicBool,
    hedging: Hedging,
}

impl Members {
    pub(super) fn new(members: Vec<Arc<dyn EtcdMember>>) -> Self {
        let order = Mutex::new((0..members.len()).collect());
        Self { members, order, is_quorum_missed: false.into(), hedging: Hedging::default() }
    }

    /// Whether the last transaction to end went unanswered.
    pub(super) fn is_quorum_missed(&self) -> bool {
        self.is_quorum_missed.load(Ordering::Relaxed)
    }

    /// Runs a transaction that does no harm if it runs many times, or late. The answer is one
    /// member's, so a caller may let a false one cost time, and nothing else.
    pub(super) async fn transact(&self, transaction: &Transaction) -> Result<Answer> {
        Ok(self.transact_by(deadline(), transaction, None).await?.answer)
    }

    /// The same, but it is run until two members' answers are in `agreement`, if that is given.
    pub(super) async fn transact_by(
        &self,
        deadline: Instant,
        transaction: &Transaction,
        agreement: Option<Agreement>,
    ) -> Result<Answered, Unanswered> {
        let (is_scout, is_answered) = (self.hedging.is_scout_due(), &AtomicBool::new(false));
        let hedge = || if is_scout { HEDGE } else { self.hedging.patience() };
        let outcome = self.ask(deadline, agreement, hedge, |member| async move {
            let sent = Instant::now();
            let answer = member.transact(transaction).await?;
            if !is_answered.swap(true, Ordering::Relaxed) {
                self.hedging.note_answer(sent.elapsed());
            }
            Ok(answer)
        });
        let outcome = outcome.await;
        self.is_quorum_missed.store(outcome.is_err(), Ordering::Relaxed);
        outcome
    }

    /// The names of the members that are of no use to a quorum. One without a leader refuses a read.
    /// One whose disk is stuck still answers, but it is behind the others, and it does not move.
    pub(super) async fn failing(&self, ranges: &[Range]) -> Vec<String> {
        let revision_of = async |member: usize| {
            let answer = timeout(ROLL_CALL, self.members[member].read(ranges)).await;
            Some(answer.ok()?.ok()?.revision)
        };
        let first = join_all((0..self.members.len()).map(&revision_of)).await;
        let mut revisions = Vec::from_iter(first.iter().flatten().copied());
        revisions.sort_unstable();
        // The highest may be that of a damaged member.
        let reached = revisions.iter().rev().nth(1).copied().unwrap_or(0);
        let name_if_failing = async |member: usize| {
            let moves = async {
                let at_first = first[member]?;
                while at_first < reached && revision_of(member).await? == at_first {
                    sleep(HEDGE).await;
                }
                Some(())
            };
            let is_failing = timeout(ROLL_CALL, moves).await != Ok(Some(()));
            is_failing.then(|| self.members[member].name().to_owned())
        };
        join_all((0..first.len()).map(name_if_failing)).await.into_iter().flatten().collect()
    }

    /// Reads from two members that have `reached` the revision given, and have the same pages.
    pub(super) async fn read(&self, ranges: &[Range], reached: u64) -> Result<Answer> {
        self.read_with(ranges, reached, Some(have_same_pages)).await
    }

    /// The same with another `agreement`, or from one member if there is none.
    pub(super) async fn read_with(
        &self,
        ranges: &[Range],
        reached: u64,
        agreement: Option<Agreement>,
    ) -> Result<Answer> {
        let hedge = || HEDGE;
        let read = self.ask(deadline(), agreement, hedge, |member| async move {
            match member.read(ranges).await? {
                Answer { revision, .. } if revision < reached => {
                    Err(Failure::Refused(format!("it is at revision {revision}, not {reached}")))
                }
                answer => Ok(answer),
            }
        });
        Ok(read.await?.answer)
    }

    /// Sends a request to one member after another, withdrawing none, until enough have answered.
    /// The next is brought in when one fails, or after as long a silence as `hedge` then says.
    async fn ask<'a, F: Future<Output = Result<Answer, Failure>>>(
        &'a self,
        deadline: Instant,
        agreement: Option<Agreement>,
        hedge: impl Fn() -> Duration,
        request: impl Fn(&'a dyn EtcdMember) -> F,
    ) -> Result<Answered, Unanswered> {
        if self.members.is_empty() {
            let error = invalid!("the ledger has no members; give their addresses");
            return Err(Unanswered { error, in_doubt: false });
        }
        // Fewer than three could neither outvote a member nor do without one.
        let agreement = agreement.filter(|_| self.members.len() >= 3);
        let needed = if agreement.is_some() { 2 } else { 1 };
        let (began, order) = (Instant::now(), self.order.lock().clone());
        let send = |turn: usize| {
            let member = order[turn % order.len()];
            let copy = request(&*self.members[member]);
            async move { (member, copy.await) }
        };
        let mut copies: FuturesUnordered<_> = (0..needed).map(send).collect();
        // From when the silence counts, and when a copy is due that replaces one which has failed.
        let (mut turn, mut silent_since, mut next_retry) = (needed, began, deadline);
        // Each member's last answer, and how many copies have run or may have.
        let (mut heard, mut run) = (Vec::<(usize, Answer)>::new(), 0);
        let mut last_failure = "none answered".to_owned();
        let error = loop {
            let now = Instant::now();
            let is_winding_up = now + LAST_ANSWERS >= deadline;
            if now >= deadline || (is_winding_up && copies.is_empty()) {
                break no_quorum(&last_failure);
            }
            // Waits lengthen, so that copies do not bury a ledger that is only slow.
            let backoff = (now - began) / 16;
            let next_copy =
                if is_winding_up { deadline } else { next_retry.min(silent_since + hedge()) };
            if now >= next_copy {
                copies.push(send(turn));
                (turn, silent_since, next_retry) = (turn + 1, now + backoff, deadline);
                continue;
            }
            let (member, answer) = tokio::select! {
                biased;
                Some(answered) = copies.next() => answered,
                () = sleep_until(next_copy) => continue,
            };
            let cause = match answer {
                Ok(answer) => {
                    run += 1;
                    let others_in_doubt = run > needed || !copies.is_empty();
                    // If those asked first have answered, quicker ones may have been found since.
                    let is_news = turn > needed || *self.order.lock() == order;
                    let prefer = |member| {
                        if is_news {
                            self.order.lock().sort_by_key(|other| *other != member);
                        }
                    };
                    let Some(agreement) = agreement else {
                        prefer(member);
                        return Ok(Answered { answer, witness: None, others_in_doubt });
                    };
                    heard.retain(|(other, _)| *other != member);
                    let agrees = |(_, earlier): &(usize, Answer)| {
                        let mut both = [earlier, &answer];
                        both.sort_by_key(|each| each.revision);
                        agreement(both[0], both[1])
                    };
                    if let Some(place) = heard.iter().position(agrees) {
                        let (other, earlier) = heard.swap_remove(place);
                        [member, other].into_iter().for_each(prefer);
                        let mut both = [earlier, answer];
                        both.sort_by_key(|each| each.revision);
                        let [witness, answer] = both;
                        return Ok(Answered { answer, witness: Some(witness), others_in_doubt });
                    }
                    heard.push((member, answer));
                    if heard.len() == 1 && !copies.is_empty() {
                        last_failure = format!("only {} answered", self.members[member].name());
                        continue;
                    }
                    "no other member bears out its answer".to_owned()
                }
                Err(Failure::Hopeless(error)) => break error,
                Err(Failure::Refused(cause)) => cause,
                Err(Failure::Lost(cause)) => {
                    run += 1;
                    cause
                }
            };
            last_failure = format!("{}: {cause}", self.members[member].name());
            next_retry = next_retry.min(Instant::now() + PAUSE_AFTER_REFUSAL + backoff);
        };
        Err(Unanswered { error, in_doubt: run > 0 || !copies.is_empty() })
    }
}

pub(super) fn have_same_pages(one: &Answer, other: &Answer) -> bool {
    one.pages == other.pages
}
