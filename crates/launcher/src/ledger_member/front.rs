//! The front: a small process that holds a member's two ports, and lets only verified callers reach etcd.
//!
//! etcd cannot be left to check certificates itself. The Go library that it was built with crashes on
//! a chain that anybody can make (CVE-2024-24783), and it waits for a handshake for ever. So etcd listens
//! on Unix sockets that only the front can reach, and the front passes bytes to and fro.
//!
//! The same chain would crash an etcd that was shown it by a member that it had called. So the front is
//! also etcd's proxy for those calls: it answers etcd with the members' own certificate, and checks the
//! far end's itself. For members on loopback that takes a detour, which `alias.rs` explains.
//!
//! Two fronts also make sure that each is the process at its member's address (`introduction.rs`).
//!
//! The front is the member's child, so that the member's own process can be etcd itself. The two hold
//! the ends of a **lifeline** as their standard input, and when either ends, so does the other. A member
//! therefore runs only while its ports are held, which is how a second start finds out about the first.

use std::collections::HashMap;
use std::fs::{self, Permissions};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream as Lifeline;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};
use skyweave_security::{Gate, LEDGER_NAME, Place, tune};
use tokio::io::{
    AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy_bidirectional_with_sizes,
};
use tokio::net::{TcpListener, TcpStream, UnixStream};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::server::Acceptor;
use tokio_rustls::{LazyConfigAcceptor, client, server};

use super::alias::adopt_aliases;
use super::introduction::{CONNECT_TIMEOUT, Introductions, Tie, new_password};
use super::proxy::{CONNECTED, is_put_through, wanted_name};
use super::starts::{Report, Starts};
use super::tls::Credentials;
use super::{LedgerMember, Member, hang_up};

/// etcd makes its sockets in its working folder, and wants their names to look like addresses.
pub(super) const CLIENT_SOCKET: &str = "clients:0";
pub(super) const PEER_SOCKET: &str = "peers:0";

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(5);
const BUFFER_BYTES: usize = 64 << 10;
const HTTP_2: &[u8] = b"h2";

/// Callers are dealt into queues by their address, and so many from each queue are greeted at once.
const QUEUES: usize = 16;
const GREETED_AT_ONCE: usize = 8;

/// What the member tells its front.
#[derive(Serialize, Deserialize)]
struct Orders {
    /// Here `found` says whether the member is founding a ledger now, and not only whether it may.
    member: LedgerMember,
    sockets: PathBuf,
    /// The others may know the member by this already.
    #[serde(default = "new_password")]
    password: String,
    /// The number of this start, and those that the member has heard of.
    #[serde(default)]
    report: Report,
}

/// Starts the `front`, waits until it has the ports, and ties `etcd` to it.
pub(super) fn start(
    member: &LedgerMember,
    password: String,
    report: Report,
    mut front: Command,
    etcd: &mut Command,
) -> Result<()> {
    let failure = |cause: io::Error| {
        Error::Unavailable(format!("cannot open the member's ports ({cause}); try again"))
    };
    let mut private = tempfile::Builder::new();
    private.prefix("skyweave-ledger-").permissions(Permissions::from_mode(0o700));
    let sockets = private.tempdir().map_err(failure)?;
    let orders =
        Orders { member: member.clone(), sockets: sockets.path().into(), password, report };
    let (mut ours, theirs) = Lifeline::pair().map_err(failure)?;
    front.arg(serde_json::to_string(&orders).map_err(Error::internal)?);
    let spawned = front.stdin(OwnedFd::from(theirs)).stdout(Stdio::piped()).spawn();
    // The command has a copy of the other end, which would hide the front's death.
    drop(front);
    let mut has_ports =
        spawned.map_err(failure)?.stdout.ok_or_else(|| Error::internal("no pipe"))?;
    has_ports.read_exact(&mut [0]).map_err(failure)?;
    hang_up::die_when_closed(&ours).map_err(failure)?;
    // It may have been closed just before that.
    ours.set_nonblocking(true).map_err(failure)?;
    if ours.read(&mut [0]).is_ok() {
        return Err(failure(io::ErrorKind::UnexpectedEof.into()));
    }
    etcd.env("HTTPS_PROXY", format!("http://{}", member.peer_listen));
    etcd.env_remove("NO_PROXY").env_remove("no_proxy");
    etcd.stdin(OwnedFd::from(ours)).current_dir(sockets.keep());
    Ok(())
}

/// Is the front of the member that started this process with these `orders`, until that ends.
pub fn front(orders: &str) -> Result<()> {
    hang_up::ignore_requests_to_end();
    let Orders { member, sockets, password, report } = serde_json::from_str(orders)
        .map_err(|cause| invalid!("only a member of the ledger can start its front ({cause})"))?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.map_err(Error::internal)?;
    let served = runtime.block_on(serve(&member, &sockets, &password, report));
    // A disk that hangs must not keep the ports held.
    runtime.shutdown_background();
    let _ = fs::remove_dir_all(&sockets);
    served
}

