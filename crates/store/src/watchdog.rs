//! Noticing that a server's own disk has failed or stands still.
//!
//! A process whose disk is stuck still answers pings, and the thread that is stuck cannot say so.
//! So every use of the disk passes through this module, and another thread looks twice a second at
//! those that have not ended. The server gives the [`DiskCondition`] with each answer to a ping.
//!
//! Time is counted in looks, and only while the thread is asleep. So a process that was paused, or
//! a thread that is waiting for a busy core, is not taken for a bad disk.
//!
//! Only a server has a watchdog. Anywhere else, all of this does nothing.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use std::{fs, thread};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};

use crate::distrust::is_device_error;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// How long one use of the disk must have waited for each [`DiskCondition`].
const SLOW_AFTER: Duration = Duration::from_secs(2);
const FAULTY_AFTER: Duration = Duration::from_secs(10);
const DEAD_AFTER: Duration = Duration::from_secs(60);

/// A gateway may not need its disk for hours, so a file that has no name is made this often.
const TRY_EVERY: Duration = Duration::from_secs(2);

/// Under a file system's cache, a device that has failed may show only in its syncs. So a server
/// that relies on those syncs one trial in this many, and each one while a failure counts.
const TRIALS_PER_SYNC: u32 = 5;

/// A write that failed counts for longer than it takes to try again.
const FAILURE_LASTS: Duration = Duration::from_secs(5);

static WATCHDOG: OnceLock<Watchdog> = OnceLock::new();

thread_local! {
    static ACTIVITY: Option<Arc<Activity>> = WATCHDOG.get().map(Watchdog::follow_this_thread);
}

/// How a server's own disk is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskCondition {
    /// Nothing is known against it. A full disk is sound.
    #[default]
    Sound,
    /// Something has waited seconds for it. Callers ask other servers first, or as well.
    Slow,
    /// It refuses writes, or has stood still for a while. Callers do the same, and `health` says why.
    Faulty(String),
    /// It has stood still for so long that the server counts as down.
    Dead(String),
    /// The disk is sound, but the server is a gateway that has not heard from its ledger for
    /// seconds, or whose caller has not heard from it on one of their connections. Callers treat it as slow.
    CutOff,
}

impl DiskCondition {
    /// That of this process's disk. Asking never waits for the disk.
    pub fn now() -> Self {
        WATCHDOG.get().map(|watchdog| watchdog.condition.lock().clone()).unwrap_or_default()
    }

    /// What an operator should be told, if anything.
    pub fn fault(&self) -> Option<&str> {
        match self {
            Self::Sound | Self::Slow | Self::CutOff => None,
            Self::Faulty(fault) | Self::Dead(fault) => Some(fault),
        }
    }

    /// The same condition, unless the disk is dead.
    pub fn unless_dead(self) -> Result<Self> {
        match self {
            Self::Dead(fault) => Err(Error::unavailable(fault)),
            alive => Ok(alive),
        }
    }
}

/// Makes this process a server whose own disk is `folder`, and watches that for as long as it lives.
pub fn watch_own_disk(folder: &Path) -> Result<()> {
    let watchdog = WATCHDOG.get_or_init(|| Watchdog::of(folder));
    let repeat = |name: &str, pause, step: fn(&Watchdog)| {
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            loop {
                step(watchdog);
                thread::sleep(pause);
            }
        });
        thread.map(drop).map_err(Error::internal)
    };
    repeat("watchdog", LOOK_EVERY, Watchdog::look)?;
    repeat("disk-trial", TRY_EVERY, Watchdog::try_disk)
}

/// Says that this process relies on syncs, as a node does and a gateway does not.
pub(crate) fn note_sync() {
    WATCHDOG.get().iter().for_each(|watchdog| watchdog.needs_syncs.store(true, Relaxed));
}

/// Does something that may have to wait for the disk. Another call inside it counts as progress.
pub(crate) fn using<T>(act: impl FnOnce() -> T) -> T {
    watched(Activity::begin, act)
}

/// Computes on rows that may lie in mapped files, and so may wait for the disk at any touch.
pub fn computing<T>(act: impl FnOnce() -> T) -> T {
    watched(Activity::begin_computing, act)
}

fn watched<T>(begin: fn(&Activity) -> UnderWay<'_>, act: impl FnOnce() -> T) -> T {
    // A thread that is ending has lost its activity, and goes unwatched.
    let activity = ACTIVITY.try_with(Option::clone).ok().flatten();
    let _under_way = activity.as_deref().map(begin);
    act()
}

/// The same for a write, whose failure may show that the disk is faulty.
pub(crate) fn writing<T>(act: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    using(act).inspect_err(|cause| WATCHDOG.get().iter().for_each(|of| of.note_failure(cause)))
}

