//! Computing off the async threads, in fair turns, and no more at once than there are cores.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use skyweave_error::{Error, Result};
use skyweave_protocol::Priority;
use skyweave_store::computing;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::timeout;

use crate::turns::{Asker, Place, Turns};
use crate::workers::Threads;

/// What every turn counts for in a simulation, which may read no real clock.
const SIMULATED_TURN: Duration = Duration::from_millis(10);

/// Work that keeps another waiting for this long goes into overtime.
const LONGEST_TURN: Duration = Duration::from_secs(1);

type Queue = Arc<Mutex<Turns<oneshot::Sender<()>>>>;

/// One asker's way into a lane.
#[derive(Clone)]
pub struct Lane {
    /// Whether its work is a visit's.
    pub priority: Priority,
    threads: Threads,
    queue: Queue,
    memory_kib: usize,
    free_kib: Arc<Semaphore>,
    asker: Asker,
}

impl Lane {
    pub(crate) fn new(
        priority: Priority,
        threads: Threads,
        cores: usize,
        memory_kib: usize,
    ) -> Self {
        let queue = Arc::new(Mutex::new(Turns::new(cores as u32)));
        let free_kib = Arc::new(Semaphore::new(memory_kib));
        Self { priority, threads, queue, memory_kib, free_kib, asker: Asker::default() }
    }

    /// The same lane, in the turns of one user's job. Visits are served in the order that they come.
    pub fn on_behalf_of(self, asker: &Asker) -> Self {
        match self.priority {
            Priority::High => self,
            Priority::Low => Self { asker: asker.clone(), ..self },
        }
    }

    /// Waits for a core, and computes on it. If this is dropped before then, nothing is computed.
    pub async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mut turn = self.wait_for_turn().await?;
        self.threads.run(self.priority, move || turn.spend_on(|| computing(work))).await
    }

    /// The same for async work that only computes, and needs a deep stack, as planning SQL does.
    pub async fn compute_aside<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (mut turn, mut work) = (self.wait_for_turn().await?, Box::pin(work));
        let counted = poll_fn(move |context| turn.spend_on(|| work.as_mut().poll(context)));
        self.threads.run_aside(counted).await
    }

    async fn wait_for_turn(&self) -> Result<Turn> {
        let (turn, mut called) = Turn::queue_for(self);
        loop {
            let begun = self.queue.lock().begun();
            if let Ok(called) = timeout(LONGEST_TURN, &mut called).await {
                return called.map(|()| turn).map_err(Error::internal);
            }
            self.queue.lock().begin_overtime(begun);
            call_next(&self.queue);
        }
    }

    /// Waits until `bytes` of working memory are free, and holds them until the permit is dropped.
    pub async fn reserve(&self, bytes: usize) -> Result<OwnedSemaphorePermit> {
        let kib = bytes.div_ceil(1024).min(self.memory_kib) as u32;
        self.free_kib.clone().acquire_many_owned(kib).await.map_err(Error::internal)
    }
}

/// A place in the queue, and then a core. Dropping it gives up whichever it is.
struct Turn {
    lane: Lane,
    place: Place,
    spent: Duration,
}

impl Turn {
    fn queue_for(lane: &Lane) -> (Self, oneshot::Receiver<()>) {
        let (bell, called) = oneshot::channel();
        let place = lane.queue.lock().join(&lane.asker, bell);
        call_next(&lane.queue);
        (Self { lane: lane.clone(), place, spent: Duration::ZERO }, called)
    }

    /// Does `work` on this thread, and counts its processor time against the asker.
    fn spend_on<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let (before, result) = (thread_cpu_time(), work());
        let spent = match self.lane.threads {
            Threads::Pooled => thread_cpu_time().saturating_sub(before),
            Threads::Inline => SIMULATED_TURN,
        };
        if self.lane.priority == Priority::Low {
            metrics::gauge!("skyweave_query_cpu_seconds_total").increment(spent);
        }
        self.spent += spent;
        result
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Lane { queue, asker, .. } = &self.lane;
        queue.lock().leave(asker, self.place, self.spent);
        call_next(queue);
    }
}

fn call_next(queue: &Queue) {
    let next = || queue.lock().call_next();
    // One who no longer listens is being dropped, and so gives the core back.
    std::iter::from_fn(next).for_each(|bell| _ = bell.send(()));
}

/// Unlike the time on the wall, this leaves out whatever visits took meanwhile.
pub fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use futures::{FutureExt, poll};

    use super::*;

    fn one_core() -> Lane {
        Lane::new(Priority::Low, Threads::Pooled, 1, 1)
    }

    #[tokio::test]
    async fn work_whose_caller_has_gone_is_not_done_and_keeps_no_core() {
        let lane = one_core();
        let (first, _) = Turn::queue_for(&lane);
        let mut gone = [(); 2].map(|()| lane.compute::<()>(|| panic!("it was done")).boxed());
        for work in &mut gone {
            assert!(poll!(work).is_pending());
        }
        let (_next, mut called) = Turn::queue_for(&lane);
        // One of them is given the core before it goes, and the other is still waiting.
        drop(first);
        gone.into_iter().rev().for_each(drop);
        assert_eq!(called.try_recv(), Ok(()));
    }

    #[tokio::test]
    async fn a_user_is_charged_for_the_time_that_was_really_spent() {
        for is_aside in [false, true] {
            assert_eq!(order_of_service(is_aside).await, "abbba");
        }
    }

    #[tokio::test]
    async fn work_that_does_not_end_keeps_no_other_user_from_the_core() {
        let (lane, (release, released)) = (one_core(), std::sync::mpsc::channel());
        let other = lane.clone().on_behalf_of(&Asker { user: "b".into(), ..Asker::default() });
        let endless = lane.compute(move || released.recv().map_err(Error::internal));
        let next = other.compute(move || release.send(()).map_err(Error::internal));
        let both = timeout(Duration::from_secs(60), futures::future::join(endless, next));
        assert_eq!(both.await, Ok((Ok(()), Ok(()))));
    }

    /// User `a` asks twice for 50 ms, and then `b` asks three times for next to nothing.
    async fn order_of_service(is_aside: bool) -> String {
        let (lane, order) = (one_core(), Arc::new(Mutex::new(String::new())));
        let work = |user: &'static str| {
            let lane = lane.clone().on_behalf_of(&Asker { user: user.into(), ..Asker::default() });
            let (order, cost) =
                (order.clone(), Duration::from_millis(if user == "a" { 50 } else { 0 }));
            let spin = move || {
                let end = thread_cpu_time() + cost;
                while thread_cpu_time() < end {}
                order.lock().push_str(user);
                Ok(())
            };
            async move {
                if is_aside {
                    lane.compute_aside(async move { spin() }).await
                } else {
                    lane.compute(spin).await
                }
            }
        };
        join_all(["a", "a", "b", "b", "b"].map(work)).await;
        order.lock().clone()
    }
}
