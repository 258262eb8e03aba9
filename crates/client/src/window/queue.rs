//! The batches that one thread has given a connection, and whether they are live or a backlog.
//!
//! Nothing marks a live batch. But a thread that sends live ones keeps up: its line stays short. One
//! that has a long or an old line is **behind**, and all its batches then give way to live ones.

use std::collections::VecDeque;
use std::thread::{self, ThreadId};
use std::time::Duration;

use skyweave_protocol::{Field, Line};
use tokio::sync::oneshot;
use tokio::time::Instant;

/// A thread is behind once one of its batches has waited so long, or so many live windows are waiting.
pub(super) const BEHIND_AFTER: Duration = Duration::from_secs(1);
const BEHIND_AFTER_WINDOWS: f32 = 4.0;

/// A shorter line than this is behind only once it has waited much longer. Its thread sends few batches,
/// so it has met a stall and has not caused one, and among backlogs they would wait for seconds more.
const SHORTEST_BACKLOG: usize = 16;
pub(super) const SHORT_LINE_IS_BEHIND_AFTER: Duration = Duration::from_secs(4);

/// Batches that come closer together than this are a burst, which may be the beginning of a backlog.
const BURST_GAP: Duration = Duration::from_millis(30);

/// On a connection that is not known for bursts, a burst is held so long to see if it is one. If
/// every detector sent a whole window as live ones, that would hold up everybody for a second.
pub(super) const PROBATION: Duration = Duration::from_millis(100);

/// A burst passes a backlog as live only on a connection whose live window has had to grow to this.
const LEAST_LIMIT_FOR_BURSTS: f32 = 16.0;

/// A rush is over for a batch that comes after such a pause, if the line's came so many times as fast.
/// A flood that falters then passes only a few for live.
const LEAST_PAUSE_AFTER_A_RUSH: Duration = Duration::from_millis(80);
const TIMES_SLOWER_THAN_A_RUSH: u32 = 3;

/// So many batches of one field go together, before older ones of other fields.
const LONGEST_RUN: usize = 64;

/// It takes a few seconds to see that a rush is over. A detector's live batches of that time are no more than this.
const FEWEST_REMEMBERED: usize = 32;

tokio::task_local! {
    static SOURCE: Source;
}

/// The thread that a batch came from. A backlog on one thread does not hold up another's batches.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Source(ThreadId);

impl Source {
    pub(crate) fn current() -> Self {
        SOURCE.try_with(|source| *source).unwrap_or_else(|_| Self(thread::current().id()))
    }

    /// Has the batches of `work` count as this source's, whichever thread runs it.
    pub(crate) fn scope<Work: Future>(self, work: Work) -> impl Future<Output = Work::Output> {
        SOURCE.scope(self, work)
    }
}

/// Each of these has a window of its own, so a slow backlog never takes the room of live batches.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lane {
    Live,
    Backlog,
}

/// How a batch has left its line.
#[derive(Clone, Copy)]
pub(super) struct Leave {
    pub(super) lane: Lane,
    /// Whether it went past older ones.
    has_passed: bool,
}

pub(super) struct Waiter {
    /// The number of its arrival at the connection.
    pub(super) number: u64,
    pub(super) came: Instant,
    pub(super) call: oneshot::Sender<Leave>,
}

/// What the connection allows its threads now.
#[derive(Clone, Copy)]
pub(super) struct Allowance {
    /// How many batches may be under way in each lane.
    pub(super) limits: [f32; 2],
    /// Whether its live batches come in bursts, as those of a whole camera do.
    pub(super) expects_bursts: bool,
}

pub(super) struct Queue {
    line: Line<Waiter>,
    /// For each lane.
    under_way: [usize; 2],
    /// The number of the last batch that could not leave at once.
    last_to_wait: u64,
    /// When the last one came, and whether that was just after another.
    last_came: Option<Instant>,
    is_in_a_burst: bool,
    behind: Option<Behind>,
}

