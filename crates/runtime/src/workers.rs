//! The cores and the working memory of a process, and the queues for them.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_protocol::Priority;
use skyweave_store::{NoFork, spawn_detached};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::AbortOnDropHandle;

use crate::lane::{Lane, thread_cpu_time};
use crate::pool::Pool;
use crate::telemetry::processor_time;

/// Room for three of the largest visits at once.
const VISITS_MEMORY_KIB: usize = 512 << 10;

const FEWEST_VISITS_AT_ONCE: usize = 3;

/// Enough to keep eight cores sorting, and small beside the 4 GiB of a small machine.
const OTHERS_MEMORY_KIB: usize = 768 << 10;

/// Such a thread gets about a quarter of a core that is busy, so it is slow but never stuck.
#[cfg(target_os = "linux")]
const BACKGROUND_NICENESS: i32 = 5;

/// Planning SQL recurses as deep as a statement is nested.
const ASIDE_STACK_BYTES: usize = 32 << 20;

/// A server's blocking threads, for each priority.
static POOLS: [Pool; 2] = [const { Pool::new(Duration::from_secs(5)) }; 2];

/// The threads of [`Workers::aside`], and their process. A forked child has none of its parent's.
static ASIDE: Mutex<Option<(u32, &Runtime)>> = Mutex::new(None);

/// Visits have a lane of their own, and never queue behind queries and bulk loads. In a server, the
/// threads of those give way to them too.
#[derive(Clone)]
pub struct Workers {
    threads: Threads,
    cores: usize,
    visits: Lane,
    others: Lane,
}

impl Default for Workers {
    fn default() -> Self {
        Self::on(Threads::Pooled, std::thread::available_parallelism().map_or(1, usize::from))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Threads {
    Pooled,
    Inline,
}

impl Workers {
    /// Workers that do everything on the calling thread, so that a simulation can be repeated.
    pub fn inline() -> Self {
        Self::on(Threads::Inline, 2)
    }

    /// Workers for a node. Its matches may have to wait for the disk, so it takes on a few visits at
    /// once even if it has only one core.
    pub fn for_a_node() -> Self {
        let usual = Self::default();
        let turns = usual.cores.max(FEWEST_VISITS_AT_ONCE);
        Self { visits: Lane::new(Priority::High, usual.threads, turns, VISITS_MEMORY_KIB), ..usual }
    }

    fn on(threads: Threads, cores: usize) -> Self {
        let visits = Lane::new(Priority::High, threads, cores, VISITS_MEMORY_KIB);
        let others = Lane::new(Priority::Low, threads, cores, OTHERS_MEMORY_KIB);
        Self { threads, cores, visits, others }
    }

    /// The process's processor time for each core, unless that would make a simulation unrepeatable.
    pub fn clock(&self) -> Option<Duration> {
        (self.threads == Threads::Pooled).then(|| processor_time() / self.cores as u32)
    }

    /// Tells how much processor time this thread spends from now on. In a simulation, that is none.
    pub fn time_this_thread(&self) -> impl Fn() -> Duration + use<> {
        let began = (self.threads == Threads::Pooled).then(thread_cpu_time);
        move || began.map_or(Duration::ZERO, |began| thread_cpu_time().saturating_sub(began))
    }

    /// Runs work that mostly waits for the disk, and so need not queue for a core.
    pub async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.threads.run(Priority::current(), work).await
    }

    /// Stops the thread of some blocking work for a while, unless that thread is the caller's too.
    pub fn pause(&self, time: Duration) {
        if self.threads == Threads::Pooled {
            std::thread::sleep(time);
        }
    }

    /// Runs work that nobody is waiting for, on a thread that gives way to all the others.
    pub async fn in_background<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if self.threads == Threads::Inline {
            return work();
        }
        // A thread cannot take its priority back, so this is not one of the pool's.
        let (sender, result) = tokio::sync::oneshot::channel();
        let thread = spawn_detached("background", || {
            // Only on Linux is a priority the thread's own, and not the whole process's.
            #[cfg(target_os = "linux")]
            let _ = rustix::process::nice(BACKGROUND_NICENESS);
            let _ = sender.send(work());
        });
        thread.map_err(Error::internal)?;
        result.await.map_err(Error::internal)?
    }

    /// The same, with the processor time that it took, unless that would make a simulation unrepeatable.
    pub async fn costed_in_background<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<(T, Duration)> {
        let is_timed = self.threads == Threads::Pooled;
        let cost = move || if is_timed { thread_cpu_time() } else { Duration::ZERO };
        self.in_background(move || Ok((work(), cost()))).await
    }

    /// Runs a node's long housekeeping. Beside a server's low threads, a background thread would
    /// starve the queries, so there it is a low thread too.
    pub async fn as_chore<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if Priority::is_divided() {
            return self.threads.run(Priority::Low, work).await;
        }
        self.in_background(work).await
    }

    /// Runs async work that may compute for long between its waits, away from the threads of visits.
    pub async fn aside<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        if self.threads == Threads::Inline {
            return work.await;
        }
        AbortOnDropHandle::new(aside_runtime()?.spawn(work)).await.map_err(Error::internal)?
    }

    /// How many cores there are to compute on.
    pub fn cores(&self) -> usize {
        self.cores
    }

    /// A visit that came on a low thread stays low, so it must not hold up the others' lane.
    pub fn lane(&self, is_visit: bool) -> Lane {
        let is_visit = is_visit && Priority::current() == Priority::High;
        if is_visit { self.visits.clone() } else { self.others.clone() }
    }
}

