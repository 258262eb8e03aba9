//! The process of one member of the ledger, and the way to the members from outside.
//!
//! What a member does is in `skyweave_consensus`. Here it gets its ports, its folder and its links.

mod budget;
mod calling;
mod frames;
mod link;
mod ports;

use std::convert::Infallible;
use std::fs::{DirBuilder, File, TryLockError};
use std::net::{SocketAddr, TcpListener};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skyweave_consensus::{Folder, Settings, Tuning};
use skyweave_error::{Error, Result, invalid};
use skyweave_security::{Credentials, LedgerSecrets};
use skyweave_upgrade::EtcdFiles;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::time::sleep;
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::calling::present;
pub use self::calling::{connect, leader, statuses, voters};
use self::ports::{Port, keep_accepting};

const POLL: Duration = Duration::from_millis(50);
/// A process that has been killed may hold its folder a moment longer than its ports.
const LOCK_TRIES: usize = 100;

/// How to run one member of the ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LedgerMember {
    /// Which of `members` this is.
    pub name: String,
    /// Its folder. Nothing in it is ever deleted but the ledger's own files.
    pub dir: PathBuf,
    /// Where it listens for clients.
    pub listen: SocketAddr,
    /// Where it listens for the other members.
    pub peer_listen: SocketAddr,
    /// All the members, this one included. Every member must be given the same names.
    pub members: Vec<Member>,
    /// Its credentials. Both ports serve only callers with a certificate from the same authority.
    pub tls: TlsFiles,
    /// Whether it may help to found a new, empty ledger. Set it for the first start only.
    pub found: bool,
    /// Members that a cold start is not to wait for. Their disks then count as lost, and if more
    /// than a minority are lost or old, acknowledged writes may be too. If they are a majority, the
    /// ledger goes on from what the others have, but only once a person has confirmed that.
    pub presumed_lost: Vec<String>,
    /// If it is set, a member that alone has been absent for this long is presumed lost too. A cold
    /// start then needs no person, but is safe only if at most one other disk is old, damaged or empty.
    pub presume_lost_after: Option<Duration>,
}

/// A member, as others reach it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    /// Letters, digits, `-`, `_` and `.`.
    pub name: String,
    /// `host:port` for clients.
    pub client_address: String,
    /// `host:port` for the other members.
    pub peer_address: String,
}

/// The PEM files of one certificate, which serves as server, peer and client.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TlsFiles {
    /// The authority that signed every certificate.
    pub authority: PathBuf,
    /// The certificate.
    pub certificate: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}

impl From<LedgerSecrets> for TlsFiles {
    fn from(LedgerSecrets { authority, certificate, key }: LedgerSecrets) -> Self {
        Self { authority, certificate, key }
    }
}

impl TlsFiles {
    fn credentials(&self) -> Result<Credentials> {
        let Self { authority, certificate, key } = self.clone();
        LedgerSecrets { authority, certificate, key }.credentials()
    }
}

impl LedgerMember {
    /// Runs the member, until it finds that its folder must be left as it is.
    ///
    /// It blocks, and must not be called from async code.
    pub fn run(mut self) -> Result<Infallible> {
        ignore_hang_ups();
        self.members.sort_by(|one, other| one.name.cmp(&other.name));
        // All of a member's work is small steps under one lock, so more threads would only wake each other.
        let runtime = new_runtime()?;
        let ended = runtime.block_on(self.serve());
        // A name look-up or a disk that hangs is not worth waiting for.
        runtime.shutdown_background();
        ended
    }

