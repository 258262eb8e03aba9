//! The time in an embedded store, which has no nodes to ask, and must not believe any one reading.
//!
//! The store notes one reading in the file `clock`, with how long its machine had then been running. Nobody can set
//! that second clock, so until the machine restarts it says what every later reading should be. A reading that
//! differs is a *jump*, and the file system is asked too, by the time that it gives to a new file:
//!
//! - If the file system has not jumped, this process alone is wrong, and is outvoted.
//! - Otherwise the clock may have been put right, so batches get the new time. But the jump adds nothing to their
//!   age until the clock has run steadily for a day. The same holds for the time that a machine was switched off.
//!
//! Where there is no note to go by, as after a restart, the kernel and the file system together outvote a process.

use std::cell::LazyCell;
use std::fs::{self, File};
use std::io::Write;
use std::iter::repeat_with;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use skyweave_gateway::LARGEST_SKEW;
use skyweave_ledger::{Time, Version};
use skyweave_protocol::machine_time;
use skyweave_store::fresh_id;
use skyweave_store::hard_links::replace;

use crate::LEDGER_FILE;

const FILE: &str = "clock";

/// Clocks that are this near roughly agree. Some file systems keep times only to a second or two.
const TOLERANCE: Duration = Duration::from_secs(2);

/// A jump is believed once it has lasted for so long, which gives a person the time to notice it.
const PROBATION: Duration = Duration::from_hours(24);

/// The clock that counts from the machine's start, and goes on while it sleeps.
#[cfg(target_os = "linux")]
const UPTIME: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const UPTIME: ClockId = ClockId::Monotonic;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Reading {
    time: Time,
    /// Names one run of one machine, from a start to the next.
    boot: u128,
    uptime: Duration,
}

impl Reading {
    /// By this process's own clock.
    fn now() -> Self {
        Self::of(machine_time)
    }

    /// By the kernel's, which nothing that is loaded into a process can change.
    fn of_kernel() -> Self {
        let since_1970 = || clock_gettime(ClockId::Realtime).try_into().unwrap_or_default();
        Self::of(|| Time::default().plus(since_1970()))
    }

    fn of(clock: impl Fn() -> Time) -> Self {
        static BOOT: OnceLock<u128> = OnceLock::new();
        let boot = *BOOT.get_or_init(|| {
            let named = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
            let digits = named.trim().replace('-', "");
            u128::from_str_radix(&digits, 16).unwrap_or_else(|_| fresh_id().as_u128())
        });
        let read_uptime = || Duration::try_from(clock_gettime(UPTIME)).unwrap_or_default();
        let read = || Self { boot, uptime: read_uptime(), time: clock() };
        // A thread that is held up between the two would seem to have a wrong clock.
        let is_prompt = |of: &Self| read_uptime().saturating_sub(of.uptime) <= LARGEST_SKEW / 10;
        repeat_with(read).take(10).find(is_prompt).unwrap_or_else(read)
    }

    /// How long after this a `later` one was taken, unless the machine has restarted.
    fn until(self, later: Self) -> Option<Duration> {
        (self.boot == later.boot).then(|| later.uptime.saturating_sub(self.uptime))
    }

    /// What the clock should say at a `later` reading.
    fn expected_at(self, later: Self) -> Option<Time> {
        self.until(later).map(|span| self.time.plus(span))
    }

    fn leads_to(self, later: Self) -> bool {
        self.expected_at(later).is_some_and(|expected| agree(expected, later.time))
    }
}

fn distance(one: Time, other: Time) -> Duration {
    one.since(other).max(other.since(one))
}

/// Any two times that agree with a third are within [`LARGEST_SKEW`] of each other.
fn agree(one: Time, other: Time) -> bool {
    distance(one, other) <= LARGEST_SKEW / 2
}

/// Whether the time of the `file_system` speaks for `other`, and against a process's `own`.
fn sides_with(file_system: Time, other: Time, own: Time) -> bool {
    distance(file_system, other) <= TOLERANCE.min(distance(file_system, own))
}

/// What the file has.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Notes {
    /// The clock has run steadily since this reading.
    steady: Reading,
    /// By how much it had jumped ahead then, as far as anybody can tell.
    unproven: Duration,
    /// The last version of a store of release 0.5 or earlier, and when a later release first saw it.
    first_seen: Option<(Version, Time)>,
}