/// The error for a write under `path` that failed. A server's disk is not its caller's to mend,
/// and another server may do better. The folder of an embedded store is its caller's own.
pub(crate) fn unwritable(path: &Path, cause: &io::Error) -> Error {
    match Error::writing(path, cause) {
        Error::Denied(_) | Error::InvalidInput(_) if is_server() => Error::unavailable(format!(
            "a server cannot write {} ({cause}); try again, and check its disk",
            path.display()
        )),
        error => error,
    }
}

pub(crate) fn is_server() -> bool {
    WATCHDOG.get().is_some()
}

struct Watchdog {
    folder: PathBuf,
    threads: Mutex<Vec<Weak<Activity>>>,
    /// Why a write last failed, and for how much longer that counts.
    failure: Mutex<Option<(String, Duration)>>,
    /// Whether the disk is being tried after a failure. That does not lapse until the trial has ended.
    is_trying: AtomicBool,
    trials: AtomicU32,
    needs_syncs: AtomicBool,
    condition: Mutex<DiskCondition>,
}

impl Watchdog {
    fn of(folder: &Path) -> Self {
        let (threads, failure, is_trying, trials, needs_syncs, condition) = Default::default();
        let folder = folder.to_owned();
        Self { folder, threads, failure, is_trying, trials, needs_syncs, condition }
    }

    fn try_disk(&self) {
        let has_failed = self.failure.lock().as_ref().is_some_and(|(_, left)| !left.is_zero());
        let is_due = self.trials.fetch_add(1, Relaxed) % TRIALS_PER_SYNC == TRIALS_PER_SYNC - 1;
        let syncs = self.needs_syncs.load(Relaxed) && (has_failed || is_due);
        self.is_trying.store(has_failed, Relaxed);
        let _ = writing(|| {
            let mut file = tempfile::tempfile_in(&self.folder)?;
            file.write_all(b"trial")?;
            if syncs { file.sync_data() } else { Ok(()) }
        });
        self.is_trying.store(false, Relaxed);
    }

    fn follow_this_thread(&self) -> Arc<Activity> {
        let own = fs::read_link("/proc/thread-self").ok();
        let status_file = own.map(|own| Path::new("/proc").join(own).join("stat"));
        let activity = Arc::new(Activity { status_file, ..Activity::default() });
        self.threads.lock().push(Arc::downgrade(&activity));
        activity
    }

    fn note_failure(&self, cause: &io::Error) {
        if is_device_error(cause) {
            *self.failure.lock() = Some((cause.to_string(), FAILURE_LASTS));
        }
    }

    fn look(&self) {
        let (waited, folder) = (self.longest_wait(), self.folder.display());
        let failure = self.failure.lock().as_mut().and_then(|(cause, left)| {
            if !self.is_trying.load(Relaxed) {
                *left = left.checked_sub(LOOK_EVERY)?;
            }
            Some(format!("cannot write {folder} ({cause}); check the disk"))
        });
        let stuck =
            || format!("{folder} has stood still for {} s; check the disk", waited.as_secs());
        *self.condition.lock() = match failure {
            _ if waited >= DEAD_AFTER => DiskCondition::Dead(stuck()),
            _ if waited >= FAULTY_AFTER => DiskCondition::Faulty(stuck()),
            Some(fault) => DiskCondition::Faulty(fault),
            None if waited >= SLOW_AFTER => DiskCondition::Slow,
            None => DiskCondition::Sound,
        };
    }

    fn longest_wait(&self) -> Duration {
        let threads: Vec<_> = {
            let mut threads = self.threads.lock();
            threads.retain(|activity| activity.strong_count() > 0);
            threads.iter().filter_map(Weak::upgrade).collect()
        };
        threads.iter().map(|activity| activity.look()).max().unwrap_or_default()
    }
}

/// What one thread is doing with the disk. That thread takes no lock to say so.
#[derive(Default)]
struct Activity {
    uses_under_way: AtomicU32,
    computations_under_way: AtomicU32,
    /// How many times either has begun or ended.
    steps: AtomicU64,
    /// How far the thread had come at the last look, and how long it has been asleep there.
    last_seen: Mutex<(u64, Duration)>,
    /// Where Linux says whether the thread is asleep.
    status_file: Option<PathBuf>,
}

impl Activity {
    fn begin(&self) -> UnderWay<'_> {
        UnderWay::begin(&self.steps, &self.uses_under_way)
    }

    fn begin_computing(&self) -> UnderWay<'_> {
        UnderWay::begin(&self.steps, &self.computations_under_way)
    }

    /// How long it has waited for the disk without getting any further.
    fn look(&self) -> Duration {
        let mut progress = self.steps.load(Relaxed);
        let is_waiting = if self.uses_under_way.load(Relaxed) > 0 {
            self.status().is_none_or(|status| status.state != RUNNING)
        } else if self.computations_under_way.load(Relaxed) > 0
            && let Some(Status { state, work_done }) = self.status()
        {
            // A computation takes no steps, and it may rightly sleep for other reasons.
            progress += work_done;
            state == WAITING_FOR_A_DEVICE
        } else {
            false
        };
        let (last_progress, waited) = &mut *self.last_seen.lock();
        if progress != *last_progress {
            (*last_progress, *waited) = (progress, Duration::ZERO);
        } else if is_waiting {
            *waited += LOOK_EVERY;
        }
        *waited
    }

    fn status(&self) -> Option<Status> {
        let line = fs::read_to_string(self.status_file.as_ref()?).ok()?;
        let fields: Vec<_> = line.rsplit_once(") ")?.1.split(' ').collect();
        let number = |place: usize| fields.get(place)?.parse::<u64>().ok();
        let (pages_read, user_ticks, system_ticks) = (number(9)?, number(11)?, number(12)?);
        let work_done = pages_read + user_ticks + system_ticks;
        Some(Status { state: fields[0].chars().next()?, work_done })
    }
}

