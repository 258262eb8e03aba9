//! A whole cluster on this machine: real processes, sockets and folders, with nothing watching them.
//!
//! Each process is this same program, run as `node`, `gateway` or `ledger`. Between commands the
//! cluster's only memory is its folder, which `folder.rs` describes.

mod copies;
mod cores;
mod folder;
mod life;
mod ports;
mod readiness;
mod shape;
mod spawn;
mod trial;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};
use skyweave_security::{GatewaySecrets, Right, create_secrets};

pub use self::cores::on_first_cores;
use self::folder::Folder;
use self::ports::Ports;
use self::readiness::wait_until;
pub use self::shape::{Process, Role, Shape};

/// A process that was killed a moment ago is not taken for a live one if it ends within this.
const DYING: Duration = Duration::from_secs(3);
const STOP_TIMEOUT: Duration = Duration::from_secs(60);

/// A new gateway shakes hands with every node. More such pairs than this for each core would
/// outlast their time limits and begin again, so the gateways of a large cluster start in waves.
const PAIRS_PER_CORE: usize = 400;

/// Tests that fork or probe ports take turns, since a new child briefly holds its parent's sockets.
#[cfg(test)]
pub(crate) static TURN: std::sync::Mutex<()> = std::sync::Mutex::new(());

/// The cluster in one folder, running or not.
pub struct LocalCluster {
    folder: Folder,
    record: Record,
}

#[derive(Serialize, Deserialize)]
struct Record {
    shape: Shape,
    processes: Vec<Process>,
    /// Whether it has ever been ready. From then on, no ledger may be founded in place of its own.
    is_founded: bool,
}

impl LocalCluster {
    /// Starts whatever is not running of the cluster in `dir`, and waits until all of it is ready.
    ///
    /// `reshape` alters the default shape for a new cluster, and must leave an old one's as it is.
    pub fn up(dir: &Path, reshape: impl FnOnce(Shape) -> Shape) -> Result<Self> {
        let folder = Folder::at(dir)?;
        let _lock = folder.lock()?;
        // It holds the claim to a new cluster's ports until the processes have them.
        let mut ports = Ports::new();
        let mut record = folder::read::<Record>(&folder.record())?;
        // The processes outlive an `up` that is killed, and may have taken batches since.
        if let Some(record) = record.as_mut().filter(|record| !record.is_founded) {
            record.is_founded = folder.has_packs(&record.processes)?;
        }
        let mut cluster = match record {
            Some(record) if record.is_founded => {
                if reshape(record.shape.clone()) != record.shape {
                    return Err(invalid!(
                        "the cluster in {} was made with other options; leave them out to start \
                         it as it is, or choose another --dir",
                        dir.display()
                    ));
                }
                Self { folder, record }
            }
            Some(record) => {
                Self { folder, record }.discard()?;
                Self::create(Folder::at(dir)?, reshape(Shape::default()), &mut ports)?
            }
            None => Self::create(folder, reshape(Shape::default()), &mut ports)?,
        };
        let processes = cluster.processes().iter();
        let dead: Vec<_> =
            processes.filter(|process| !cluster.is_alive(process)).cloned().collect();
        let _right = cluster.reserve_addresses(&dead)?;
        cluster.launch(&dead).inspect_err(|_| drop(cluster.stop(&dead)))?;
        Ok(cluster)
    }

    /// The cluster that [`Self::up`] made in `dir`.
    pub fn open(dir: &Path) -> Result<Self> {
        let folder = Folder::at(dir)?;
        match folder::read::<Record>(&folder.record())? {
            Some(record) if record.is_founded => {
                let cluster = Self { folder, record };
                cluster.check_no_copy_runs().map(|()| cluster)
            }
            _ => Err(Error::NotFound(format!(
                "there is no cluster in {}; check the path, or run `skyweave cluster up`",
                dir.display()
            ))),
        }
    }

