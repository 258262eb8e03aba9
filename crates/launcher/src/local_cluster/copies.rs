//! Keeping apart the copies of one cluster's folder.
//!
//! They have the same addresses and secrets, so the processes of one would pass for those of another.
//! Only one of them may therefore run at a time.

use std::collections::BTreeSet;
use std::fs;
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::path::PathBuf;
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_security::LedgerSecrets;

use super::folder::Folder;
use super::life::Life;
use super::ports::right_to_start;
use super::readiness::{START_TIMEOUT, wait_until};
use super::spawn::as_member;
use super::{LocalCluster, Process, Role};
use crate::ledger_member::present;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const ONE_AT_A_TIME: &str = "Copies of a cluster's folder have the same ports, so only one can run \
    at a time; run `skyweave cluster down` on the other (or on this one, if the other is deleted)";

impl LocalCluster {
    /// Fails if anything answers where `processes` are to listen. No copy of the cluster starts
    /// until the result is dropped.
    pub(super) fn reserve_addresses(&self, processes: &[Process]) -> Result<Option<UdpSocket>> {
        let parse = |address: &String| address.parse::<SocketAddr>().map_err(Error::internal);
        let Some(first) = self.processes().first() else { return Ok(None) };
        let (first, mut right) = (parse(&first.address)?, None);
        wait_until(START_TIMEOUT, || {
            right = right_to_start(first);
            right.is_some()
        });
        for Process { name, address, second_address, .. } in processes {
            for address in [address].into_iter().chain(second_address) {
                if TcpStream::connect_timeout(&parse(address)?, CONNECT_TIMEOUT).is_ok() {
                    return Err(Error::unavailable(format!(
                        "{name} cannot listen at {address}, because a process that is not this \
                         folder's does. {ONE_AT_A_TIME}, or end whatever else has that port"
                    )));
                }
            }
        }
        Ok(right)
    }

    /// Fails if any process of a copy is running.
    pub(super) fn check_no_copy_runs(&self) -> Result<()> {
        // No copy can have started beside it. To look for one would be most of the time of an `add`.
        if self.is_up() {
            return Ok(());
        }
        let place = match self.running_copy() {
            Some(folder) => format!(" in {}", folder.display()),
            None if self.is_down_yet_answers() => String::new(),
            None => return Ok(()),
        };
        Err(Error::unavailable(format!(
            "cannot use the cluster in {}, because a copy of it is running{place}. {ONE_AT_A_TIME}",
            self.folder.0.display()
        )))
    }

    /// Another folder with the same secrets, in which a process was started at one of these addresses.
    fn running_copy(&self) -> Option<PathBuf> {
        let authority = |folder: &Folder| fs::read(folder.secrets().join("authority.pem")).ok();
        let own = authority(&self.folder)?;
        let addresses =
            BTreeSet::from_iter(self.processes().iter().map(|it| it.address.as_bytes()));
        fs::read_dir("/proc").ok()?.flatten().find_map(|entry| {
            let pid = entry.file_name().to_str()?.parse().ok()?;
            let line = fs::read(entry.path().join("cmdline")).ok()?;
            let address =
                line.split(|byte| *byte == 0).skip_while(|word| word != b"--listen").nth(1)?;
            addresses.get(address)?;
            let folder = Folder(entry.path().join("cwd"));
            let is_copy =
                Life::of(pid).ok()?.runs_outside(&self.folder.0) && authority(&folder)? == own;
            fs::read_link(folder.0).ok().filter(|_| is_copy)
        })
    }

    /// This shows a copy that another user runs, whose folder cannot be seen.
    fn is_down_yet_answers(&self) -> bool {
        let is_answered = || {
            let members = Vec::from_iter(self.with_role(Role::Ledger).map(as_member));
            let secrets = LedgerSecrets::load(&self.folder.secrets());
            let names = secrets.and_then(|secrets| present(&members, &secrets.into()));
            names.is_ok_and(|names| !names.is_empty())
        };
        // Another command may start this very cluster meanwhile.
        is_answered() && !self.is_up()
    }

    fn is_up(&self) -> bool {
        self.processes().iter().any(|process| self.is_alive(process))
    }
}
