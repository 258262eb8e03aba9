//! Keeping a backlog in its sender, and letting live batches past it.
//!
//! Batches that wait in a gateway take its memory, and those that it refuses have been sent in vain.
//! So a connection has only a window of batches under way, as TCP has of packets, and each
//! receipt says whether to widen it. Live batches have one window and backlogs another, and each
//! thread's [queue](queue) says which is which. See journal/0960-two-lanes-in-the-sender.md.

mod queue;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::future::poll_fn;
use std::task::{Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use skyweave_error::Error;
use skyweave_protocol::{Field, MOST_BATCHES, TIME_TO_STORE, widening};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

pub(crate) use self::queue::Source;
use self::queue::{
    Allowance, BEHIND_AFTER, Lane, Leave, PROBATION, Queue, SHORT_LINE_IS_BEHIND_AFTER, Waiter,
};

/// A camera has 189 connections, and they may all begin with a backlog. With fewer than this each,
/// they would drift apart, and their batches would no longer meet in groups.
const LEAST_LIMIT: f32 = 4.0;
const MOST_LIMIT: f32 = 2.0 * MOST_BATCHES as f32;

/// No night has so many visits under way on one connection, so only a backlog of them waits.
const FIRST_LIMIT_OF_VISITS: f32 = 16.0;

/// If no batch has ended for so long, they may all have very long matches. One more is then let go.
const STUCK_AFTER: Duration = Duration::from_secs(5);

/// A connection has stopped sending bursts once it has had so many batches that were in none.
const BURST_MEMORY: u32 = 8;

/// The window of each catalog that has batches under way, or has had more than at first.
pub(crate) struct Windows {
    first_limit: f32,
    all: Mutex<BTreeMap<String, Window>>,
}

struct Window {
    /// For each lane, how many batches may be under way, and how many are.
    limits: [f32; 2],
    under_way: [usize; 2],
    /// How many more lone batches it takes until it is no longer known for bursts.
    burst_memory: u32,
    /// Those of the threads that have batches waiting or under way.
    queues: HashMap<Source, Queue>,
    arrivals: u64,
    last_progress: Instant,
    last_refusal: Option<Error>,
}

/// A batch's place in the line, and then in the window. Dropping it gives up whichever it is.
pub(crate) struct Turn<'a> {
    windows: &'a Windows,
    catalog: &'a str,
    source: Source,
    number: u64,
    stage: Mutex<Stage>,
}

enum Stage {
    Waiting(oneshot::Receiver<Leave>),
    UnderWay(Leave),
}

/// How many more visits a connection should have under way, if one `took` so long.
pub(crate) fn widening_after(took: Duration) -> f32 {
    widening(1.0, TIME_TO_STORE.div_duration_f32(took).min(2.0))
}

impl Windows {
    /// For a cluster, which has other senders too.
    pub(crate) fn narrow() -> Self {
        Self { first_limit: LEAST_LIMIT, all: Mutex::default() }
    }

    /// For whole visits, whose senders are few.
    pub(crate) fn for_visits() -> Self {
        Self { first_limit: FIRST_LIMIT_OF_VISITS, all: Mutex::default() }
    }

    /// For an embedded store.
    pub(crate) fn wide() -> Self {
        Self { first_limit: MOST_LIMIT, all: Mutex::default() }
    }

    /// Puts a batch for `catalog` in its thread's line.
    pub(crate) fn queue<'a>(&'a self, catalog: &'a str, field: Option<Field>) -> Turn<'a> {
        let ((call, called), source) = (oneshot::channel(), Source::current());
        let mut all = self.all.lock();
        let window = all.entry(catalog.to_owned()).or_insert_with(|| Window::new(self.first_limit));
        if window.queues.is_empty() {
            window.last_progress = Instant::now();
        }
        window.arrivals += 1;
        let (number, has_room) = (window.arrivals, window.has_room(Lane::Live));
        let (waiter, allowance) =
            (Waiter { number, came: Instant::now(), call }, window.allowance());
        if window.queues.entry(source).or_default().join((waiter, field), has_room, allowance) {
            window.under_way[Lane::Live as usize] += 1;
        }
        window.fill();
        Turn { windows: self, catalog, source, number, stage: Stage::Waiting(called).into() }
    }
}

impl Window {
    fn new(limit: f32) -> Self {
        let (under_way, queues, arrivals, last_refusal) = Default::default();
        let (limits, last_progress) = ([limit; 2], Instant::now());
        let burst_memory = if limit > LEAST_LIMIT { u32::MAX } else { 0 };
        Self { limits, under_way, burst_memory, queues, arrivals, last_progress, last_refusal }
    }

    fn allowance(&self) -> Allowance {
        Allowance { limits: self.limits, expects_bursts: self.burst_memory > 0 }
    }

    fn has_room(&self, lane: Lane) -> bool {
        self.under_way[lane as usize] < self.limits[lane as usize] as usize
    }

