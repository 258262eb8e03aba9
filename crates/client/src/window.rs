//! Keeping a backlog in its sender, and letting live batches past it.
//!
//! Batches that wait in a gateway take its memory, and those that it refuses have been sent in vain.
//! So a connection has only a window of batches under way, as TCP has of packets, and each
//! receipt says whether to widen it. See journal/0811-a-live-batch-passes-a-backlog.md.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::task::{Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use skyweave_error::Error;
use skyweave_protocol::{Field, Line, MOST_BATCHES, TIME_TO_STORE, widening};
use tokio::sync::oneshot;
use tokio::time::Instant;

/// A camera has 189 connections, and they may all begin with a backlog. With fewer than this each,
/// they would drift apart, and their batches would no longer meet in groups.
const LEAST_LIMIT: f32 = 4.0;
const MOST_LIMIT: f32 = 2.0 * MOST_BATCHES as f32;

/// No night has so many visits under way on one connection, so only a backlog of them waits.
const FIRST_LIMIT_OF_VISITS: f32 = 16.0;

/// So many batches of one field go together, before older ones of other fields.
const LONGEST_RUN: usize = 64;

/// A batch whose turn comes after so long is part of a backlog.
const BACKLOG_AFTER: Duration = Duration::from_secs(1);

/// New batches are live, and pass the line, while fewer than this come for each receipt of the line's.
/// More are a flood. Those wait in order, which is cheapest, and cannot starve the line.
const PASSES_PER_RECEIPT: f32 = 2.0;

/// Batches and receipts both come in bursts, so that is judged over so many windows.
const WINDOWS_REMEMBERED: f32 = 2.0;

/// If no batch in the window has ended for so long, they may have very long matches. New ones then
/// pass one at a time.
const STUCK_AFTER: Duration = Duration::from_secs(5);

/// The window of each catalog that has batches under way, or has had more than at first.
pub(crate) struct Windows {
    first_limit: f32,
    all: Mutex<BTreeMap<String, Window>>,
}

struct Window {
    limit: f32,
    /// How many batches have had their turn and not ended, and how many more passed the line.
    under_way: usize,
    passing: usize,
    /// Each with the number of its arrival.
    line: Line<(u64, oneshot::Sender<Stage>)>,
    arrivals: u64,
    /// The last few numbers that had to wait. Only those batches may pass.
    newest: VecDeque<u64>,
    /// How many more batches may pass the line.
    passes: f32,
    last_receipt: Instant,
    last_refusal: Option<Error>,
}

/// A batch's place in the line, and then in the window. Dropping it gives up whichever it is.
pub(crate) struct Turn<'a> {
    windows: &'a Windows,
    catalog: &'a str,
    came: Instant,
    stage: Mutex<Stage>,
}

enum Stage {
    Waiting(oneshot::Receiver<Self>),
    InTheWindow,
    /// It went past the line, and takes no room from it.
    Passed,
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

    /// Puts a batch for `catalog` in the line.
    pub(crate) fn queue<'a>(&'a self, catalog: &'a str, field: Option<Field>) -> Turn<'a> {
        let ((caller, call), mut all) = (oneshot::channel(), self.all.lock());
        let window = all.entry(catalog.to_owned()).or_insert_with(|| Window::new(self.first_limit));
        if window.under_way == 0 {
            (window.passes, window.last_receipt) = (0.0, Instant::now());
        }
        window.arrivals += 1;
        window.line.push(field, (window.arrivals, caller));
        if window.under_way >= window.limit as usize {
            window.note_newcomer();
        }
        window.fill();
        Turn { windows: self, catalog, came: Instant::now(), stage: Stage::Waiting(call).into() }
    }
}

impl Window {
    fn new(limit: f32) -> Self {
        let (under_way, passing, arrivals, newest, passes, last_refusal) = Default::default();
        let (line, last_receipt) = (Line::new(LONGEST_RUN), Instant::now());
        Self {
            limit,
            under_way,
            passing,
            line,
            arrivals,
            newest,
            passes,
            last_receipt,
            last_refusal,
        }
    }