    /// Ends every process of the cluster in `dir`, if there is one, and keeps its data.
    pub fn down(dir: &Path) -> Result<()> {
        let folder = Folder::at(dir)?;
        let _lock = folder.record().exists().then(|| folder.lock()).transpose()?;
        let Some(record) = folder::read(&folder.record())? else { return Ok(()) };
        let cluster = Self { folder, record };
        cluster.stop(cluster.processes())
    }

    /// Starts the dead process called `name` again, on whatever its folder now holds.
    pub fn start(&self, name: &str) -> Result<()> {
        let process = self.processes().iter().find(|process| process.name == name);
        let process = process.ok_or_else(|| {
            Error::NotFound(format!("no process is called '{name}'; see `skyweave cluster status`"))
        })?;
        wait_until(DYING, || !self.is_alive(process));
        let lock = self.folder.lock()?;
        if self.is_alive(process) {
            return Err(invalid!("{name} is running already; end it before starting it again"));
        }
        self.spawn(process)?;
        drop(lock);
        self.await_one(process)
    }

    /// Ends the processes of `rack`, and starts them again as this program.
    pub fn restart(&self, rack: &str) -> Result<()> {
        let processes =
            Vec::from_iter(self.processes().iter().filter(|of| of.rack == rack).cloned());
        if processes.is_empty() {
            return Err(Error::NotFound(format!(
                "no rack is called '{rack}'; see `skyweave cluster status`"
            )));
        }
        let lock = self.folder.lock()?;
        self.stop(&processes)?;
        processes.iter().try_for_each(|process| self.spawn(process))?;
        drop(lock);
        processes.iter().try_for_each(|process| self.await_one(process))
    }

    /// Starts one more node, in `rack` or else the rack with fewest, and gives its name.
    pub fn add(dir: &Path, rack: Option<String>) -> Result<String> {
        let (mut cluster, mut ports) = (Self::open(dir)?, Ports::new());
        let lock = cluster.folder.lock()?;
        // Another command may have added a node meanwhile.
        cluster.record = folder::read(&cluster.folder.record())?.unwrap_or(cluster.record);
        let racks: Vec<_> = cluster.with_role(Role::Node).map(|node| node.rack.clone()).collect();
        let mut sizes = BTreeMap::<_, usize>::new();
        racks.iter().for_each(|rack| *sizes.entry(rack).or_default() += 1);
        let emptiest = racks.iter().min_by_key(|rack| sizes[rack]);
        let node = Process {
            name: format!("{}-{}", Role::Node.name(), racks.len()),
            role: Role::Node,
            rack: rack.or(emptiest.cloned()).unwrap_or_default(),
            address: ports.next_address()?,
            second_address: None,
        };
        cluster.record.processes.push(node.clone());
        folder::write(&cluster.folder.record(), &cluster.record, true)?;
        cluster.spawn(&node)?;
        drop(lock);
        cluster.join(&node)
    }

    /// What it was made with.
    pub fn shape(&self) -> &Shape {
        &self.record.shape
    }

    /// Every process, the ledger's too.
    pub fn processes(&self) -> &[Process] {
        &self.record.processes
    }

    /// The id that `process` has, or last had.
    pub fn pid(&self, process: &Process) -> Option<u32> {
        self.folder.life(process).map(|life| life.pid)
    }

    /// Whether `process` is running or paused.
    pub fn is_alive(&self, process: &Process) -> bool {
        self.folder.is_alive(process)
    }

    /// The folder that is `process`'s alone.
    pub fn dir(&self, process: &Process) -> PathBuf {
        self.folder.data(process)
    }

    /// The url of all the gateways.
    pub fn url(&self) -> String {
        self.url_of(&self.addresses(Role::Gateway))
    }

    /// The root of `process`'s pages, if it is a gateway.
    pub fn http(&self, process: &Process) -> Option<String> {
        let address = process.second_address.as_ref().filter(|_| process.role == Role::Gateway)?;
        Some(format!("{}://{address}", if self.shape().tls { "https" } else { "http" }))
    }

