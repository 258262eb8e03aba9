//! HTTP/2 connections, and the counting of what crosses them.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::{Stream, TryStreamExt};
use metrics::Counter;
use skyweave_error::{Error, Result, invalid};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tonic::transport::server::{Connected, TcpConnectInfo, TcpIncoming};
use tonic::transport::{Channel, ClientTlsConfig, Endpoint, Server, ServerTlsConfig};

/// Large enough that a visit never waits a round trip for permission to go on.
const STREAM_WINDOW_BYTES: u32 = 8 << 20;

/// A stream that nobody reads keeps its window, so many must fit before the others starve.
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;

const FRAME_BYTES: u32 = 1 << 18;

/// These only clear away dead connections, and wait behind data. Failover does not wait for them.
const KEEP_ALIVE_EVERY: Duration = Duration::from_secs(5);
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(20);

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// Two connections to one process, each made when it is first used and again when it is lost.
#[derive(Clone)]
pub(crate) struct Link {
    pub(crate) address: String,
    pub(crate) data: Channel,
    /// Pings have a connection of their own, so that a busy peer is not taken for a dead one.
    pub(crate) pings: Channel,
}

impl Link {
    pub(crate) fn new(address: &str, tls: Option<&ClientTlsConfig>) -> Result<Self> {
        let bad = |cause: tonic::transport::Error| {
            invalid!("cannot use the address '{address}' ({cause}); write it as host:port")
        };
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
        let data = endpoint.clone().keep_alive_timeout(KEEP_ALIVE_TIMEOUT).connect_lazy();
        let pings = endpoint
            .http2_keep_alive_interval(CONNECT_TIMEOUT)
            .keep_alive_timeout(CONNECT_TIMEOUT)
            .connect_lazy();
        Ok(Self { address: address.to_owned(), data, pings })
    }
}

/// Starts to accept connections at `address`.
pub async fn listen(address: SocketAddr) -> Result<TcpListener> {
    let bound = TcpListener::bind(address).await;
    bound.map_err(|cause| {
        Error::Unavailable(format!("cannot listen at {address} ({cause}); choose another address"))
    })
}

pub(crate) fn server(tls: Option<ServerTlsConfig>) -> Result<Server> {
    let server = Server::builder()
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        // Racing and cancelling reset streams all the time, and that is no attack.
        .http2_max_pending_accept_reset_streams(Some(4096))
        .http2_keepalive_interval(Some(KEEP_ALIVE_EVERY))
        .http2_keepalive_timeout(Some(KEEP_ALIVE_TIMEOUT));
    tls.into_iter().try_fold(server, Server::tls_config).map_err(Error::internal)
}

/// Every connection has exactly one accepting end, so these counts add up to all the traffic.
pub(crate) fn counted(listener: TcpListener) -> impl Stream<Item = io::Result<Counted>> {
    let bytes = metrics::counter!("skyweave_network_bytes_total");
    TcpIncoming::from(listener)
        .with_nodelay(Some(true))
        .map_ok(move |socket| Counted { socket, bytes: bytes.clone() })
}

pub(crate) struct Counted {
    socket: TcpStream,
    bytes: Counter,
}

impl Connected for Counted {
    type ConnectInfo = TcpConnectInfo;

    fn connect_info(&self) -> TcpConnectInfo {
        self.socket.connect_info()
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