    /// Gives their turns to the oldest batches while there is room, and lets the newest pass if they may.
    fn fill(&mut self) {
        while self.under_way < self.limit as usize
            && let Some((_, next)) = self.line.pop()
        {
            self.under_way += usize::from(next.send(Stage::InTheWindow).is_ok());
        }
        let is_stuck = self.last_receipt.elapsed() > STUCK_AFTER;
        while self.passes >= 1.0 || (is_stuck && self.passing == 0) {
            let Some(newest) = self.newest.pop_back() else { return };
            if let Some((_, next)) = self.line.remove(|&(number, _)| number == newest) {
                self.passing += usize::from(next.send(Stage::Passed).is_ok());
                self.add_passes(-1.0);
            }
        }
    }

    /// A batch that finds the window full uses up a pass, even if there is none.
    fn note_newcomer(&mut self) {
        if self.passes < 1.0 {
            self.add_passes(-1.0);
        }
        self.newest.push_back(self.arrivals);
        self.newest.drain(..self.newest.len().saturating_sub(self.memory() as usize));
    }

    fn memory(&self) -> f32 {
        WINDOWS_REMEMBERED * self.limit
    }

    fn add_passes(&mut self, passes: f32) {
        self.passes = (self.passes + passes).clamp(-self.memory(), self.memory());
    }

    fn hear_of_receipt(&mut self, widening: f32) {
        // A window that is not used proves nothing.
        if widening < 0.0 || (widening > 0.0 && self.line.first().is_some()) {
            self.limit = (self.limit + widening).clamp(LEAST_LIMIT, MOST_LIMIT);
        }
        self.add_passes(PASSES_PER_RECEIPT);
        self.last_receipt = Instant::now();
    }

    fn hear_of_refusal(&mut self, refusal: &Error) {
        self.last_refusal = Some(refusal.clone());
        self.limit = (self.limit.min(self.under_way as f32) - 1.0).max(LEAST_LIMIT);
    }
}