/// A line that shrinks, or whose thread has slowed right down, is a backlog, and new batches are live
/// and pass it. Any other is a flood, and goes in order, which is cheapest and starves none.
#[derive(Default)]
struct Behind {
    /// What the line has lately shrunk by. Batches and receipts both come in bursts, so that is
    /// remembered for about a window.
    passes: f32,
    /// The numbers of the last batches to join the line, which may prove to have been live.
    newest: VecDeque<u64>,
    /// Whether it began with many batches at once, and not with a long wait for a few.
    is_a_rush: bool,
    /// How many have joined the line, and the sum of the gaps before them.
    joined: u32,
    gaps: Duration,
}

impl Behind {
    /// Whether a batch that comes after this `gap` is live, however slowly the line is being stored.
    fn has_slowed_down(&self, gap: Duration) -> bool {
        gap >= LEAST_PAUSE_AFTER_A_RUSH
            .max(TIMES_SLOWER_THAN_A_RUSH * self.gaps / self.joined.max(1))
    }
}

impl Default for Queue {
    fn default() -> Self {
        let (under_way, last_to_wait, last_came, is_in_a_burst, behind) = Default::default();
        Self {
            line: Line::new(LONGEST_RUN),
            under_way,
            last_to_wait,
            last_came,
            is_in_a_burst,
            behind,
        }
    }
}

impl Queue {
    /// Adds a new batch. Says whether it has left already, which it does if it is live and `live_has_room`.
    pub(super) fn join(
        &mut self,
        (waiter, field): (Waiter, Option<Field>),
        live_has_room: bool,
        allowance @ Allowance { limits: [live_limit, backlog_limit], .. }: Allowance,
    ) -> bool {
        let gap = self.last_came.replace(waiter.came).map(|last| waiter.came - last);
        self.is_in_a_burst = gap.is_some_and(|gap| gap < BURST_GAP);
        let gap = gap.unwrap_or_default();
        let is_next = self.line.is_empty() && !self.is_on_probation(allowance);
        // A flood that has paused has passes, but is no more live for that. A whole camera's window is wide.
        let may_pass = !self.is_in_a_burst || live_limit >= LEAST_LIMIT_FOR_BURSTS;
        let passes = |it: &Behind| (may_pass && it.passes >= 1.0) || it.has_slowed_down(gap);
        let is_live = self.behind.as_ref().map_or(is_next, passes);
        self.add_passes(-1.0, backlog_limit);
        if is_live && live_has_room {
            return self
                .call(waiter, Leave { lane: Lane::Live, has_passed: self.behind.is_some() });
        }
        if let Some(Behind { newest, joined, gaps, .. }) = &mut self.behind {
            (*joined, *gaps) = (joined.saturating_add(1), *gaps + gap);
            newest.push_back(waiter.number);
            let most = FEWEST_REMEMBERED.max(2 * backlog_limit as usize);
            newest.drain(..newest.len().saturating_sub(most));
        }
        self.last_to_wait = waiter.number;
        self.line.push(field, waiter);
        false
    }

    /// Puts a batch that had left by `lane` before all the others.
    pub(super) fn take_back(&mut self, waiter: Waiter, lane: Lane) {
        self.under_way[lane as usize] -= 1;
        self.line.push_front(waiter);
        // It is still a backlog's, even if it was the last, and must not take the room of live batches.
        if lane == Lane::Backlog {
            self.behind.get_or_insert(Behind { is_a_rush: true, ..Behind::default() });
        }
    }