async fn serve(
    member: &LedgerMember,
    sockets: &Path,
    password: &str,
    report: Report,
) -> Result<()> {
    let credentials = Credentials::read(&member.tls)?;
    let starts = Arc::new(Starts::running(member, report));
    let introductions =
        Arc::new(Introductions::new(member, password, &credentials, starts.clone())?);
    let mut found = Vec::new();
    for (address, name) in [(member.listen, CLIENT_SOCKET), (member.peer_listen, PEER_SOCKET)] {
        let listener = TcpListener::bind(address).await.map_err(|cause| {
            Error::Unavailable(format!("cannot listen at {address} ({cause}); try again"))
        })?;
        let port = Arc::new(Port::new(member, name, credentials.clone(), introductions.clone()));
        tokio::spawn(port.clone().serve(listener));
        found.push((port, sockets.join(name)));
    }
    let sockets = sockets.to_owned();
    let aliases = adopt_aliases(member.clone(), credentials.for_etcd);
    tokio::spawn(async move {
        for (port, path) in found {
            let socket = Socket::wait_for(&path).await;
            port.etcd.get_or_init(|| socket);
        }
        #[cfg(target_os = "linux")]
        {
            use rustix::process::{Signal, set_parent_process_death_signal};

            // With nothing left to tidy up, the front can die with its member, even while paused.
            let _ = set_parent_process_death_signal(Some(Signal::KILL));
            let _ = fs::remove_dir_all(sockets);
        }
        aliases.await
    });
    let held = async {
        let lifeline = Lifeline::from(io::stdin().as_fd().try_clone_to_owned()?);
        lifeline.set_nonblocking(true)?;
        let mut lifeline = UnixStream::from_std(lifeline)?;
        // The member is told this way, for even a byte on the lifeline that it had read could kill it.
        io::stdout().write_all(b"\n")?;
        lifeline.read(&mut [0]).await
    };
    tokio::select! {
        ended = held => ended.map(drop).map_err(Error::internal),
        () = starts.store_until_replaced() => Err(Error::Unavailable(format!(
            "another process has started as {}, so this one stops; if this machine has been \
             replaced, leave it stopped, and otherwise start it again",
            member.name
        ))),
    }
}

/// Whether a front answers at a member's peer `address`. Only a front puts a call through.
pub(super) async fn has_front(address: &str) -> io::Result<bool> {
    is_put_through(TcpStream::connect(address).await?, address).await
}

/// One of etcd's sockets. On Linux it is held open, so that its name can be deleted: then nobody
/// else can find it, and nothing is left behind when the member is killed.
struct Socket {
    path: PathBuf,
    _held: Option<OwnedFd>,
}

impl Socket {
    async fn wait_for(path: &Path) -> Self {
        loop {
            match Self::open(path) {
                Ok(socket) => return socket,
                Err(_) => sleep(LOOK_EVERY).await,
            }
        }
    }

    #[cfg(target_os = "linux")]
    fn open(path: &Path) -> io::Result<Self> {
        use rustix::fs::{Mode, OFlags, open};
        use std::os::fd::AsRawFd;

        let held = open(path, OFlags::PATH, Mode::empty())?;
        Ok(Self { path: format!("/proc/self/fd/{}", held.as_raw_fd()).into(), _held: Some(held) })
    }

    #[cfg(not(target_os = "linux"))]
    fn open(path: &Path) -> io::Result<Self> {
        path.metadata().map(|_| Self { path: path.into(), _held: None })
    }
}

struct Port {
    credentials: Credentials,
    /// The only members that the front calls, by the addresses that etcd may have for them.
    peers: HashMap<String, Member>,
    introductions: Arc<Introductions>,
    /// Whether this is the port on which members vote.
    is_for_peers: bool,
    /// Empty until etcd listens.
    etcd: OnceLock<Socket>,
    queues: [Semaphore; QUEUES],
    dealer: RandomState,
}

impl Port {
    fn new(
        member: &LedgerMember,
        socket: &str,
        credentials: Credentials,
        introductions: Arc<Introductions>,
    ) -> Self {
        let mut peers = HashMap::new();
        for other in &member.members {
            for address in other.peer_addresses(&member.members) {
                peers.insert(address, other.clone());
            }
        }
        Self {
            credentials,
            peers,
            introductions,
            is_for_peers: socket == PEER_SOCKET,
            etcd: OnceLock::new(),
            queues: [(); QUEUES].map(|()| Semaphore::new(GREETED_AT_ONCE)),
            dealer: RandomState::new(),
        }
    }

