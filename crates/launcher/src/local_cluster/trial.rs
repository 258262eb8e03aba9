//! What a benchmark needs of a local cluster: to kill a rack, to stall a role, and to know what each costs.

use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use skyweave_error::Result;
use skyweave_security::LedgerSecrets;

use super::spawn::as_member;
use super::{LocalCluster, Process, Role};
use crate::ledger_member::{TlsFiles, leader};

impl LocalCluster {
    /// The member of the ledger that leads it just now, if one does.
    pub fn leader(&self) -> Result<Option<&Process>> {
        let members: Vec<_> = self.with_role(Role::Ledger).map(as_member).collect();
        let tls = TlsFiles::from(LedgerSecrets::load(&self.folder.secrets())?);
        let name = leader(&members, &tls)?;
        Ok(self.processes().iter().find(|process| Some(&process.name) == name.as_ref()))
    }

    /// Kills every process of a rack at once, waits until they have ended, and returns them.
    pub fn kill_rack(&self, rack: &str) -> Result<Vec<Process>> {
        let doomed: Vec<_> =
            self.processes().iter().filter(|it| it.rack == rack).cloned().collect();
        self.stop(&doomed).map(|()| doomed)
    }

    /// Kills `process`, and waits until it has ended.
    pub fn kill(&self, process: &Process) -> Result<()> {
        self.stop(std::slice::from_ref(process))
    }

    /// Pauses every process of a role at once, and lets them all go on after `length`.
    pub fn stall(&self, role: Role, length: Duration) {
        let lives: Vec<_> = self.with_role(role).filter_map(|it| self.folder.life(it)).collect();
        lives.iter().for_each(|life| life.signal(Signal::STOP));
        thread::sleep(length);
        lives.iter().for_each(|life| life.signal(Signal::CONT));
    }

    /// The processor time so far of a process, unless it is dead.
    pub fn cpu_seconds(&self, process: &Process) -> Option<f64> {
        self.folder.life(process)?.cpu_seconds()
    }
}