impl Turn<'_> {
    /// Waits until the batch may be sent.
    pub(crate) async fn wait(&self) {
        poll_fn(|context| {
            let mut stage = self.stage.lock();
            if let Stage::Waiting(call) = &mut *stage
                && let Ok(next) = ready!(call.poll_unpin(context))
            {
                *stage = next;
            }
            Poll::Ready(())
        })
        .await
    }

    /// Whether the batch, whose turn has just come, is to give way to live ones.
    pub(crate) fn is_in_a_backlog(&self) -> bool {
        matches!(*self.stage.lock(), Stage::InTheWindow) && self.came.elapsed() >= BACKLOG_AFTER
    }

    /// Waits until a batch that was refused may be sent again. If the window has become too narrow
    /// for it, it goes back to the front of the line.
    pub(crate) async fn renew(&self) {
        if let Some(window) = self.windows.all.lock().get_mut(self.catalog)
            && let stage @ Stage::InTheWindow = &mut *self.stage.lock()
            && window.under_way > window.limit as usize
        {
            let (caller, call) = oneshot::channel();
            window.under_way -= 1;
            window.line.push_front((0, caller));
            *stage = Stage::Waiting(call);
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
        match (ended, &*self.stage.lock()) {
            (_, Stage::Passed) => {}
            (Ok(widening), _) => window.hear_of_receipt(widening),
            (Err(refusal), _) if refusal.is_overload() => window.hear_of_refusal(refusal),
            (Err(_), _) => {}
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut all = self.windows.all.lock();
        let stage = match std::mem::replace(self.stage.get_mut(), Stage::Passed) {
            Stage::Waiting(mut call) => call.try_recv().ok(),
            stage => Some(stage),
        };
        let Some((window, stage)) = all.get_mut(self.catalog).zip(stage) else { return };
        match stage {
            Stage::Passed => window.passing -= 1,
            _ => window.under_way -= 1,
        }
        window.fill();
        if window.under_way + window.passing == 0 && window.limit <= self.windows.first_limit {
            all.remove(self.catalog);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::stream::{FuturesOrdered, StreamExt};
    use tokio::time::sleep;

    use super::*;

    fn has_come(turn: &Turn<'_>) -> bool {
        turn.wait().now_or_never().is_some()
    }

    /// How long each batch waits for its turn and whether it is then in a backlog, if they come at
    /// `times_ms`, and each receipt takes half a second and asks for this `widening`.
    async fn waits_ms(windows: &Windows, widening: f32, times_ms: &[u64]) -> Vec<(u64, bool)> {
        let send = async |&time_ms: &u64| {
            sleep(Duration::from_millis(time_ms)).await;
            let turn = windows.queue("stars", None);
            turn.wait().await;
            let waited = (turn.came.elapsed().as_millis() as u64, turn.is_in_a_backlog());
            sleep(Duration::from_millis(500)).await;
            turn.note(Ok(widening));
            waited
        };
        let all = FuturesOrdered::from_iter(times_ms.iter().map(send));
        all.collect().await
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_stays_in_its_sender_and_live_batches_pass_it() {
        let times_ms = Vec::from_iter([0; 200].into_iter().chain((0..40).map(|at| 10 + 400 * at)));
        let windows = Windows::narrow();
        let waits = waits_ms(&windows, 0.0, &times_ms).await;
        assert!(waits[150].0 > 15_000 && waits[150].1, "{waits:?}");
        assert!(waits[200..].iter().all(|&(ms, is_late)| ms < 1500 && !is_late), "{waits:?}");
        assert_eq!(waits[210..], [(0, false); 30]);
        assert!(windows.all.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_goes_in_order_through_the_narrowest_window() {
        let times_ms = Vec::from_iter((0..200).map(|at| 20 * at));
        let waits = waits_ms(&Windows::narrow(), -0.5, &times_ms).await;
        let left_ms = Vec::from_iter((0..190).map(|at| times_ms[at] + waits[at].0));
        assert!(left_ms.is_sorted() && left_ms[180] - left_ms[172] == 1000, "{left_ms:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_window_widens_at_once_if_there_is_room_and_stays_so() {
        let windows = Windows::narrow();
        assert_eq!(waits_ms(&windows, 64.0, &[0; 189]).await.into_iter().max(), Some((500, false)));
        assert_eq!(waits_ms(&windows, 64.0, &[0; 189]).await, [(0, false); 189]);
    }

    #[tokio::test(start_paused = true)]
    async fn batches_that_never_end_do_not_stop_their_connection() {
        let windows = Windows::narrow();
        let _endless = [(); 4].map(|()| windows.queue("stars", None));
        let waits = waits_ms(&windows, 0.0, &[1000, 6000]).await;
        assert_eq!(waits, [(5500, false), (0, false)]);
    }

    #[test]
    fn batches_that_were_refused_are_sent_again_only_as_the_window_allows() {
        let (windows, busy) = (Windows::wide(), Error::overloaded("busy"));
        let mut turns = Vec::from([(); 6].map(|()| windows.queue("stars", None)));
        assert!(turns.iter().all(has_come));
        turns.iter().for_each(|turn| turn.note(Err(&busy)));
        let may_go = turns.iter().map(|turn| turn.renew().now_or_never().is_some());
        assert_eq!(Vec::from_iter(may_go), [false, false, true, true, true, true]);
        turns[5] = windows.queue("stars", None);
        assert_eq!(
            Vec::from_iter(turns.iter().map(has_come)),
            [false, true, true, true, true, false]
        );
        assert_eq!(turns[5].refusal(), busy);
        assert!(has_come(&windows.queue("galaxies", None)));
        drop(turns);
        assert!(windows.all.lock().is_empty());
    }
}