    async fn serve(&self) -> Result<Infallible> {
        let (me, credentials) = (self.me()?, self.tls.credentials()?);
        let ports = [
            (self.listen_on(self.listen, me).await?, Port::Gateways),
            (self.listen_on(self.peer_listen, me).await?, Port::Members),
        ];
        let _lock = self.lock_folder().await?;
        let names = Vec::from_iter(self.members.iter().map(|member| member.name.clone()));
        let place_of = |name| names.iter().position(|listed| listed == name).unwrap_or_default();
        let settings = Settings {
            place: place_of(&self.name),
            machine: self.machine(),
            may_found: self.found,
            presumed_lost: self.presumed_lost.iter().map(place_of).collect(),
            presume_lost_after: self.presume_lost_after,
            seed: Uuid::new_v4().as_u128(),
            heritage: Some(Arc::new(EtcdFiles::new(&self.dir, &self.name))),
            tuning: Tuning::default(),
            names,
        };
        let links = link::links(self.members.iter().map(|of| &of.peer_address), &credentials)?;
        let folder = Folder::new(&self.dir).map_err(|cause| Error::writing(&self.dir, &cause))?;
        let member = skyweave_consensus::Member::new(settings, links, Arc::new(folder));

        let acceptor = credentials.mutual_server()?;
        let handshakes = new_runtime()?;
        for (listener, port) in ports {
            let listener = {
                let _entered = handshakes.enter();
                listener.set_nonblocking(true).and_then(|()| listener.try_into())
            };
            let (listener, home) = (listener.map_err(Error::internal)?, Handle::current());
            handshakes.spawn(keep_accepting(
                listener,
                port,
                acceptor.clone(),
                member.clone(),
                home,
            ));
        }
        let thread = thread::Builder::new().name("handshakes".into());
        thread
            .spawn(move || handshakes.block_on(std::future::pending::<()>()))
            .map_err(Error::internal)?;
        // As a task it takes its turn among those of the connections. A panic in it ends the process.
        let ended =
            tokio::spawn(async move { member.run().await }).await.map_err(Error::internal)?;
        Err(invalid!("{ended}"))
    }

    /// The port may be held by a process that is dying, or the address may have yet to be given to this
    /// machine. So only an answer from this very member is a reason to give up.
    async fn listen_on(&self, address: SocketAddr, me: &Member) -> Result<TcpListener> {
        let mut has_said = false;
        loop {
            let cause = match TcpListener::bind(address) {
                Ok(listener) => return Ok(listener),
                Err(cause) => cause,
            };
            let is_taken = cause.kind() == std::io::ErrorKind::AddrInUse;
            if is_taken && statuses(std::slice::from_ref(me), &self.tls).await?[0].is_some() {
                return Err(Error::unavailable(format!(
                    "this member is running already, at {}; end it before starting it again",
                    me.peer_address
                )));
            }
            if !std::mem::replace(&mut has_said, true) {
                tracing::warn!(member = self.name, "waiting to listen on {address} ({cause})");
            }
            sleep(POLL).await;
        }
    }

    /// A folder that cannot be made is no reason to end, for a cold start needs this member's answer.
    /// For the same reason nothing is synced here, where nobody would notice that the disk is stuck.
    async fn lock_folder(&self) -> Result<Option<File>> {
        // On a frozen file system, even to make a folder that exists would wait.
        if !self.dir.is_dir() {
            let _ = DirBuilder::new().recursive(true).mode(0o700).create(&self.dir);
        }
        let Ok(folder) = File::open(&self.dir) else { return Ok(None) };
        for _ in 0..LOCK_TRIES {
            if !matches!(folder.try_lock(), Err(TryLockError::WouldBlock)) {
                return Ok(Some(folder));
            }
            sleep(POLL).await;
        }
        Err(invalid!(
            "another process is using {}; give each a --dir of its own",
            self.dir.display()
        ))
    }

    /// What tells this machine from one that replaces it. Two members on one host are two machines.
    fn machine(&self) -> u64 {
        let host = ["/etc/machine-id", "/proc/sys/kernel/hostname"];
        let host = host.map(|path| std::fs::read_to_string(path).unwrap_or_default()).concat();
        let folder = std::path::absolute(&self.dir).unwrap_or_default();
        xxh3_64(format!("{host} {} {}", self.peer_listen, folder.display()).as_bytes())
    }

    fn me(&self) -> Result<&Member> {
        for (place, Member { name, .. }) in self.members.iter().enumerate() {
            let plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
            let repeated = self.members[..place].iter().any(|earlier| earlier.name == *name);
            if name.is_empty() || !name.chars().all(plain) || repeated {
                return Err(invalid!(
                    "{name:?} cannot name a ledger member; give each its own name, of letters, digits, '-', '_' and '.'"
                ));
            }
        }
        let named = |name: &String| {
            let member = self.members.iter().find(|member| member.name == *name);
            member
                .ok_or_else(|| invalid!("{name} is not among the ledger's members; list them all"))
        };
        self.presumed_lost.iter().try_for_each(|name| named(name).map(drop))?;
        named(&self.name)
    }
}

fn new_runtime() -> Result<Runtime> {
    Builder::new_current_thread().enable_all().build().map_err(Error::internal)
}

/// When a shell ends, the kernel sends SIGHUP to the jobs that it leaves paused.
#[expect(unsafe_code, reason = "the standard library has no way to ignore a signal")]
fn ignore_hang_ups() {
    // SAFETY: no handler is installed, so no code of ours runs on the signal.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };
}
