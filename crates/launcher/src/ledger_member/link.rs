//! The way to one member: a lasting connection, which is made again whenever it is needed.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use skyweave_consensus::{Failure, Link, Reply, Request};
use skyweave_error::Result;
use skyweave_protocol::Live;
use skyweave_security::{Credentials, LEDGER_NAME, tune, until_moved};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpStream, lookup_host};
use tokio::runtime::Handle;
use tokio::sync::{SetOnce, oneshot};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::sync::CancellationToken;

use super::frames::{
    BUFFER_BYTES, GREETING, MOST_FRAME_BYTES, Outbox, PROGRESS, read_body, read_header,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// To give up sooner and begin again would only take more from a machine that is short of time.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Raft's messages come many times a second, and each would otherwise try a member that is down.
const SEND_RECONNECTS_EVERY: Duration = Duration::from_millis(100);
const PING_EVERY: Duration = Duration::from_secs(1);
/// After a cut, TCP itself would wait ever longer before it tried again.
const MOST_UNANSWERED_PINGS: u32 = 3;

pub(super) struct TlsLink {
    address: String,
    connector: Live<TlsConnector>,
    /// Its tasks run here, whichever thread calls.
    runtime: Handle,
    current: Mutex<Option<Arc<Connection>>>,
}

struct Connection {
    began: Instant,
    /// Whether it was made, or why not.
    opening: SetOnce<Result<(), String>>,
    closed: CancellationToken,
    outbox: Outbox,
    calls_made: AtomicU64,
    calls: Mutex<HashMap<u64, oneshot::Sender<Reply>>>,
    unanswered_pings: AtomicU32,
    last_progress: Mutex<Option<Instant>>,
}

/// A link to each of these addresses. It must be called in a runtime, and contacts nobody.
pub(super) fn links<'a>(
    addresses: impl Iterator<Item = &'a String>,
    credentials: &Credentials,
) -> Result<Vec<Arc<dyn Link>>> {
    let connector = credentials.mutual_client()?;
    let link = |address: &String| TlsLink {
        address: address.clone(),
        connector: connector.clone(),
        runtime: Handle::current(),
        current: Mutex::default(),
    };
    Ok(addresses.map(|address| Arc::new(link(address)) as _).collect())
}

impl TlsLink {
    /// The connection. One that has closed is replaced, unless it began less than `pause` ago.
    fn connection(&self, pause: Duration) -> Arc<Connection> {
        let mut current = self.current.lock();
        current.take_if(|old| old.closed.is_cancelled() && old.began.elapsed() >= pause);
        let begin = || {
            let connection = Arc::new(Connection {
                began: Instant::now(),
                opening: SetOnce::new(),
                closed: CancellationToken::new(),
                outbox: Outbox::default(),
                calls_made: AtomicU64::default(),
                calls: Mutex::default(),
                unanswered_pings: AtomicU32::default(),
                last_progress: Mutex::default(),
            });
            self.runtime.spawn(connection.clone().run(self.address.clone(), self.connector.get()));
            connection
        };
        current.get_or_insert_with(begin).clone()
    }
}

impl Drop for TlsLink {
    fn drop(&mut self) {
        self.current.lock().iter().for_each(|connection| connection.closed.cancel());
    }
}

#[async_trait]
impl Link for TlsLink {
    fn name(&self) -> &str {
        &self.address
    }

    async fn call(&self, request: &Request) -> Reply {
        let connection = &*self.connection(Duration::ZERO);
        connection.opening.wait().await.clone().map_err(Failure::Refused)?;
        if connection.closed.is_cancelled() || connection.outbox.is_full() {
            return Err(Failure::Refused("its connection takes no more".into()));
        }
        let call = Call { connection, number: 1 + connection.calls_made.fetch_add(1, Relaxed) };
        let (reply, replied) = oneshot::channel();
        connection.calls.lock().insert(call.number, reply);
        let pushed = connection.outbox.push(call.number, request, None);
        pushed.map_err(|cause| Failure::Refused(cause.to_string()))?;
        tokio::select! {
            biased;
            Ok(reply) = replied => reply,
            () = connection.closed.cancelled() => Err(Failure::Lost("its connection broke".into())),
        }
    }

