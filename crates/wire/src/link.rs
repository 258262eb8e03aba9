//! A caller's connections to one other process.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use hyper_util::rt::TokioIo;
use skyweave_error::{Error, Result, invalid};
use skyweave_protocol::{Live, Priority};
use skyweave_security::NODE_NAME;
use tokio::net::TcpListener;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;
use tonic::transport::{Channel, ClientTlsConfig, Endpoint};
use tower::service_fn;

use crate::dialling::{CONNECT_TIMEOUT, Dialler, HANDSHAKE_TIMEOUT, Handshakes};
use crate::door;
use crate::frames::{Dial, Duplex, KeepAlive, Line};
use crate::hesitant::Hesitant;
use crate::socket::{Counted, Sockets};

/// Large enough that a visit never waits a round trip for permission to go on.
pub(crate) const STREAM_WINDOW_BYTES: u32 = 8 << 20;

/// A stream that nobody reads keeps its window, so many must fit before the others starve.
pub(crate) const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;

const FRAME_BYTES: u32 = 1 << 18;

/// Racing and cancelling reset calls before they are served all the time, and that is no attack.
pub(crate) const MOST_EARLY_RESETS: usize = 4096;

/// These only clear away dead connections, and wait behind data. Failover does not wait for them.
pub(crate) const KEEP_ALIVE_EVERY: Duration = Duration::from_secs(5);
pub(crate) const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(20);

/// Three connections to one process, each made when it is first used and again when it is lost.
#[derive(Clone)]
pub(crate) struct Link<Connection = Channel> {
    pub(crate) address: String,
    high: Connection,
    low: Connection,
    /// Pings have a connection of their own, so that a busy peer is not taken for a dead one.
    pub(crate) pings: Connection,
    pub(crate) sockets: Arc<Sockets>,
}

fn bad_address(address: &str, cause: &tonic::transport::Error) -> Error {
    invalid!("cannot use the address '{address}' ({cause}); write it as host:port")
}

impl Link {
    /// For a client's calls to a gateway, which are by gRPC. They may take any time, and the gateway
    /// pings often, so the connections that carry them are given up only if they fall [silent](crate::silence).
    pub(crate) fn to_gateway(address: &str, tls: Option<&ClientTlsConfig>) -> Result<Self> {
        Self::new(address, tls, Some(KEEP_ALIVE_EVERY + KEEP_ALIVE_TIMEOUT))
    }

    /// For its deliveries to a node. A node seldom pings, and a delivery that is slow is relayed instead.
    pub(crate) fn to_node(address: &str, tls: &ClientTlsConfig) -> Result<Self> {
        Self::new(address, Some(tls), None)
    }

    fn new(
        address: &str,
        tls: Option<&ClientTlsConfig>,
        patience: Option<Duration>,
    ) -> Result<Self> {
        let bad = |cause| bad_address(address, &cause);
        if tls.is_none() {
            check_is_local(address)?;
        }
        let scheme = if tls.is_some() { "https" } else { "http" };
        let mut endpoint = Endpoint::from_shared(format!("{scheme}://{address}"))
            .map_err(bad)?
            .connect_timeout(CONNECT_TIMEOUT + HANDSHAKE_TIMEOUT)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(FRAME_BYTES);
        if let Some(tls) = tls {
            endpoint = endpoint.tls_config(tls.clone()).map_err(bad)?;
        }
        let sockets = Arc::new(Sockets::default());
        let connect = |endpoint: &Endpoint, priority: Priority, patience| {
            // A channel's tasks stay on the runtime in which it is made.
            let (runtime, address) = (priority.runtime(), address.to_owned());
            let _entered = runtime.enter();
            let sockets = sockets.clone();
            let connector = service_fn(move |_| {
                let (sockets, address) = (sockets.clone(), address.clone());
                async move {
                    let socket = door::connect(address.clone(), priority);
                    let socket = timeout(CONNECT_TIMEOUT, socket).await??;
                    let socket = Counted::among(socket, sockets).with_patience(patience);
                    socket.following(address).map(Hesitant::new).map(TokioIo::new)
                }
            });
            endpoint.connect_with_connector_lazy(connector)
        };
        let mut data = endpoint.clone();
        if patience.is_none() {
            data = data
                .http2_keep_alive_interval(KEEP_ALIVE_EVERY)
                .keep_alive_timeout(KEEP_ALIVE_TIMEOUT);
        }
        let pings =
            endpoint.http2_keep_alive_interval(CONNECT_TIMEOUT).keep_alive_timeout(CONNECT_TIMEOUT);
        Ok(Self {
            address: address.to_owned(),
            high: connect(&data, Priority::High, patience),
            low: connect(&data, Priority::Low, patience),
            pings: connect(&pings, Priority::High, None),
            sockets,
        })
    }
}

/// What to tell a caller whose link to `peer` has failed for this `cause`.
pub(crate) fn failure_of(peer: &str, cause: &str) -> String {
    let remedy = match cause.contains("invalid peer certificate") {
        true => {
            "use the cluster's current authority.pem, and check that the server's certificate is current and for that name"
        }
        false => "try again",
    };
    format!("the link to {peer} failed ({cause}); {remedy}")
}

impl Link<Arc<Line>> {
    /// For a server's calls to a node, which are in plain frames.
    pub(crate) fn between_servers(
        address: &str,
        tls: &Live<TlsConnector>,
        handshakes: &Handshakes,
    ) -> Result<Self> {
        let endpoint = Endpoint::from_shared(format!("https://{address}"));
        endpoint.map_err(|cause| bad_address(address, &cause))?;
        // The name is fixed and is not the address, so that a new machine needs no new certificate.
        let name = ServerName::try_from(NODE_NAME).map_err(Error::internal)?;
        let sockets = Arc::new(Sockets::default());
        let line = |priority: Priority, every, patience| {
            let means = (address.to_owned(), tls.clone(), name.clone(), sockets.clone());
            let dialler = Dialler::new(handshakes);
            let dial: Dial = Box::new(move || {
                let ((address, tls, name, sockets), dialler) = (means.clone(), dialler.clone());
                let connect = door::connect(address.clone(), priority);
                let shake_hands = move |socket| async move {
                    let socket = Counted::among(socket, sockets).following(address)?;
                    Ok(Box::new(tls.get().connect(name, socket).await?) as Box<dyn Duplex>)
                };
                async move { dialler.dial(connect, shake_hands).await }.boxed()
            });
            let keep_alive = KeepAlive { every, timeout: patience };
            Arc::new(Line::new(address, dial, keep_alive, priority.runtime()))
        };
        Ok(Self {
            address: address.to_owned(),
            high: line(Priority::High, KEEP_ALIVE_EVERY, KEEP_ALIVE_TIMEOUT),
            low: line(Priority::Low, KEEP_ALIVE_EVERY, KEEP_ALIVE_TIMEOUT),
            pings: line(Priority::High, CONNECT_TIMEOUT, CONNECT_TIMEOUT),
            sockets,
        })
    }
}

impl<Connection> Link<Connection> {
    pub(crate) fn map<Other>(self, wrap: impl Fn(Connection) -> Other) -> Link<Other> {
        let Self { address, high, low, pings, sockets } = self;
        Link { address, high: wrap(high), low: wrap(low), pings: wrap(pings), sockets }
    }

    /// Whether all three connections stand.
    pub(crate) fn is_open(&self) -> bool {
        self.sockets.open.load(Relaxed) >= 3
    }

    pub(crate) fn data(&self, priority: Priority) -> &Connection {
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
        Error::unavailable(format!("cannot listen at {address} ({cause}); choose another address"))
    })
}