impl Notes {
    /// Those of a store that has none yet, where the file system says that it is `second_opinion`.
    fn first(steady: Reading, second_opinion: Option<Time>) -> Self {
        let doubt = second_opinion.filter(|&other| distance(other, steady.time) > TOLERANCE);
        let unproven = doubt.map(|other| steady.time.since(other)).unwrap_or_default();
        Self { steady, unproven, first_seen: None }
    }

    /// These, once the clock has jumped to `new`.
    fn after_jump(self, new: Reading) -> Self {
        let sure = match self.steady.expected_at(new) {
            // A small correction does not begin the probation again.
            Some(expected) if distance(expected, new.time) <= TOLERANCE => {
                let time = new.time.minus(expected.since(self.steady.time));
                return Self { steady: Reading { time, ..self.steady }, ..self };
            }
            Some(expected) => expected.minus(self.unproven_at(new, PROBATION)),
            // A later start that has reached the noted time bears it out.
            None if self.steady.time <= new.time => self.steady.time,
            None => self.steady.time.minus(self.unproven),
        };
        Self { steady: new, unproven: new.time.since(sure), ..self }
    }

    /// How much of the time of a reading is still in doubt, to a catalog that keeps its batches for `span`.
    /// Once the clock has been steady for all of that, whatever was stored before the jump is old enough anyway.
    fn unproven_at(self, reading: Reading, span: Duration) -> Duration {
        let has_lasted = self.steady.until(reading) >= Some(span.min(PROBATION));
        if has_lasted { Duration::ZERO } else { self.unproven }
    }
}

pub(crate) struct Clock {
    /// The store's folder. A temporary store has no use for notes, and so has none here.
    folder: Option<PathBuf>,
    /// The notes, and the last reading that the other clocks have outvoted.
    known: Mutex<(Option<Notes>, Option<Reading>)>,
}

impl Clock {
    pub(crate) fn new(folder: Option<PathBuf>) -> Self {
        Self { folder, known: Mutex::default() }
    }

    /// What time it is. This uses the disk the first time, and after a jump.
    pub(crate) fn now(&self) -> Time {
        self.checked_reading().0.time
    }

    /// The same, less whatever is in doubt to a catalog that keeps its batches for `span`.
    pub(crate) fn surely_past(&self, span: Duration) -> Time {
        let (reading, notes) = self.checked_reading();
        reading.time.minus(notes.unproven_at(reading, span))
    }

    /// When `version` was first found to be the store's last. Each opening gets the same answer.
    pub(crate) fn first_seen(&self, version: Version) -> Time {
        let (reading, notes) = self.checked_reading();
        if let Some((_, time)) = notes.first_seen.filter(|(seen, _)| *seen == version) {
            return time.min(reading.time);
        }
        let notes = Notes { first_seen: Some((version, reading.time)), ..notes };
        self.write(&notes);
        self.known.lock().0 = Some(notes);
        reading.time
    }

    fn checked_reading(&self) -> (Reading, Notes) {
        let second_opinion = || self.folder.as_deref().and_then(time_of_file_system);
        self.check(Reading::now(), Reading::of_kernel, second_opinion)
    }

    /// The `reading` with the time that is to be believed, and the notes that go with it.
    fn check(
        &self,
        own: Reading,
        of_kernel: impl Fn() -> Reading,
        second_opinion: impl Fn() -> Option<Time>,
    ) -> (Reading, Notes) {
        let (known, outvoted) = &mut *self.known.lock();
        let is_outvoted = outvoted.is_some_and(|earlier| earlier.leads_to(own));
        if !is_outvoted && !known.is_some_and(|notes| notes.steady.leads_to(own)) {
            // Another process may have noted this jump already.
            *known = self.read().or(*known);
        }
        let file_system = LazyCell::new(second_opinion);
        let outvotes = |other| file_system.is_some_and(|time| sides_with(time, other, own.time));
        match known.map(|notes| (notes, notes.steady.expected_at(own))) {
            Some((notes, Some(time))) if agree(time, own.time) => return (own, notes),
            Some((notes, Some(time))) if is_outvoted || outvotes(time) => {
                *outvoted = Some(own);
                return (Reading { time, ..own }, notes);
            }
            _ => {}
        }
        let kernels = of_kernel();
        let is_alone_wrong = !own.leads_to(kernels) && outvotes(kernels.time);
        let reading = if is_alone_wrong { kernels } else { own };
        let notes = known
            .map_or_else(|| Notes::first(reading, *file_system), |notes| notes.after_jump(reading));
        self.write(&notes);
        (*known, *outvoted) = (Some(notes), is_alone_wrong.then_some(own));
        (reading, notes)
    }

