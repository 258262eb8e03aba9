//! Getting an answer from whichever member can give one.
//!
//! A request goes to the member that last answered its kind. If that one fails or is silent, a copy
//! goes to the next, and none is withdrawn. All members share one log, so copies do not help while
//! that is merely slow. The wait before a copy therefore grows with the time that answers take.
//! Nor do copies help while a message is crossing a slow link, so such a wait is no silence.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::member::HOLD;
use crate::protocol::{Ask, Failure, Link, Request, Said};

pub(super) const PATIENCE: Duration = Duration::from_secs(5);
pub(super) const HEDGE: Duration = Duration::from_millis(100);
const LONGEST_HEDGE: Duration = Duration::from_secs(1);
/// It may be only the first member that is slow. So this often, one request waits no longer than usual.
const SCOUT_EVERY: Duration = Duration::from_secs(2);
/// It may be only one member's link that is slow. So this often, one request goes over others too.
/// A race that is won over a quick link has burdened no slow line, and does not count.
const RACE_EVERY: Duration = Duration::from_secs(10);
/// The member that a route moves to may be down, so it leaves a busy one only this often.
const MOVE_EVERY: Duration = Duration::from_secs(10);
/// Two members may be slow.
const COPIES_IN_A_RACE: usize = 3;
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(5);
/// No copy is sent this near the deadline. It would be cut off unanswered, and so leave in doubt a
/// request that every member had refused.
const LAST_ANSWERS: Duration = HOLD.saturating_add(Duration::from_millis(500));

/// A request that no member answered.
pub(super) struct Unanswered {
    pub(super) reason: String,
    /// Whether some copy of it may have taken effect, or may yet.
    pub(super) is_in_doubt: bool,
}

pub(super) fn no_quorum(last_failure: &str) -> String {
    format!(
        "no quorum of the ledger served a request in {PATIENCE:?} ({last_failure}); \
         check that most of its members are running and can be reached"
    )
}

/// The members, and which of them is asked first.
pub(super) struct Route {
    links: Vec<Arc<dyn Link>>,
    first: Mutex<usize>,
    /// How long a member may hold these requests on purpose.
    held: Duration,
    /// When a request was last answered, and how long others are given because of that.
    last_answer: Mutex<Option<(Instant, Duration)>>,
    last_scout: Mutex<Option<Instant>>,
    last_race: Mutex<Option<Instant>>,
    last_move: Mutex<Option<Instant>>,
    /// The member that was last found to be busy, and when.
    busy: Mutex<Option<(usize, Instant)>>,
}

/// Whether the `last` turn was long enough ago. If so, this is the next.
fn takes_a_turn(last: &Mutex<Option<Instant>>, every: Duration) -> bool {
    let mut last = last.lock();
    last.take_if(|at| at.elapsed() >= every);
    last.is_none() && last.replace(Instant::now()).is_none()
}

impl Route {
    pub(super) fn new(links: Vec<Arc<dyn Link>>, first: usize, held: Duration) -> Self {
        Self {
            links,
            first: first.into(),
            held,
            last_answer: Mutex::default(),
            last_scout: Mutex::default(),
            last_race: Mutex::default(),
            last_move: Mutex::default(),
            busy: Mutex::default(),
        }
    }

    pub(super) fn links(&self) -> &[Arc<dyn Link>] {
        &self.links
    }

    pub(super) fn prefer(&self, member: usize) {
        *self.first.lock() = member;
    }

    pub(super) fn first(&self) -> usize {
        *self.first.lock()
    }

    /// Leaves a `busy` member for another, which `choice` picks. For a while, copies go to it last.
    pub(super) fn avoid(&self, busy: usize, choice: u128) {
        *self.busy.lock() = Some((busy, Instant::now()));
        let count = self.links.len();
        if self.first() == busy && count > 1 && takes_a_turn(&self.last_move, MOVE_EVERY) {
            let step = 1 + (choice / count as u128 % (count - 1) as u128) as usize;
            self.prefer((busy + step) % count);
        }
    }

    /// The members in the order in which they are asked.
    fn order(&self) -> Vec<usize> {
        let (first, count) = (self.first(), self.links.len());
        let busy = self.busy.lock().filter(|(_, at)| at.elapsed() < MOVE_EVERY);
        let mut order = Vec::from_iter((first..first + count).map(|member| member % count));
        order.sort_by_key(|&member| member != first && busy.is_some_and(|(it, _)| it == member));
        order
    }

    /// Twice as long as answers have lately taken, unless there has been none for as long.
    fn hedge(&self) -> Duration {
        let recent = self.last_answer.lock().filter(|(at, hedge)| at.elapsed() < *hedge);
        recent.map_or(HEDGE, |(_, hedge)| hedge.max(HEDGE))
    }

