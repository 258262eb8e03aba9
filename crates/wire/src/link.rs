//! HTTP/2 connections, and the counting of what crosses them.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::TryFutureExt;
use hyper_util::rt::TokioIo;
use metrics::Counter;
use skyweave_error::{Error, Result, invalid};
use skyweave_protocol::Priority;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tonic::transport::{Channel, ClientTlsConfig, Endpoint};
use tower::service_fn;

use crate::door;

/// Large enough that a visit never waits a round trip for permission to go on.
pub(crate) const STREAM_WINDOW_BYTES: u32 = 8 << 20;

/// A stream that nobody reads keeps its window, so many must fit before the others starve.
pub(crate) const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;

pub(crate) const FRAME_BYTES: u32 = 1 << 18;

/// Racing and cancelling reset calls before they are served all the time, and that is no attack.
pub(crate) const MOST_EARLY_RESETS: usize = 4096;

/// These only clear away dead connections, and wait behind data. Failover does not wait for them.
pub(crate) const KEEP_ALIVE_EVERY: Duration = Duration::from_secs(5);
pub(crate) const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(20);

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// Three connections to one process, each made when it is first used and again when it is lost.
#[derive(Clone)]
pub(crate) struct Link {
    pub(crate) address: String,
    high: Channel,
    low: Channel,
    /// Pings have a connection of their own, so that a busy peer is not taken for a dead one.
    pub(crate) pings: Channel,
    open: Arc<AtomicUsize>,
}

impl Link {
    pub(crate) fn new(address: &str, tls: Option<&ClientTlsConfig>) -> Result<Self> {
        let bad = |cause: tonic::transport::Error| {
            invalid!("cannot use the address '{address}' ({cause}); write it as host:port")
        };
        if tls.is_none() {
            check_is_local(address)?;
        }
        let scheme = if tls.is_some() { "https" } else { "http" };
        let mut endpoint = Endpoint::from_shared(format!("{scheme}://{address}"))
            .map_err(bad)?
            .connect_timeout(CONNECT_TIMEOUT)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(FRAME_BYTES)
            .http2_keep_alive_interval(KEEP_ALIVE_EVERY);
        if let Some(tls) = tls {
            endpoint = endpoint.tls_config(tls.clone()).map_err(bad)?;
        }
        let open = Arc::new(AtomicUsize::new(0));
        let connect = |endpoint: &Endpoint, priority: Priority| {
            // A channel's tasks stay on the runtime in which it is made.
            let (runtime, address) = (priority.runtime(), address.to_owned());
            let _entered = runtime.enter();
            let open = open.clone();
            let connector = service_fn(move |_| {
                let open = open.clone();
                let count = move |socket| TokioIo::new(Counted::among(socket, open));
                door::connect(address.clone(), priority).map_ok(count)
            });
            endpoint.connect_with_connector_lazy(connector)
        };
        let data = endpoint.clone().keep_alive_timeout(KEEP_ALIVE_TIMEOUT);
        let pings =
            endpoint.http2_keep_alive_interval(CONNECT_TIMEOUT).keep_alive_timeout(CONNECT_TIMEOUT);
        Ok(Self {
            address: address.to_owned(),
            high: connect(&data, Priority::High),
            low: connect(&data, Priority::Low),
            pings: connect(&pings, Priority::High),
            open,
        })
    }

    /// Whether all three connections stand.
    pub(crate) fn is_open(&self) -> bool {
        self.open.load(Relaxed) >= 3
    }

    pub(crate) fn data(&self, priority: Priority) -> &Channel {
        match priority {
            Priority::High => &self.high,
            Priority::Low => &self.low,
        }
    }
}

/// No gateway listens elsewhere without TLS, and the very first call would give its token away.
fn check_is_local(address: &str) -> Result<()> {
    let is_local = |found: SocketAddr| {
        let host = found.ip().to_canonical();
        host.is_loopback() || host.is_unspecified()
    };
    if address.to_socket_addrs().is_ok_and(|mut found| found.all(is_local)) {
        return Ok(());
    }
    Err(invalid!(
        "{address} is not this machine's loopback, and grpc:// would send your token there in the \
         clear; write the url with grpc+tls://"
    ))
}

/// Starts to accept connections at `address`.
pub async fn listen(address: SocketAddr) -> Result<TcpListener> {
    let bound = TcpListener::bind(address).await;
    bound.map_err(|cause| {
        Error::Unavailable(format!("cannot listen at {address} ({cause}); choose another address"))
    })
}

/// A socket whose bytes are counted where it was accepted, so that the counts add up to all the
/// traffic. Where it was opened, it is itself counted for as long as it stands.
pub(crate) struct Counted {
    socket: TcpStream,
    bytes: Counter,
    open: Option<Arc<AtomicUsize>>,
}

impl Counted {
    pub(crate) fn new(socket: TcpStream) -> Self {
        Self { socket, bytes: metrics::counter!("skyweave_network_bytes_total"), open: None }
    }

    fn among(socket: TcpStream, open: Arc<AtomicUsize>) -> Self {
        open.fetch_add(1, Relaxed);
        Self { socket, bytes: Counter::noop(), open: Some(open) }
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        if let Some(open) = &self.open {
            open.fetch_sub(1, Relaxed);
        }
    }
}

impl AsyncRead for Counted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = into.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, into))?;
        self.bytes.increment((into.filled().len() - before) as u64);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Counted {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.socket).poll_write_vectored(context, parts))?;
        self.bytes.increment(written as u64);
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
