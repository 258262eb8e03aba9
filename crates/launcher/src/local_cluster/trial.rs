//! What a benchmark needs of a local cluster: to kill a rack, and to know what the ledger costs.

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

    /// The processor time so far of each member of the ledger, unless it is dead.
    pub fn ledger_cpu_seconds(&self) -> Vec<Option<f64>> {
        self.with_role(Role::Ledger).map(|member| self.folder.life(member)?.cpu_seconds()).collect()
    }
}
