//! Telling when processes are ready, and whether a cluster is healthy.

use std::net::TcpStream;
use std::thread;
use std::time::{Duration, Instant};

use skyweave_client::{Call, Health, NodeHealth, Sky, Status};
use skyweave_error::{Error, Result};
use skyweave_security::LedgerSecrets;

use super::spawn::as_member;
use super::{LocalCluster, Process, Role};
use crate::ledger_member::{TlsFiles, voters};

/// A wait looks again after a fifth of its time so far, within these limits.
const SHORTEST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(6);

/// Every node is asked, and they all share this machine's cores.
const HEALTH_TIMEOUT_PER_NODE: Duration = Duration::from_millis(50);

/// Long enough for hundreds of processes that share a few cores.
pub(super) const START_TIMEOUT: Duration = Duration::from_secs(120);

/// How long a restart waits for the others to take a process back, which they may be unable to do.
const WELCOME_TIMEOUT: Duration = Duration::from_secs(15);

/// A member that returns copies the ledger first, which takes some seconds if that is long.
const REJOINING_TIMEOUT: Duration = Duration::from_secs(30);

/// A node that returns reads and syncs its files again. Until it has done so the cluster is not healthy.
const CHECKING_TIMEOUT: Duration = Duration::from_secs(60);

/// How far a process that has been started again has come.
enum Return {
    Awaited,
    CheckingItsDisk,
    Complete,
}

/// Whether `is_done` came true in time.
pub(super) fn wait_until(timeout: Duration, mut is_done: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !is_done() {
        if began.elapsed() >= timeout {
            return false;
        }
        pause(began);
    }
    true
}

fn pause(began: Instant) {
    thread::sleep((began.elapsed() / 5).clamp(SHORTEST_PAUSE, LONGEST_PAUSE));
}

impl LocalCluster {
    /// Whether all data is fully replicated: the segments on sound disks that answer, and the
    /// ledger on every member. What cannot be told within a few seconds counts as no.
    ///
    /// With that comes the name of the steward, if it is known.
    pub fn assess(&self) -> (bool, Option<String>) {
        let Ok(health) = self.health(&self.url()) else { return (false, None) };
        (health.is_healthy(), health.steward)
    }

    /// Puts a new node in service once it listens.
    pub(super) fn join(&self, node: &Process) -> Result<String> {
        self.await_that(node, std::slice::from_ref(node), || is_listening(node))?;
        self.connect(&self.url())?
            .join(&node.address, Call::default().within(Some(WELCOME_TIMEOUT)))
    }

    /// A cluster that has none of its disks left asks whether an empty one is meant for it, as
    /// those in its own folder are. One answer is enough, and must not undo a drain.
    fn join_unclaimed(&self, health: &Health) {
        let is_asked_about = |process: &&Process| {
            let request = format!("`skyweave join {}`", process.address);
            let mut serving = health.nodes.iter().filter(|node| node.status == Status::Serving);
            serving.any(|node| node.trouble.as_ref().is_some_and(|why| why.contains(&request)))
                && self.is_alive(process)
        };
        if let Some(node) = self.with_role(Role::Node).find(is_asked_about) {
            // If this fails, the next look at the cluster's health asks again.
            let _ = self.join(node);
        }
    }

    /// Waits until `all` these nodes and members listen, and the whole ledger votes.
    pub(super) fn await_servers(&self, all: &[Process]) -> Result<()> {
        for process in all {
            self.await_that(process, all, || is_listening(process))?;
        }
        self.with_role(Role::Ledger)
            .try_for_each(|member| self.await_that(member, all, || self.has_vote(member)))
    }

    /// Waits until `gateway` reaches every node, but no longer than all that were `started` live.
    pub(super) fn await_gateway(&self, gateway: &Process, started: &[Process]) -> Result<()> {
        self.await_that(gateway, started, || is_listening(gateway))?;
        self.await_that(gateway, started, || {
            let health = self.health(&self.url_of(&gateway.address))?;
            self.join_unclaimed(&health);
            let silent = health.nodes.iter().find(|node| is_awaited(node));
            silent.map_or(Ok(()), |node| {
                Err(Error::unavailable(format!("{} does not answer", node.member.name)))
            })
        })
    }

