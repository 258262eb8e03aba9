//! Giving blocking work to the thread that was busy last, so that the others can end.
//!
//! Tokio wakes its idle threads in turn. On a busy server none of them is then ever idle for long enough
//! to end, and each has about 10 MiB of the allocator's pages. So the worst moment that a node had ever had
//! set its memory for good. See journal/1051-idle-threads-end.md.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

/// Any more go straight back to the runtime, where work may be queueing for want of a thread.
const MOST_WAITING: usize = 64;

type Job = Box<dyn FnOnce() + Send>;

/// Some of one runtime's blocking threads, which wait here for more work before they go back to it.
pub(crate) struct Pool {
    /// The one that was busy last is last.
    waiting: Mutex<Vec<Arc<Helper>>>,
    patience: Duration,
}

struct Helper {
    thread: Thread,
    /// It is filled under the same lock under which the helper is taken off the list.
    next: Mutex<Option<Job>>,
}

impl Pool {
    pub(crate) const fn new(patience: Duration) -> Self {
        Self { waiting: Mutex::new(Vec::new()), patience }
    }

    /// Begins `work` at once, on a thread of `runtime`. It goes on even if the result is dropped.
    pub(crate) fn run<T: Send + 'static, Work: FnOnce() -> Result<T> + Send + 'static>(
        &'static self,
        runtime: &Handle,
        work: Work,
    ) -> impl Future<Output = Result<T>> + use<T, Work> {
        let (sender, result) = oneshot::channel();
        let job = move || {
            let outcome = catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
                let text = panic.downcast_ref::<String>().map(String::as_str);
                let text = text.or_else(|| panic.downcast_ref().copied()).unwrap_or_default();
                Err(Error::internal(format!("a task panicked with message {text:?}")))
            });
            drop(sender.send(outcome));
        };
        self.begin(runtime, Box::new(job));
        async { result.await.map_err(Error::internal)? }
    }

    fn begin(&'static self, runtime: &Handle, job: Job) {
        let mut waiting = self.waiting.lock();
        if let Some(helper) = waiting.pop() {
            *helper.next.lock() = Some(job);
            drop(waiting);
            return helper.thread.unpark();
        }
        drop(waiting);
        runtime.spawn_blocking(move || {
            let own = Arc::new(Helper { thread: thread::current(), next: Mutex::new(None) });
            job();
            while let Some(job) = self.next_for(&own) {
                job();
            }
        });
    }

    /// None once the helper is not wanted, and is off the list.
    fn next_for(&self, own: &Arc<Helper>) -> Option<Job> {
        let (began, mut waiting) = (Instant::now(), self.waiting.lock());
        if waiting.len() >= MOST_WAITING {
            return None;
        }
        waiting.push(own.clone());
        drop(waiting);
        while let Some(left) = self.patience.checked_sub(began.elapsed()) {
            thread::park_timeout(left);
            if let Some(job) = own.next.lock().take() {
                return Some(job);
            }
        }
        self.waiting.lock().retain(|other| !Arc::ptr_eq(other, own));
        own.next.lock().take()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Barrier;

    use futures::executor::block_on;
    use futures::future::try_join_all;
    use tokio::runtime::{Builder, Runtime};

    use super::*;

    fn pool(patience: Duration) -> (&'static Pool, &'static Handle) {
        let runtime: &Runtime = Box::leak(Box::new(Builder::new_current_thread().build().unwrap()));
        (Box::leak(Box::new(Pool::new(patience))), runtime.handle())
    }

    fn wait_for_helpers(pool: &Pool, count: usize) {
        while pool.waiting.lock().len() != count {
            thread::sleep(Duration::from_millis(1));
        }
    }

    #[test]
    fn after_a_burst_one_thread_gets_all_the_work_even_if_some_of_it_panics() {
        let (pool, runtime) = pool(Duration::from_hours(24));
        let all = Arc::new(Barrier::new(8));
        let meet = |all: Arc<Barrier>| pool.run(runtime, move || Ok(all.wait()));
        block_on(try_join_all(vec![all; 8].into_iter().map(meet))).unwrap();
        let used = |_| {
            wait_for_helpers(pool, 8);
            let failed: Result<()> = block_on(pool.run(runtime, || panic!("on purpose")));
            assert!(failed.unwrap_err().to_string().contains("on purpose"));
            wait_for_helpers(pool, 8);
            block_on(pool.run(runtime, || Ok(thread::current().id()))).unwrap()
        };
        assert_eq!((0..10).map(used).collect::<HashSet<_>>().len(), 1);
    }

    #[test]
    fn no_work_is_lost_to_a_thread_that_is_just_giving_up() {
        let (pool, runtime) = pool(Duration::from_micros(10));
        let call = || {
            for number in 0..500 {
                assert_eq!(block_on(pool.run(runtime, move || Ok(number))), Ok(number));
            }
        };
        thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(call))));
        wait_for_helpers(pool, 0);
    }
}