    /// Gives out the room in each lane, first to the thread that has the fewest batches in it.
    fn fill(&mut self) {
        if self.last_progress.elapsed() > STUCK_AFTER && !self.has_room(Lane::Backlog) {
            self.last_progress = Instant::now();
            self.limits[Lane::Backlog as usize] =
                self.under_way[Lane::Backlog as usize] as f32 + 1.0;
        }
        let allowance = self.allowance();
        self.queues.values_mut().for_each(|queue| queue.judge(allowance));
        for lane in [Lane::Live, Lane::Backlog] {
            while self.has_room(lane)
                && let Some((_, queue)) = (self.queues.values_mut())
                    .filter_map(|queue| Some((queue.claim(lane, allowance)?, queue)))
                    .min_by_key(|(claim, _)| *claim)
            {
                self.under_way[lane as usize] += usize::from(queue.send_next(lane));
            }
        }
        self.queues.retain(|_, queue| !queue.is_idle());
    }

    fn hear_of_receipt(&mut self, turn: &Turn<'_>, left: Leave, widening: f32) {
        let Some(queue) = self.queues.get_mut(&turn.source) else { return };
        let was_narrow = queue.hear_of_receipt(turn.number, left, self.limits);
        if left.lane == Lane::Live {
            self.burst_memory = match queue.is_in_a_burst() {
                true => self.burst_memory.max(BURST_MEMORY),
                false => self.burst_memory.saturating_sub(1),
            };
        }
        // A window that is not used proves nothing.
        if widening < 0.0 || was_narrow {
            let limit = &mut self.limits[left.lane as usize];
            *limit = (*limit + widening).clamp(LEAST_LIMIT, MOST_LIMIT);
        }
        self.last_progress = Instant::now();
    }

    fn hear_of_refusal(&mut self, lane: Lane, refusal: &Error) {
        self.last_refusal = Some(refusal.clone());
        let limit = &mut self.limits[lane as usize];
        *limit = (limit.min(self.under_way[lane as usize] as f32) - 1.0).max(LEAST_LIMIT);
    }
}

impl Turn<'_> {
    /// Waits until the batch may be sent.
    pub(crate) async fn wait(&self) {
        let mut called = poll_fn(|context| {
            let mut stage = self.stage.lock();
            if let Stage::Waiting(call) = &mut *stage
                && let Ok(leave) = ready!(call.poll_unpin(context))
            {
                *stage = Stage::UnderWay(leave);
            }
            Poll::Ready(())
        });
        // If nothing else happens, the window must still see that each of these times has passed.
        let began = Instant::now();
        for time in
            [PROBATION, BEHIND_AFTER, SHORT_LINE_IS_BEHIND_AFTER, BEHIND_AFTER + STUCK_AFTER]
        {
            if timeout_at(began + time, &mut called).await.is_ok() {
                return;
            }
            self.windows.all.lock().get_mut(self.catalog).into_iter().for_each(Window::fill);
        }
        called.await;
    }

    /// Whether the batch, whose turn has come, is a backlog's and gives way to live ones, and how wide its window is.
    pub(crate) fn lane(&self) -> Option<(bool, u16)> {
        let all = self.windows.all.lock();
        let Stage::UnderWay(Leave { lane, .. }) = *self.stage.lock() else { return None };
        Some((lane == Lane::Backlog, all.get(self.catalog)?.limits[lane as usize] as u16))
    }

    /// Waits until a batch that was refused may be sent again. If the window has become too narrow
    /// for it, it goes back to the front of the line.
    pub(crate) async fn renew(&self) {
        if let Some(window) = self.windows.all.lock().get_mut(self.catalog)
            && let stage @ &mut Stage::UnderWay(Leave { lane, .. }) = &mut *self.stage.lock()
            && window.under_way[lane as usize] > window.limits[lane as usize] as usize
            && let Some(queue) = window.queues.get_mut(&self.source)
        {
            let (call, called) = oneshot::channel();
            window.under_way[lane as usize] -= 1;
            queue.take_back(Waiter { number: self.number, came: Instant::now(), call }, lane);
            *stage = Stage::Waiting(called);
            window.fill();
        }
        self.wait().await;
    }

    /// Why the batch has had to wait.
    pub(crate) fn refusal(&self) -> Error {
        let all = self.windows.all.lock();
        let refusal = all.get(self.catalog).and_then(|window| window.last_refusal.clone());
        refusal.unwrap_or_else(|| Error::overloaded("the gateways are busy; try again"))
    }

    /// Takes note of how an attempt ended: with the widening that its receipt asks for, or an error.
    pub(crate) fn note(&self, ended: Result<f32, &Error>) {
        let mut all = self.windows.all.lock();
        let Some(window) = all.get_mut(self.catalog) else { return };
        let Stage::UnderWay(left) = *self.stage.lock() else { return };
        match ended {
            Ok(widening) => window.hear_of_receipt(self, left, widening),
            Err(refusal) if refusal.is_overload() => window.hear_of_refusal(left.lane, refusal),
            Err(_) => {}
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut all = self.windows.all.lock();
        let left = match self.stage.get_mut() {
            Stage::Waiting(called) => {
                called.close();
                called.try_recv().ok()
            }
            Stage::UnderWay(left) => Some(*left),
        };
        let Some((window, Leave { lane, .. })) = all.get_mut(self.catalog).zip(left) else {
            return;
        };
        window.under_way[lane as usize] -= 1;
        window.queues.get_mut(&self.source).into_iter().for_each(|queue| queue.end(lane));
        window.fill();
        let is_as_new = window.limits.iter().all(|&limit| limit <= self.windows.first_limit)
            && !(1..=BURST_MEMORY).contains(&window.burst_memory);
        if window.queues.is_empty() && is_as_new {
            all.remove(self.catalog);
        }
    }
}