    /// Sees whether it has fallen behind.
    pub(super) fn judge(&mut self, allowance: Allowance) {
        let [live_limit, backlog_limit] = allowance.limits;
        let live_limit = if self.is_on_probation(allowance) { 1.0 } else { live_limit };
        let waited = self.line.first().map_or(Duration::ZERO, |first| first.came.elapsed());
        let is_short = self.line.len() < SHORTEST_BACKLOG;
        let is_old = waited >= if is_short { SHORT_LINE_IS_BEHIND_AFTER } else { BEHIND_AFTER };
        let is_a_rush = self.line.len() as f32 > BEHIND_AFTER_WINDOWS * live_limit;
        if is_old || is_a_rush {
            self.behind.get_or_insert(Behind {
                passes: -backlog_limit,
                newest: [].into(),
                is_a_rush,
                joined: self.line.len() as u32,
                gaps: waited,
            });
        }
    }

    /// If it has a batch for `lane`, its claim to that. The least goes first.
    pub(super) fn claim(&self, lane: Lane, allowance: Allowance) -> Option<(usize, u64)> {
        let first = self.line.first()?;
        let is_held = self.is_on_probation(allowance) && first.came.elapsed() < PROBATION;
        let is_due = match lane {
            Lane::Live => self.behind.is_none() && !is_held,
            Lane::Backlog => self.behind.is_some(),
        };
        is_due.then_some((self.under_way[lane as usize], first.number))
    }

    /// Whether its last batch came in a burst.
    pub(super) fn is_in_a_burst(&self) -> bool {
        self.is_in_a_burst
    }

    /// A thread that has several live batches under way is just a quick one, whose gaps vary.
    fn is_on_probation(&self, allowance: Allowance) -> bool {
        self.is_in_a_burst && !allowance.expects_bursts && self.under_way[Lane::Live as usize] <= 1
    }

    /// Gives the next batch its turn in `lane`, and says whether that still wanted one.
    pub(super) fn send_next(&mut self, lane: Lane) -> bool {
        let passing = self.behind.as_mut().filter(|behind| behind.passes >= 1.0);
        let next = match passing.and_then(|behind| behind.newest.pop_back()) {
            Some(newest) => self.line.remove(|it| it.number == newest).map(|it| (it, true)),
            None => self.line.pop().map(|oldest| (oldest, false)),
        };
        next.is_some_and(|(waiter, has_passed)| self.call(waiter, Leave { lane, has_passed }))
    }

    fn call(&mut self, waiter: Waiter, leave: Leave) -> bool {
        let is_heard = waiter.call.send(leave).is_ok();
        self.under_way[leave.lane as usize] += usize::from(is_heard);
        is_heard
    }

    /// Notes the receipt of the batch with this `number`, and says whether its lane was too narrow.
    pub(super) fn hear_of_receipt(&mut self, number: u64, left: Leave, limits: [f32; 2]) -> bool {
        let Leave { lane, has_passed } = left;
        // The newest pay for their place in the backlog's window, so new ones cannot keep the oldest out.
        self.add_passes(if has_passed && lane == Lane::Backlog { 0.0 } else { 1.0 }, limits[1]);
        let was_first_in = lane == Lane::Live && !has_passed;
        // Live batches that only met a stall may try again. The backlog's lane may be too slow for them ever to catch up.
        if let Some(behind) = self.behind.as_mut().filter(|it| was_first_in && !it.is_a_rush) {
            behind.passes = behind.passes.max(limits[0]);
        }
        match lane {
            Lane::Live => was_first_in && self.last_to_wait > number,
            Lane::Backlog => !self.line.is_empty(),
        }
    }

    /// Notes that a batch in `lane` has ended.
    pub(super) fn end(&mut self, lane: Lane) {
        self.under_way[lane as usize] -= 1;
        self.behind.take_if(|_| self.line.is_empty());
    }

    pub(super) fn is_idle(&self) -> bool {
        self.line.is_empty() && self.under_way == [0; 2]
    }

    fn add_passes(&mut self, more: f32, backlog_limit: f32) {
        if let Some(Behind { passes, .. }) = &mut self.behind {
            *passes = (*passes + more).clamp(-backlog_limit, 2.0 * backlog_limit);
        }
    }
}