    /// Waits for the caller's first words, and then for its turn to be answered.
    ///
    /// Answering takes a signature or two. A thousand at once would hold up the members' heartbeats.
    /// A turn must be given up before anything more is awaited from the caller.
    async fn hear(
        &self,
        caller: TcpStream,
    ) -> io::Result<(server::StartHandshake<TcpStream>, SemaphorePermit<'_>)> {
        let queue = &self.queues[self.dealer.hash_one(caller.peer_addr()?.ip()) as usize % QUEUES];
        let greeting = LazyConfigAcceptor::new(Acceptor::default(), caller).await?;
        let turn = queue.acquire().await.map_err(io::Error::other)?;
        yield_now().await;
        Ok((greeting, turn))
    }

    async fn serve(self: Arc<Self>, listener: TcpListener) {
        let gate = Gate::new(0);
        loop {
            let (caller, place) = gate.accept(&listener).await;
            tokio::spawn(self.clone().relay(caller, place));
        }
    }

    async fn relay(self: Arc<Self>, mut caller: TcpStream, place: Place) -> Option<()> {
        match as_stranger(&place, wanted_name(&mut caller, self.introductions.password())).await? {
            Some(address) => self.join(&place, self.call_out(caller, &address)).await,
            None => self.join(&place, self.take_call(caller)).await,
        }
    }

    /// Passes bytes between two ends, once both have been `verified`, and until either is replaced.
    async fn join<Link: AsyncRead + AsyncWrite + Unpin>(
        &self,
        place: &Place,
        verified: impl Future<Output = io::Result<Call<Link>>>,
    ) -> Option<()> {
        let Call { mut caller, mut called, tie } = as_stranger(place, verified).await?;
        place.admit_member();
        let relay =
            copy_bidirectional_with_sizes(&mut caller, &mut called, BUFFER_BYTES, BUFFER_BYTES);
        let relayed = match tie {
            Some(tie) => self.introductions.while_tied(tie, relay).await?,
            None => relay.await,
        };
        relayed.ok().map(drop)
    }

    /// Calls the member that `etcd` asks for. Nothing is sent for a caller who has no certificate.
    async fn call_out(&self, mut etcd: TcpStream, address: &str) -> io::Result<Call<TcpStream>> {
        let Member { name, peer_address, .. } =
            self.peers.get(address).ok_or(io::ErrorKind::InvalidData)?;
        let connecting = async {
            // This comes first, for etcd calls a dead member many times a second, and a handshake is costly.
            let link = timeout(CONNECT_TIMEOUT, TcpStream::connect(peer_address)).await??;
            self.introductions.check_own_address().await?;
            tune(&link)?;
            etcd.write_all(CONNECTED).await?;
            let (greeting, _) = self.hear(etcd).await?;
            let etcd = greeting.into_stream(self.credentials.acceptor.config().clone()).await?;
            Ok((self.credentials.greet(peer_address, link).await?, etcd))
        };
        let (called, caller, tie) = self.introductions.call(name, connecting).await?;
        Ok(Call { caller, called, tie: Some(tie) })
    }

    async fn take_call(&self, caller: TcpStream) -> io::Result<Call<UnixStream>> {
        let (mut caller, called) = self.shake_hands(caller).await?;
        let tie =
            if self.is_for_peers { self.introductions.admit(&mut caller).await? } else { None };
        Ok(Call { caller, called, tie })
    }

    /// The front shakes hands with etcd first, in its own name. So a caller never gets a connection
    /// to a member that is paused or not ready, and knows for sure that it has sent nothing.
    async fn shake_hands(
        &self,
        caller: TcpStream,
    ) -> io::Result<(server::TlsStream<TcpStream>, client::TlsStream<UnixStream>)> {
        let socket = self.etcd.get().ok_or(io::ErrorKind::NotConnected)?;
        let (greeting, turn) = self.hear(caller).await?;
        let offered = greeting.client_hello().alpn().into_iter().flatten();
        let offered = Vec::from_iter(offered.filter(|name| *name == HTTP_2).take(1).map(Vec::from));
        let Credentials { acceptor, connector, .. } = &self.credentials;
        let name = LEDGER_NAME.try_into().map_err(io::Error::other)?;
        let link = UnixStream::connect(&socket.path).await?;
        let etcd = connector.with_alpn(offered).connect(name, link).await?;
        drop(turn);
        let mut config = ServerConfig::clone(acceptor.config());
        config.alpn_protocols.extend(etcd.get_ref().1.alpn_protocol().map(Vec::from));
        Ok((greeting.into_stream(config.into()).await?, etcd))
    }
}

async fn as_stranger<T>(place: &Place, step: impl Future<Output = io::Result<T>>) -> Option<T> {
    place.unless_evicted(timeout(HANDSHAKE_TIMEOUT, step)).await?.ok()?.ok()
}

/// The two ends of a call. One of them is this member's etcd.
struct Call<Link> {
    caller: server::TlsStream<TcpStream>,
    called: client::TlsStream<Link>,
    /// Which process is at the other, if it is a member's.
    tie: Option<Tie>,
}
