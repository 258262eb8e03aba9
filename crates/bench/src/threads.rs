//! Running blocking work on plain threads: so many at once, or each piece at its own time.

use std::panic::resume_unwind;
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use skyweave_error::Result;

/// Enough calls at once to hide their round trips, and too few to swamp a gateway.
pub(crate) const CALLS_AT_ONCE: usize = 16;

/// A thread is started this long before its work is due, so that starting it is no part of a wait.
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
pub(crate) fn each_on_time<Item: Send, Done: Send>(
    items: impl Iterator<Item = (Instant, Item)>,
    work: impl Fn(Instant, Item) -> Done + Sync,
) -> Vec<Done> {
    let work = &work;
    thread::scope(|scope| {
        let (mut running, mut done) = (std::collections::VecDeque::new(), Vec::new());
        for (due, item) in items {
            // A thread keeps its stack until it is joined.
            while let Some(finished) =
                running.pop_front_if(|one| ScopedJoinHandle::is_finished(one))
            {
                done.push(join(finished));
            }
            thread::sleep(due.saturating_duration_since(Instant::now() + HEAD_START));
            running.push_back(scope.spawn(move || {
                sleep_until(due);
                work(due, item)
            }));
        }
        done.extend(running.into_iter().map(join));
        done
    })
}

pub(crate) fn sleep_until(due: Instant) {
    thread::sleep(due.saturating_duration_since(Instant::now()));
}

pub(crate) fn join<Done>(thread: ScopedJoinHandle<Done>) -> Done {
    thread.join().unwrap_or_else(|panic| resume_unwind(panic))
}