    fn read(&self) -> Option<Notes> {
        skyweave_encoding::from_bytes(&fs::read(self.folder.as_ref()?.join(FILE)).ok()?).ok()
    }

    /// To fail is no error, for a store that cannot be written must still be read.
    fn write(&self, notes: &Notes) {
        if let (Some(folder), Ok(bytes)) = (&self.folder, skyweave_encoding::to_bytes(notes)) {
            let _ = replace(&folder.join(FILE), &folder.join(LEDGER_FILE), |file| {
                file.write_all(&bytes)
            });
        }
    }
}

/// The time that a new file in `folder` gets. On a network file system, that is its server's.
fn time_of_file_system(folder: &Path) -> Option<Time> {
    let path = folder.join(FILE).with_extension(format!("draft-{}", fresh_id()));
    let found = rustix::fs::fstat(File::create_new(&path).ok()?);
    let _ = fs::remove_file(path);
    let found = found.ok()?;
    let since_1970 = Duration::new(found.st_mtime.try_into().ok()?, found.st_mtime_nsec as u32);
    Some(Time::default().plus(since_1970))
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_hours(1);
    const MONTH: Duration = Duration::from_hours(720);

    fn time(hours: u32) -> Time {
        Time::default().plus(HOUR * hours)
    }

    /// Has a new process read these hours on the clocks of its `boot`, and gives the hours that are believed and sure.
    fn open(folder: &Path, boot: u128, [uptime, own, file_system]: [u32; 3]) -> [Time; 2] {
        let reading = Reading { time: time(own), boot, uptime: HOUR * uptime };
        let clock = Clock::new(Some(folder.to_owned()));
        let of_kernel = || Reading { time: time(file_system), ..reading };
        let (reading, notes) = clock.check(reading, of_kernel, || Some(time(file_system)));
        [reading.time, reading.time.minus(notes.unproven_at(reading, MONTH))]
    }

    /// Checks what each opening believes and is sure of, in a store that was made in hour 1000.
    fn assert_hours(openings: &[(u128, [u32; 3], [u32; 2])]) {
        let folder = tempfile::tempdir().unwrap();
        open(folder.path(), 1, [0, 1000, 1000]);
        for &(boot, clocks, expected) in openings {
            assert_eq!(open(folder.path(), boot, clocks), expected.map(time), "{boot} {clocks:?}");
        }
    }

    #[test]
    fn a_process_whose_clock_alone_is_wrong_is_outvoted() {
        assert_hours(&[(1, [1, 9000, 1001], [1001, 1001]), (1, [2, 0, 1002], [1002, 1002])]);
    }

    #[test]
    fn so_is_the_first_process_after_a_restart() {
        assert_hours(&[(2, [0, 9000, 1001], [1001, 1000]), (3, [0, 0, 1002], [1002, 1001])]);
    }

    #[test]
    fn a_jump_of_the_machines_clock_ages_no_batch_unless_it_lasts() {
        assert_hours(&[
            (1, [1, 9001, 9001], [9001, 1001]),
            (1, [20, 9020, 9020], [9020, 1020]),
            (1, [21, 1021, 1021], [1021, 1021]),
            (1, [30, 9030, 9030], [9030, 1030]),
            (1, [54, 9054, 9054], [9054, 9054]),
        ]);
    }

    #[test]
    fn the_time_after_a_restart_is_sure_once_the_next_start_has_reached_it() {
        assert_hours(&[
            (2, [0, 9000, 9000], [9000, 1000]),
            (3, [0, 1010, 1010], [1010, 1000]),
            (4, [0, 1020, 1020], [1020, 1010]),
        ]);
    }
}