    fn send(&self, request: Request) {
        let connection = self.connection(SEND_RECONNECTS_EVERY);
        let is_open = connection.opening.initialized() && !connection.closed.is_cancelled();
        if is_open && !connection.outbox.is_full() {
            let _ = connection.outbox.push(0, &request, None);
        }
    }

    fn reconnect(&self) {
        if let Some(open) = self.current.lock().as_ref().filter(|it| it.opening.initialized()) {
            open.closed.cancel();
        }
    }

    fn last_progress(&self) -> Option<Instant> {
        *self.current.lock().as_ref()?.last_progress.lock()
    }
}

/// A call that is forgotten when its caller gives up.
struct Call<'a> {
    connection: &'a Connection,
    number: u64,
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.connection.calls.lock().remove(&self.number);
    }
}

impl Connection {
    async fn run(self: Arc<Self>, address: String, connector: Arc<TlsConnector>) {
        let serve = async {
            let (stream, peer) = open(&address, &connector).await?;
            let _ = self.opening.set(Ok(()));
            let (from, to) = tokio::io::split(stream);
            tokio::select! {
                biased;
                ended = self.keep_receiving(from) => ended,
                ended = self.outbox.keep_sending(to) => ended,
                ended = self.keep_pinging() => ended,
                () = until_moved(&address, peer) => Ok(()),
            }
        };
        let ended = self.closed.run_until_cancelled(serve).await.and_then(io::Result::err);
        self.closed.cancel();
        let _ = self.opening.set(Err(ended.map_or("it was closed".into(), |of| of.to_string())));
    }

    async fn keep_receiving(&self, from: impl AsyncRead + Unpin) -> io::Result<()> {
        let mut from = BufReader::with_capacity(BUFFER_BYTES, from);
        let on_progress = || {
            self.unanswered_pings.store(0, Relaxed);
            *self.last_progress.lock() = Some(Instant::now());
        };
        loop {
            let (bytes, number) = read_header(&mut from, MOST_FRAME_BYTES).await?;
            self.unanswered_pings.store(0, Relaxed);
            if bytes == 0 {
                if number == PROGRESS {
                    on_progress();
                }
                continue;
            }
            let reply = read_body(&mut from, bytes, on_progress).await?;
            if let Some(caller) = self.calls.lock().remove(&number) {
                let _ = caller.send(reply);
            }
        }
    }

    /// Pings are counted and not timed, so that a pause of this process blames nobody.
    async fn keep_pinging(&self) -> io::Result<()> {
        while self.unanswered_pings.fetch_add(1, Relaxed) <= MOST_UNANSWERED_PINGS {
            self.outbox.ping()?;
            sleep(PING_EVERY).await;
        }
        Err(io::ErrorKind::TimedOut.into())
    }
}

/// A fixed name is verified and not the address, so that a member can move without a new certificate.
async fn open(
    address: &str,
    connector: &TlsConnector,
) -> io::Result<(TlsStream<TcpStream>, SocketAddr)> {
    let mut connected = Err(io::Error::other("its name has no address"));
    for candidate in lookup_host(address).await? {
        connected = async { timeout(CONNECT_TIMEOUT, TcpStream::connect(candidate)).await? }.await;
        if connected.is_ok() {
            break;
        }
    }
    let socket = connected?;
    let peer = tune(&socket).and_then(|()| socket.peer_addr())?;
    let greet = async {
        let name = LEDGER_NAME.try_into().map_err(io::Error::other)?;
        let (mut stream, mut greeting) = (connector.connect(name, socket).await?, [0; 8]);
        stream.write_all(&GREETING).await?;
        stream.flush().await?;
        stream.read_exact(&mut greeting).await?;
        match greeting {
            GREETING => Ok((stream, peer)),
            _ => Err(io::Error::other("it runs another build of Skyweave")),
        }
    };
    timeout(HANDSHAKE_TIMEOUT, greet).await?
}
