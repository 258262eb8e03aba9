//! Running blocking work on plain threads: so many at once, or each piece at its own time.

use std::panic::resume_unwind;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use skyweave_error::Result;

/// Enough calls at once to hide their round trips, and too few to swamp a gateway.
pub(crate) const CALLS_AT_ONCE: usize = 16;

/// Beyond this many calls under way, the next leaves late. That is still counted in its wait.
const MOST_THREADS: usize = 8192;

/// A thread gets its work this long before it is due, so that waking it is no part of a wait.
const HEAD_START: Duration = Duration::from_millis(10);

/// Does `work` on every item, `at_once` at a time, and starts no more after a failure.
pub(crate) fn several_at_once<Item: Send, Done: Send>(
    at_once: usize,
    items: impl IntoIterator<Item = Item>,
    work: impl Fn(Item) -> Result<Done> + Sync,
) -> Result<Vec<Done>> {
    let waiting = Mutex::new(items.into_iter().collect::<Vec<_>>().into_iter());
    let worker = || {
        let done = std::iter::from_fn(|| waiting.lock().next()).map(&work);
        done.collect::<Result<Vec<_>>>().inspect_err(|_| waiting.lock().by_ref().for_each(drop))
    };
    let done: Result<Vec<_>> = thread::scope(|scope| {
        let workers: Vec<_> = (0..at_once).map(|_| scope.spawn(worker)).collect();
        workers.into_iter().map(join).collect()
    });
    Ok(done?.into_iter().flatten().collect())
}

/// Starts `work` on each item when it is due, whatever has become of the earlier ones.
///
/// Threads are used again, as a real sender's are, and another is started whenever none is free.
pub(crate) fn each_on_time<Item: Send, Done: Send>(
    items: impl Iterator<Item = (Instant, Item)>,
    work: impl Fn(Instant, Item) -> Done + Sync,
) -> Vec<Done> {
    let (hand_out, handed) = mpsc::channel();
    let (handed, unfinished) = (Mutex::new(handed), AtomicUsize::new(0));
    let worker = || {
        let finish = |(place, (due, item))| {
            sleep_until(due);
            let done = work(due, item);
            unfinished.fetch_sub(1, Relaxed);
            (place, done)
        };
        std::iter::from_fn(|| handed.lock().recv().ok()).map(finish).collect::<Vec<(usize, _)>>()
    };
    let mut done: Vec<_> = thread::scope(|scope| {
        let mut workers = Vec::new();
        for (place, (due, item)) in items.enumerate() {
            thread::sleep(due.saturating_duration_since(Instant::now() + HEAD_START));
            if unfinished.fetch_add(1, Relaxed) >= workers.len() && workers.len() < MOST_THREADS {
                workers.push(scope.spawn(worker));
            }
            // The receiver outlives this loop, so nothing can fail to be sent.
            drop(hand_out.send((place, (due, item))));
        }
        drop(hand_out);
        workers.into_iter().flat_map(join).collect()
    });
    done.sort_unstable_by_key(|(place, _)| *place);
    done.into_iter().map(|(_, done)| done).collect()
}

pub(crate) fn sleep_until(due: Instant) {
    thread::sleep(due.saturating_duration_since(Instant::now()));
}

pub(crate) fn join<Done>(thread: ScopedJoinHandle<Done>) -> Done {
    thread.join().unwrap_or_else(|panic| resume_unwind(panic))
}