    /// Waits until `process` listens and, if the ledger is running, until it has been taken back
    /// and has checked its disk.
    pub(super) fn await_one(&self, process: &Process) -> Result<()> {
        let alone = std::slice::from_ref(process);
        self.await_that(process, alone, || is_listening(process))?;
        let members = || self.with_role(Role::Ledger);
        let all_run = || {
            members().all(|member| self.folder.life(member).is_some_and(|life| life.is_running()))
        };
        if process.role == Role::Ledger {
            // After a cold start, members that were started earlier may still be rejoining. Until
            // they vote, the ledger cannot lose a rack and one more, so the last to start waits.
            wait_until(REJOINING_TIMEOUT, || {
                !all_run() || self.voters().len() == members().count()
            });
        }
        if 2 * self.voters().len() > self.with_role(Role::Ledger).count() {
            let began = Instant::now();
            wait_until(CHECKING_TIMEOUT, || {
                !self.is_alive(process)
                    || match self.return_of(process) {
                        Return::Awaited => began.elapsed() >= WELCOME_TIMEOUT,
                        Return::CheckingItsDisk => false,
                        Return::Complete => true,
                    }
            });
        }
        self.check_alive(alone)
    }

    fn return_of(&self, process: &Process) -> Return {
        match process.role {
            Role::Ledger if self.has_vote(process).is_err() => Return::Awaited,
            Role::Ledger | Role::Gateway => Return::Complete,
            Role::Node => {
                // With no gateway to ask, there is none to wait for.
                let Ok(health) = self.health(&self.url()) else { return Return::Complete };
                self.join_unclaimed(&health);
                let is_back =
                    |node: &&NodeHealth| node.member.name == process.name && !is_awaited(node);
                match health.nodes.iter().find(is_back) {
                    None => Return::Awaited,
                    Some(node) if node.usage.unchecked_bytes > 0 => Return::CheckingItsDisk,
                    Some(_) => Return::Complete,
                }
            }
        }
    }

    /// Waits for a `check` of `process` to pass, but no longer than all of `needed` live.
    fn await_that(
        &self,
        process: &Process,
        needed: &[Process],
        check: impl Fn() -> Result<()>,
    ) -> Result<()> {
        let began = Instant::now();
        while let Err(obstacle) = check() {
            self.check_alive(needed)?;
            if began.elapsed() >= START_TIMEOUT {
                return Err(self.folder.blame(process, &format!("is not ready ({obstacle})")));
            }
            pause(began);
        }
        Ok(())
    }

    pub(super) fn check_alive(&self, processes: &[Process]) -> Result<()> {
        let dead = processes.iter().find(|process| !self.is_alive(process));
        dead.map_or(Ok(()), |process| Err(self.folder.blame(process, "has died")))
    }

    fn health(&self, url: &str) -> Result<Health> {
        let for_nodes = HEALTH_TIMEOUT_PER_NODE * self.with_role(Role::Node).count() as u32;
        self.connect(url)?.health(Call::default().within(Some(HEALTH_TIMEOUT.max(for_nodes))))
    }

    fn connect(&self, url: &str) -> Result<Sky> {
        Sky::connect(url, Some(&self.token()?), self.authority().as_deref())
    }

    fn has_vote(&self, member: &Process) -> Result<()> {
        let has_vote = self.voters().contains(&member.name);
        has_vote.then_some(()).ok_or_else(|| Error::Unavailable("it has no vote".into()))
    }

    fn voters(&self) -> Vec<String> {
        let members: Vec<_> = self.with_role(Role::Ledger).map(as_member).collect();
        let secrets = LedgerSecrets::load(&self.folder.secrets());
        secrets.and_then(|secrets| voters(&members, &TlsFiles::from(secrets))).unwrap_or_default()
    }
}

fn is_awaited(node: &NodeHealth) -> bool {
    node.trouble.is_some() && node.status != Status::Left
}

/// A gateway and a member both open their second port last.
fn is_listening(process: &Process) -> Result<()> {
    let address = process.second_address.as_ref().unwrap_or(&process.address);
    let address = address.parse().map_err(Error::internal)?;
    let connected = TcpStream::connect_timeout(&address, HEALTH_TIMEOUT);
    connected.map(drop).map_err(|cause| Error::unavailable(format!("{address}: {cause}")))
}
