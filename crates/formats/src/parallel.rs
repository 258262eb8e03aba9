//! Runs jobs side by side and yields their results in order, within a budget of bytes.

use std::collections::VecDeque;
use std::iter::{self, Fuse, Peekable};
use std::sync::mpsc::sync_channel;
use std::thread::{self, JoinHandle};

use skyweave_error::{Error, Result};

/// What the jobs that have started, and whose results have not been taken, may hold together.
pub(crate) const BUDGET_BYTES: usize = 256 << 20;

/// A lone job smaller than this is not worth a thread.
pub(crate) const SMALL_JOB_BYTES: usize = 4 << 20;

pub(crate) fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

type Results<T> = Box<dyn Iterator<Item = Result<T>> + Send>;

/// Work that is done by advancing an iterator.
pub(crate) struct Job<T> {
    bytes: usize,
    results_ahead: usize,
    results: Results<T>,
}

impl<T: Send + 'static> Job<T> {
    /// A job that holds about `bytes` if it runs to its end. One that is larger than the budget
    /// runs alone, and only `results_ahead` bounds it.
    pub(crate) fn new(
        bytes: usize,
        results_ahead: usize,
        results: impl Iterator<Item = Result<T>> + Send + 'static,
    ) -> Self {
        Self { bytes: bytes.min(BUDGET_BYTES), results_ahead, results: Box::new(results) }
    }

    pub(crate) fn once(bytes: usize, work: impl FnOnce() -> Result<T> + Send + 'static) -> Self {
        Self::new(bytes, 1, iter::once_with(work))
    }

    /// The same job, which also takes each of its results or errors through one more `step`.
    pub(crate) fn map(self, step: impl Fn(Result<T>) -> Result<T> + Send + 'static) -> Self {
        Self { results: Box::new(self.results.map(step)), ..self }
    }

    /// Reports an error in its turn, after the results of the jobs before it.
    pub(crate) fn failed(error: Error) -> Self {
        Self::once(0, || Err(error))
    }
}

/// The results of `jobs` up to the first error. `jobs` is advanced only on the caller's thread.
pub(crate) fn in_order<T: Send + 'static>(
    jobs: impl Iterator<Item = Job<T>>,
) -> impl Iterator<Item = Result<T>> {
    InOrder { waiting: Some(jobs.fuse().peekable()), started: VecDeque::new(), width: None }
}

/// The same results, with all the work done on the caller's thread.
pub(crate) fn one_by_one<T>(jobs: impl Iterator<Item = Job<T>>) -> impl Iterator<Item = Result<T>> {
    let mut has_failed = false;
    let results = jobs.flat_map(|job| job.results);
    results.take_while(move |result| !std::mem::replace(&mut has_failed, result.is_err()))
}

struct InOrder<T, Jobs: Iterator> {
    /// Gone after an error.
    waiting: Option<Peekable<Fuse<Jobs>>>,
    started: VecDeque<Started<T>>,
    /// How many jobs may run at once. Found only if needed, since it costs several system calls.
    width: Option<usize>,
}

struct Started<T> {
    bytes: usize,
    // Dropped before the thread is joined, which makes the thread's next send fail and so ends it.
    results: Results<T>,
    thread: Joined,
}

struct Joined(Option<JoinHandle<()>>);

impl Joined {
    fn join(&mut self) -> Result<()> {
        self.0.take().map_or(Ok(()), JoinHandle::join).map_err(|_| panicked())
    }
}

impl Drop for Joined {
    fn drop(&mut self) {
        // Nobody wants this job's results any more, nor its failure.
        let _ = self.join();
    }
}

impl<T: Send + 'static, Jobs: Iterator<Item = Job<T>>> InOrder<T, Jobs> {
    fn start_jobs(&mut self) -> Result<()> {
        let Some(waiting) = &mut self.waiting else { return Ok(()) };
        while self.width.is_none_or(|width| self.started.len() < width) {
            let held_bytes: usize = self.started.iter().map(|job| job.bytes).sum();
            let Some(job) = waiting.next_if(|job| held_bytes + job.bytes <= BUDGET_BYTES) else {
                break;
            };
            let Job { bytes, results_ahead, mut results } = job;
            let mut thread = Joined(None);
            if bytes >= SMALL_JOB_BYTES || !self.started.is_empty() || waiting.peek().is_some() {
                // Spare jobs keep the cores busy while finished ones wait for their turn.
                self.width.get_or_insert_with(|| cores() * 3 / 2);
                let (sender, receiver) = sync_channel(results_ahead);
                let mut work = std::mem::replace(&mut results, Box::new(receiver.into_iter()));
                let run = move || drop(work.try_for_each(|result| sender.send(result)));
                thread.0 = Some(thread::Builder::new().spawn(run).map_err(no_thread)?);
            }
            self.started.push_back(Started { bytes, results, thread });
        }
        Ok(())
    }

    fn advance(&mut self) -> Result<Option<T>> {
        loop {
            self.start_jobs()?;
            let Some(oldest) = self.started.front_mut() else { return Ok(None) };
            if let Some(result) = oldest.results.next() {
                return result.map(Some);
            }
            oldest.thread.join()?;
            self.started.pop_front();
        }
    }
}

impl<T: Send + 'static, Jobs: Iterator<Item = Job<T>>> Iterator for InOrder<T, Jobs> {
    type Item = Result<T>;

    fn next(&mut self) -> Option<Result<T>> {
        let next = self.advance();
        if next.is_err() {
            self.waiting = None;
            self.started.clear();
        }
        next.transpose()
    }
}

/// Does `work` on all the items at once, the first of them on this thread.
pub(crate) fn side_by_side<Item: Send, T: Send>(
    items: &mut [Item],
    work: impl Fn(&mut Item) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let Some((first, others)) = items.split_first_mut() else { return Ok(Vec::new()) };
    thread::scope(|scope| {
        let threads = others
            .iter_mut()
            .map(|item| thread::Builder::new().spawn_scoped(scope, || work(item)))
            .collect::<Result<Vec<_>, _>>()
            .map_err(no_thread)?;
        let others = threads.into_iter().map(|thread| thread.join().map_err(|_| panicked())?);
        iter::once(work(first)).chain(others).collect()
    })
}

fn no_thread(cause: std::io::Error) -> Error {
    Error::unavailable(format!("cannot start a thread ({cause}); try again with less running"))
}

fn panicked() -> Error {
    Error::internal("a thread that was reading or writing a table panicked")
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[test]
    fn jobs_start_only_within_the_budget_and_end_with_the_iterator() {
        let started = Arc::new(AtomicUsize::new(0));
        let endless_job = |_| {
            let started = started.clone();
            let count = iter::once_with(move || Ok(started.fetch_add(1, Ordering::SeqCst)));
            Job::new(BUDGET_BYTES / 2, 1, count.chain(iter::repeat(Ok(0))))
        };
        assert_eq!(in_order((0..100).map(endless_job)).take(1000).count(), 1000);
        assert!(started.load(Ordering::SeqCst) <= 2);
        assert_eq!(Arc::strong_count(&started), 1);
    }

    #[test]
    fn a_panic_is_an_error_and_not_a_gap() {
        let job = |n| Job::once(0, move || if n == 2 { panic!("on purpose") } else { Ok(n) });
        let results: Vec<_> = in_order((0..9).map(job)).collect();
        assert_eq!(results, [Ok(0), Ok(1), Err(panicked())]);
    }
}