/// What Linux says of a thread.
struct Status {
    state: char,
    /// This rises whenever it has computed for a while, or has been given a page from a disk.
    work_done: u64,
}

/// A thread that only wants a core counts as running.
const RUNNING: char = 'R';
const WAITING_FOR_A_DEVICE: char = 'D';

/// Counts as one of those that are under way, until it is dropped.
struct UnderWay<'a> {
    steps: &'a AtomicU64,
    count: &'a AtomicU32,
}

impl<'a> UnderWay<'a> {
    fn begin(steps: &'a AtomicU64, count: &'a AtomicU32) -> Self {
        steps.fetch_add(1, Relaxed);
        count.fetch_add(1, Relaxed);
        Self { steps, count }
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.count.fetch_sub(1, Relaxed);
        self.steps.fetch_add(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::DiskCondition::{Dead, Faulty, Slow, Sound};
    use super::*;

    /// A watchdog, and a thread that is always asleep.
    fn scene() -> (Watchdog, Arc<Activity>) {
        let (watchdog, activity) = (Watchdog::of(Path::new("disk")), Arc::default());
        watchdog.threads.lock().push(Arc::downgrade(&activity));
        (watchdog, activity)
    }

    fn after_seconds(watchdog: &Watchdog, seconds: u32) -> DiskCondition {
        (0..2 * seconds).for_each(|_| watchdog.look());
        watchdog.condition.lock().clone()
    }

    #[test]
    fn a_use_that_does_not_end_makes_the_disk_slow_then_faulty_then_dead() {
        let (watchdog, activity) = scene();
        assert_eq!(after_seconds(&watchdog, 100), Sound);
        let stuck = activity.begin();
        assert_eq!(after_seconds(&watchdog, 1), Sound);
        assert_eq!(after_seconds(&watchdog, 8), Slow);
        assert!(matches!(after_seconds(&watchdog, 50), Faulty(_)));
        assert!(matches!(after_seconds(&watchdog, 2), Dead(_)));
        drop(stuck);
        assert_eq!(after_seconds(&watchdog, 1), Sound);
    }

    #[test]
    fn a_disk_that_is_always_in_use_is_sound_while_it_gets_on() {
        let (watchdog, activity) = scene();
        let _long = activity.begin();
        for _ in 0..100 {
            let _short = activity.begin();
            assert_eq!(after_seconds(&watchdog, 1), Sound);
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_thread_that_is_not_asleep_is_not_waiting_for_the_disk() {
        let watchdog = Watchdog::of(Path::new("disk"));
        let activity = watchdog.follow_this_thread();
        let _computing = activity.begin();
        assert_eq!(after_seconds(&watchdog, 100), Sound);
    }

    #[test]
    fn a_computation_waits_for_the_disk_only_while_it_cannot_be_woken_and_gets_no_further() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let activity = Activity { status_file: Some(file.path().into()), ..Activity::default() };
        let _computing = activity.begin_computing();
        let after_three_looks = |state: char, pages_read: u32| {
            let status = format!("7 (a) b) {state} 1 1 1 0 -1 0 500 0 {pages_read} 0 30 4 0 0");
            fs::write(file.path(), status).unwrap();
            [(); 3].map(|()| activity.look())[2]
        };
        assert_eq!(after_three_looks('S', 0), Duration::ZERO);
        assert_eq!(after_three_looks('D', 0), 3 * LOOK_EVERY);
        assert_eq!(after_three_looks('D', 1), 2 * LOOK_EVERY);
    }

    #[test]
    fn a_refused_write_is_a_fault_for_a_while_unless_the_disk_is_only_full() {
        let (watchdog, _) = scene();
        for code in [libc::ENOSPC, libc::EDQUOT, libc::EMFILE, libc::ENOENT] {
            watchdog.note_failure(&io::Error::from_raw_os_error(code));
            assert_eq!(after_seconds(&watchdog, 1), Sound);
        }
        for code in [libc::EROFS, libc::EIO, libc::ENXIO, libc::ESTALE] {
            watchdog.note_failure(&io::Error::from_raw_os_error(code));
            assert!(matches!(after_seconds(&watchdog, 4), Faulty(_)));
            assert_eq!(after_seconds(&watchdog, 2), Sound);
        }
    }
}