impl Threads {
    pub(crate) async fn run<T: Send + 'static>(
        self,
        priority: Priority,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        match self {
            // Only a server has the same runtimes for as long as it lives.
            Self::Pooled if Priority::is_divided() => {
                POOLS[priority as usize].run(&priority.runtime(), work).await
            }
            Self::Pooled => {
                priority.runtime().spawn_blocking(work).await.map_err(Error::internal)?
            }
            Self::Inline => work(),
        }
    }

    /// Runs `work` on a thread of its own, with a stack as deep as those of [`Workers::aside`]. On
    /// one of those, it would hold up every statement that is waiting for the same thread.
    pub(crate) async fn run_aside<T: Send + 'static>(
        self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        if self == Self::Inline {
            return work.await;
        }
        let runtime = aside_runtime()?;
        runtime.spawn_blocking(|| runtime.handle().block_on(work)).await.map_err(Error::internal)?
    }
}

fn aside_runtime() -> Result<&'static Runtime> {
    let _no_fork = NoFork::begin();
    let (mut aside, process) = (ASIDE.lock(), std::process::id());
    #[cfg(test)]
    tests::dawdle();
    if let Some((_, runtime)) = aside.filter(|(owner, _)| *owner == process) {
        return Ok(runtime);
    }
    let runtime = Box::leak(Box::new(runtime_for_statements()?));
    Ok(aside.insert((process, runtime)).1)
}

/// New threads, with stacks that are deep enough for any statement.
pub fn runtime_for_statements() -> Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    if Priority::is_divided() {
        builder.on_thread_start(Priority::lower);
    }
    builder.thread_name("aside").thread_stack_size(ASIDE_STACK_BYTES).enable_time();
    builder.build().map_err(Error::internal)
}

/// Starts `work` now, whether or not the result is being polled. Dropping the result stops it.
pub fn start<T: Send + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> + Send + Unpin {
    start_at(Priority::current(), work)
}

/// The same, on the threads of that priority.
pub fn start_at<T: Send + 'static>(
    priority: Priority,
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> + Send + Unpin {
    AbortOnDropHandle::new(priority.runtime().spawn(work))
        .map(|joined| joined.map_err(Error::internal)?)
}

/// The same items, made on `runtime` just before they are read. Dropping the result stops that.
pub fn relay<T: Send + 'static>(
    runtime: &Handle,
    mut items: BoxStream<'static, Result<T>>,
) -> BoxStream<'static, Result<T>> {
    let (sender, receiver) = tokio::sync::mpsc::channel(1);
    let maker = AbortOnDropHandle::new(runtime.spawn(async move {
        while let Ok(room) = sender.reserve().await
            && let Some(item) = items.next().await
        {
            room.send(item);
        }
    }));
    let next = stream::try_unfold((receiver, maker), |(mut receiver, maker)| async move {
        match receiver.recv().await {
            Some(item) => Ok(Some((item?, (receiver, maker)))),
            // The channel also closes if the maker panics, and that must not pass for the end.
            None => maker.await.map(|()| None).map_err(Error::internal),
        }
    });
    next.boxed()
}

/// Takes `permits` if they come free within `patience`. Otherwise that counts as an overload.
pub async fn take_turn(
    room: &Arc<Semaphore>,
    permits: u32,
    patience: Duration,
) -> Option<OwnedSemaphorePermit> {
    let turn = tokio::time::timeout(patience, room.clone().acquire_many_owned(permits)).await;
    let turn = turn.ok().and_then(Result::ok);
    if turn.is_none() {
        metrics::counter!("skyweave_overloads_total").increment(1);
    }
    turn
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::io::ErrorKind;
    use std::os::unix::process::CommandExt;
    use std::process::Command;
    use std::sync::mpsc::{Sender, channel};
    use std::thread;

    use super::*;

    thread_local!(static ON_LOCKING: Cell<Option<Sender<()>>> = const { Cell::new(None) });

    /// Has a thread that asked for it say that it has the lock, and keep that for a while.
    pub(super) fn dawdle() {
        if let Some(has_locked) = ON_LOCKING.take() {
            has_locked.send(()).unwrap();
            thread::sleep(Duration::from_millis(500));
        }
    }

    #[test]
    #[expect(unsafe_code, reason = "there is no safe way to run code in a forked child")]
    fn a_child_that_is_forked_while_sql_finds_its_threads_does_not_inherit_the_lock() {
        let (sender, has_locked) = channel();
        let holder = thread::spawn(|| {
            ON_LOCKING.set(Some(sender));
            aside_runtime().map(drop)
        });
        has_locked.recv().unwrap();
        let look = || if ASIDE.is_locked() { Err(ErrorKind::Deadlock.into()) } else { Ok(()) };
        let mut child = Command::new("true");
        // SAFETY: the child only reads an atomic before it becomes another program.
        unsafe { child.pre_exec(look) };
        assert!(child.status().is_ok(), "the child found the lock held");
        holder.join().unwrap().unwrap();
    }
}