    /// The first answer, and whether another copy may have taken effect as well.
    pub(super) async fn ask(
        &self,
        ask: Ask,
        deadline: Instant,
    ) -> Result<(Said, bool), Unanswered> {
        let (request, began, order) = (&Request(ask), Instant::now(), self.order());
        let Some(&first) = order.first() else {
            let reason = "the ledger has no members; give their addresses".into();
            return Err(Unanswered { reason, is_in_doubt: false });
        };
        let is_scout = takes_a_turn(&self.last_scout, SCOUT_EVERY);
        let hedge = || if is_scout { HEDGE } else { self.hedge() };
        let send = async |turn: usize| {
            let (member, sent) = (order[turn % order.len()], Instant::now());
            (member, self.links[member].call(request).await, sent.elapsed())
        };
        let mut copies = FuturesUnordered::from_iter([send(0)]);
        // From when the silence counts, and when a copy is due that replaces one which has failed.
        let (mut turn, mut silent_since, mut next_retry) = (1, began, deadline);
        let (mut is_in_doubt, mut last_failure) = (false, "none answered".to_owned());
        let (mut hopeless, mut awaited, mut is_racing) = (None, vec![first], false);
        let reason = loop {
            let now = Instant::now();
            let is_winding_up = now + LAST_ANSWERS >= deadline;
            let progress = awaited.iter().filter_map(|at| self.links[*at].last_progress()).max();
            let end = progress.map_or(deadline, |at| deadline.max(at + PATIENCE));
            if now >= end || (is_winding_up && copies.is_empty()) {
                break hopeless.unwrap_or_else(|| no_quorum(&last_failure));
            }
            // Waits lengthen, so that copies do not bury a ledger that is only slow.
            let backoff = (now - began) / 16;
            let silence = self.held + hedge() * copies.len().max(1) as u32;
            let (mut next_hedge, mut next_look) = (silent_since + silence, end);
            if let Some(at) = progress.filter(|at| now >= next_hedge && now < *at + LONGEST_HEDGE) {
                is_racing = is_racing || takes_a_turn(&self.last_race, RACE_EVERY);
                if !is_racing || copies.len() >= COPIES_IN_A_RACE {
                    (next_hedge, next_look) = (at + LONGEST_HEDGE, now + HEDGE);
                }
            }
            let next_copy = if is_winding_up { end } else { next_retry.min(next_hedge) };
            if now >= next_copy {
                awaited.push(order[turn % order.len()]);
                copies.push(send(turn));
                (turn, silent_since, next_retry) = (turn + 1, now + backoff, deadline);
                continue;
            }
            let (member, reply, waited) = tokio::select! {
                biased;
                Some(answered) = copies.next() => answered,
                () = sleep_until(next_copy.min(next_look)) => continue,
            };
            if let Some(copy) = awaited.iter().position(|other| *other == member) {
                awaited.swap_remove(copy);
            }
            let cause = match reply {
                Ok(answer) => {
                    let hedge = (2 * waited.saturating_sub(self.held))
                        .clamp(self.hedge() * 3 / 4, LONGEST_HEDGE);
                    *self.last_answer.lock() = Some((Instant::now(), hedge));
                    if is_racing {
                        let was_slow =
                            self.links[member].last_progress().is_some_and(|at| at >= began);
                        *self.last_race.lock() = (member == first || was_slow).then(Instant::now);
                    }
                    if member != first {
                        self.prefer(member);
                    }
                    return Ok((answer.0, is_in_doubt || !copies.is_empty()));
                }
                // One member may be all that is left of another ledger, so a second is asked too.
                Err(Failure::Hopeless(reason)) if hopeless.is_some() => break reason,
                Err(Failure::Hopeless(reason)) => hopeless.insert(reason).clone(),
                Err(Failure::Refused(cause)) => cause,
                Err(Failure::Lost(cause)) => {
                    is_in_doubt = true;
                    cause
                }
            };
            last_failure = format!("{}: {cause}", self.links[member].name());
            next_retry = next_retry.min(Instant::now() + PAUSE_AFTER_REFUSAL + backoff);
        };
        Err(Unanswered { reason, is_in_doubt: is_in_doubt || !copies.is_empty() })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use async_trait::async_trait;
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;
    use crate::protocol::{Answer, Reply};

    /// Each call takes this many steps, and each step shows as progress.
    #[derive(Default)]
    struct Stepping {
        steps: u32,
        progress: Mutex<Option<Instant>>,
        calls: AtomicUsize,
        answers: AtomicUsize,
    }

    #[async_trait]
    impl Link for Stepping {
        fn name(&self) -> &str {
            "stepping"
        }

        async fn call(&self, _: &Request) -> Reply {
            self.calls.fetch_add(1, SeqCst);
            for _ in 0..self.steps {
                sleep(HEDGE / 2).await;
                *self.progress.lock() = Some(Instant::now());
            }
            self.answers.fetch_add(1, SeqCst);
            Ok(Answer(Said::Piece(None)))
        }

        fn send(&self, _: Request) {}

        fn last_progress(&self) -> Option<Instant> {
            *self.progress.lock()
        }
    }

    /// Twice sends four requests at once, beginning with the first link each time.
    async fn two_bursts(steps: [u32; 3]) -> [Arc<Stepping>; 3] {
        let links = steps.map(|steps| Arc::new(Stepping { steps, ..Stepping::default() }));
        let route =
            Route::new(links.iter().map(|link| link.clone() as _).collect(), 0, Duration::ZERO);
        for _ in 0..2 {
            route.prefer(0);
            let burst = (0..4).map(|_| route.ask(Ask::Status, Instant::now() + PATIENCE));
            assert!(join_all(burst).await.iter().all(Result::is_ok));
        }
        links
    }

    #[tokio::test(start_paused = true)]
    async fn for_a_while_a_copy_goes_to_a_busy_member_last() {
        let links = (0..4).map(|_| Arc::new(Stepping::default()) as _).collect();
        let route = Route::new(links, 1, Duration::ZERO);
        route.avoid(2, 0);
        assert_eq!(route.order(), [1, 3, 0, 2]);
        sleep(MOVE_EVERY).await;
        assert_eq!(route.order(), [1, 2, 3, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn no_request_waits_for_a_slow_link_beside_a_quick_one() {
        let links = two_bursts([60, 0, 0]).await;
        assert_eq!(links.map(|link| link.answers.load(SeqCst)), [0, 8, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn only_one_request_is_repeated_if_all_links_are_slow() {
        let links = two_bursts([60, 50, 50]).await;
        assert_eq!(links.map(|link| link.calls.load(SeqCst)), [8, 1, 1]);
    }
}
