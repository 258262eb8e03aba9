//! Sending fewer batches at once while the gateways are refusing some.
//!
//! A batch's rows go with each attempt, so a refusal costs a gateway a good part of what storing it
//! would. If every batch of a backlog kept trying, refusals would soon be all that gateways did.
//! So a backlog waits here instead, in order, as packets wait for TCP's congestion window.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::task::{Poll, ready};

use futures::FutureExt;
use parking_lot::Mutex;
use skyweave_error::Error;
use tokio::sync::oneshot;

/// Each refusal narrows a window by one, and this many receipts widen it by one. A lasting
/// overload therefore brings about one refusal for so many receipts.
const RECEIPTS_PER_WIDENING: usize = 16;

/// The window of each catalog that has batches under way. Any other has no limit.
#[derive(Default)]
pub(crate) struct Windows(Mutex<BTreeMap<String, Window>>);

#[derive(Default)]
struct Window {
    under_way: usize,
    /// Set from the first refusal on.
    limit: Option<Limit>,
    waiting: VecDeque<oneshot::Sender<()>>,
}

struct Limit {
    batches: usize,
    receipts: usize,
    last_refusal: Error,
}

/// A batch's place in the queue, and then in the window. Dropping it gives up whichever it is.
pub(crate) struct Turn<'a> {
    windows: &'a Windows,
    catalog: &'a str,
    /// None once the batch has heard that its turn has come.
    call: Mutex<Option<oneshot::Receiver<()>>>,
}

impl Windows {
    /// Puts a batch for `catalog` in the queue.
    pub(crate) fn queue<'a>(&'a self, catalog: &'a str) -> Turn<'a> {
        let ((caller, call), mut windows) = (oneshot::channel(), self.0.lock());
        let window = windows.entry(catalog.to_owned()).or_default();
        window.waiting.push_back(caller);
        window.fill();
        Turn { windows: self, catalog, call: Some(call).into() }
    }
}

impl Window {
    fn fill(&mut self) {
        while self.limit.as_ref().is_none_or(|limit| self.under_way < limit.batches)
            && let Some(next) = self.waiting.pop_front()
        {
            self.under_way += usize::from(next.send(()).is_ok());
        }
    }
}

impl Turn<'_> {
    /// Waits until the batch may be sent.
    pub(crate) async fn wait(&self) {
        poll_fn(|context| {
            let mut call = self.call.lock();
            if let Some(awaited) = &mut *call
                && ready!(awaited.poll_unpin(context)).is_ok()
            {
                *call = None;
            }
            Poll::Ready(())
        })
        .await
    }

    /// Waits until a batch that was refused may be sent again. If the window has become too narrow
    /// for it, it goes back to the front of the queue.
    pub(crate) async fn renew(&self) {
        if let Some(window) = self.windows.0.lock().get_mut(self.catalog)
            && window.limit.as_ref().is_some_and(|limit| window.under_way > limit.batches)
        {
            let (caller, call) = oneshot::channel();
            window.under_way -= 1;
            window.waiting.push_front(caller);
            *self.call.lock() = Some(call);
        }
        self.wait().await;
    }

    /// Why the batch has had to wait.
    pub(crate) fn refusal(&self) -> Error {
        let windows = self.windows.0.lock();
        let limit = windows.get(self.catalog).and_then(|window| window.limit.as_ref());
        let busy = || Error::overloaded("the gateways are busy; try again");
        limit.map_or_else(busy, |limit| limit.last_refusal.clone())
    }

    /// Takes note of how an attempt ended.
    pub(crate) fn note(&self, error: Option<&Error>) {
        let mut windows = self.windows.0.lock();
        let Some(Window { under_way, limit, .. }) = windows.get_mut(self.catalog) else { return };
        match (error, limit.as_mut()) {
            (Some(refusal), so_far) if refusal.is_overload() => {
                let batches = so_far.map_or(*under_way, |limit| limit.batches.min(*under_way));
                let (batches, last_refusal) = (batches.saturating_sub(1).max(1), refusal.clone());
                *limit = Some(Limit { batches, receipts: 0, last_refusal });
            }
            (None, Some(limit)) => {
                limit.receipts += 1;
                limit.batches += usize::from(limit.receipts.is_multiple_of(RECEIPTS_PER_WIDENING));
            }
            _ => {}
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut windows = self.windows.0.lock();
        let was_called = self.call.get_mut().take().is_none_or(|mut call| call.try_recv().is_ok());
        let Some(window) = windows.get_mut(self.catalog).filter(|_| was_called) else { return };
        window.under_way -= 1;
        window.fill();
        if window.under_way == 0 {
            windows.remove(self.catalog);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn has_come(turn: &mut Turn<'_>) -> bool {
        turn.wait().now_or_never().is_some()
    }

    #[test]
    fn batches_that_were_refused_are_sent_again_only_as_the_window_allows() {
        let (windows, busy) = (Windows::default(), Error::overloaded("busy"));
        let mut turns = Vec::from([(); 3].map(|()| windows.queue("stars")));
        assert!(turns.iter_mut().all(has_come));
        turns.iter().for_each(|turn| turn.note(Some(&busy)));
        let may_go = turns.iter().map(|turn| turn.renew().now_or_never().is_some());
        assert_eq!(Vec::from_iter(may_go), [false, false, true]);
        turns[2] = windows.queue("stars");
        assert_eq!(Vec::from_iter(turns.iter_mut().map(has_come)), [false, true, false]);
        drop(turns);
        assert!(windows.0.lock().is_empty());
    }

    #[test]
    fn after_refusals_batches_go_in_order_and_receipts_let_more_go_at_once() {
        let (windows, busy) = (Windows::default(), Error::overloaded("busy"));
        let mut first = [(); 3].map(|()| windows.queue("stars"));
        assert!(first.iter_mut().all(has_come));
        first.iter().for_each(|turn| turn.note(Some(&busy)));
        let mut later = VecDeque::from([(); 5].map(|()| windows.queue("stars")));
        assert!(!later.iter_mut().any(has_come) && has_come(&mut windows.queue("galaxies")));
        assert_eq!(later.pop_front().unwrap().refusal(), busy);

        drop(first);
        assert_eq!(Vec::from_iter(later.iter_mut().map(has_come)), [true, false, false, false]);
        (0..RECEIPTS_PER_WIDENING).for_each(|_| later[0].note(None));
        later.pop_front();
        assert_eq!(Vec::from_iter(later.iter_mut().map(has_come)), [true, true, false]);
        drop(later);
        assert!(windows.0.lock().is_empty());
    }
}