    /// The folder of its secrets.
    pub fn secrets(&self) -> PathBuf {
        self.folder.secrets()
    }

    /// An admin's token.
    pub fn token(&self) -> Result<String> {
        GatewaySecrets::load(&self.folder.secrets())?.tokens().issue("admin", &[Right::Admin])
    }

    /// The certificate by which clients recognise the gateways, if those use TLS.
    pub fn authority(&self) -> Option<PathBuf> {
        self.shape().tls.then(|| self.folder.secrets().join("authority.pem"))
    }

    fn create(folder: Folder, shape: Shape, ports: &mut Ports) -> Result<Self> {
        shape.check()?;
        let processes = shape.processes(|| ports.next_address())?;
        // Only folders that were made here may ever be discarded.
        if let Some(taken) = processes.iter().map(|it| folder.data(it)).find(|dir| dir.exists()) {
            return Err(invalid!("{} is in the way; choose an empty --dir", taken.display()));
        }
        let record = Record { shape, processes, is_founded: false };
        if !folder.secrets().exists() {
            create_secrets(&folder.secrets(), &[])?;
        }
        folder::write(&folder.record(), &record, true)?;
        Ok(Self { folder, record })
    }

    /// Clears away a cluster that was never ready, and has no rows.
    fn discard(self) -> Result<()> {
        self.stop(self.processes())?;
        let dirs = self.processes().iter().map(|process| self.dir(process));
        dirs.filter(|dir| dir.exists()).try_for_each(|dir| {
            fs::remove_dir_all(&dir).map_err(|cause| Error::writing(&dir, &cause))
        })
    }

    fn launch(&mut self, processes: &[Process]) -> Result<()> {
        let is_gateway = |process: &Process| process.role == Role::Gateway;
        let start = |some: &[Process]| {
            some.iter().filter(|it| processes.contains(it)).try_for_each(|it| self.spawn(it))
        };
        let (gateways, mut started): (Vec<_>, Vec<_>) =
            self.processes().iter().cloned().partition(is_gateway);
        // The ledger's members wait for one another, so all are started before any is waited for.
        start(&started)?;
        self.await_servers(&started)?;
        let pairs = PAIRS_PER_CORE * thread::available_parallelism().map_or(1, usize::from);
        for wave in gateways.chunks((pairs / started.len().max(1)).max(1)) {
            start(wave)?;
            started.extend_from_slice(wave);
            thread::scope(|scope| {
                let (cluster, started) = (&*self, &started);
                let wait = |gateway| scope.spawn(move || cluster.await_gateway(gateway, started));
                Vec::from_iter(wave.iter().map(wait)).into_iter().try_for_each(|waiting| {
                    waiting.join().map_err(|_| Error::internal("a wait has panicked"))?
                })
            })?;
        }
        self.check_alive(&started)?;
        self.record.is_founded = true;
        folder::write(&self.folder.record(), &self.record, true)
    }

    fn stop(&self, processes: &[Process]) -> Result<()> {
        let lives: Vec<_> = processes.iter().filter_map(|it| self.folder.life_to_end(it)).collect();
        lives.iter().for_each(life::Life::kill);
        match lives.iter().find(|life| !wait_until(STOP_TIMEOUT, || !life.is_alive())) {
            Some(life) => Err(Error::unavailable(format!(
                "process {} will not end; check that it is yours, and that its disk answers",
                life.pid
            ))),
            None => Ok(()),
        }
    }

    fn with_role(&self, role: Role) -> impl Iterator<Item = &Process> {
        self.processes().iter().filter(move |process| process.role == role)
    }

    fn addresses(&self, role: Role) -> String {
        self.with_role(role).map(|process| &*process.address).collect::<Vec<_>>().join(",")
    }

    fn url_of(&self, addresses: &str) -> String {
        format!("{}://{addresses}", if self.shape().tls { "grpc+tls" } else { "grpc" })
    }
}
