//! One run of a process, told apart from any other that is later given the same id.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::{Pid, Signal, kill_process_group};
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};

/// The unit of the times in `/proc`, whatever the kernel's own tick.
const TICKS_PER_SECOND: f64 = 100.0;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Life {
    pub(super) pid: u32,
    boot: String,
    started_ticks: u64,
}

impl Life {
    /// The life of a child that has not been waited for.
    pub(super) fn of(pid: u32) -> Result<Self> {
        let (life, _) = observe(pid).ok_or_else(|| {
            Error::Unavailable("cannot read /proc; run a local cluster on Linux".into())
        })?;
        Ok(life)
    }

    /// A paused process is alive, and a zombie is not.
    pub(super) fn is_alive(&self) -> bool {
        observe(self.pid).is_some_and(|(life, stage)| life == *self && stage != Stage::Ended)
    }

    /// Whether it is alive, and was started in another folder than this one.
    pub(super) fn runs_outside(&self, folder: &Path) -> bool {
        let identity =
            |path: &Path| fs::metadata(path).map(|found| (found.dev(), found.ino())).ok();
        let own = identity(format!("/proc/{}/cwd", self.pid).as_ref());
        own.is_some() && own != identity(folder) && self.is_alive()
    }

    /// Whether the folder in which it was started has been deleted.
    pub(super) fn has_lost_its_folder(&self) -> bool {
        fs::metadata(format!("/proc/{}/cwd", self.pid)).is_ok_and(|folder| folder.nlink() == 0)
    }

    /// Whether it is alive and not paused.
    pub(super) fn is_running(&self) -> bool {
        observe(self.pid).is_some_and(|(life, stage)| life == *self && stage == Stage::Running)
    }

    /// Its processor time so far, if it is alive.
    pub(super) fn cpu_seconds(&self) -> Option<f64> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.pid)).ok()?;
        let user_and_system = stat.rsplit_once(") ")?.1.split(' ').skip(14 - 3).take(2);
        let ticks: Option<f64> = user_and_system.map(|ticks| ticks.parse::<f64>().ok()).sum();
        self.is_alive().then_some(ticks? / TICKS_PER_SECOND)
    }

    /// Kills it, paused or not, with any child that it has. Nothing here needs a clean exit.
    pub(super) fn kill(&self) {
        self.signal(Signal::KILL);
    }

    /// Sends a signal to it and to any child that it has, unless it has ended.
    pub(super) fn signal(&self, signal: Signal) {
        if let Some(group) = Pid::from_raw(self.pid as i32).filter(|_| self.is_alive()) {
            let _ = kill_process_group(group, signal);
        }
    }
}

#[derive(PartialEq, Eq)]
enum Stage {
    Running,
    Paused,
    Ended,
}

/// Who has `pid` now, and how it is.
fn observe(pid: u32) -> Option<(Life, Stage)> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The second field is the program's name in brackets, and may hold anything.
    let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let field = |number: usize| fields.get(number - 3).copied();
    let (state, threads, started) = (field(3)?, field(20)?, field(22)?);
    // The first thread is a zombie while the others, which still hold ports and locks, wind up.
    let stage = match (state, threads) {
        ("Z" | "X", "0" | "1") => Stage::Ended,
        ("T", _) => Stage::Paused,
        _ => Stage::Running,
    };
    Some((Life { pid, boot: boot.trim().into(), started_ticks: started.parse().ok()? }, stage))
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::{CommandExt, ExitStatusExt};
    use std::process::Command;

    use rustix::process::{WaitId, WaitIdOptions, kill_process, waitid};

    use super::*;

    #[test]
    fn a_recycled_id_is_never_signalled_and_a_zombie_is_dead() {
        let _turn = super::super::TURN.lock();
        let mut child = Command::new("sleep").arg("60").process_group(0).spawn().unwrap();
        let (life, pid) = (Life::of(child.id()).unwrap(), Pid::from_child(&child));
        let earlier = Life { started_ticks: life.started_ticks - 1, ..life.clone() };
        assert!(life.is_alive() && !earlier.is_alive());
        earlier.kill();

        kill_process(pid, Signal::TERM).unwrap();
        waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
        assert!(!life.is_alive());
        assert_eq!(child.wait().unwrap().signal(), Some(Signal::TERM.as_raw()));
    }
}
