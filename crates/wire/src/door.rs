//! One port for two priorities: a connection's first byte says which threads are to serve it.
//!
//! A connection is served by the runtime that accepts it, from its handshake on. So the choice must
//! be made before that, and cannot be a header. A stock gRPC client sends no mark, and is low.

use std::io;
use std::time::Duration;

use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::stream::{BoxStream, StreamExt};
use skyweave_error::{Error, Result};
use skyweave_protocol::Priority;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::link::Counted;

/// Neither TLS nor HTTP/2 can begin with this.
const HIGH_MARK: u8 = b'!';

const FIRST_BYTE_TIMEOUT: Duration = Duration::from_secs(20);

/// Accepting fails when files run out, and trying again at once would only spin.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(50);

/// The connections of one priority.
pub(crate) type Incoming = BoxStream<'static, io::Result<Counted>>;

type Sockets = UnboundedSender<std::net::TcpStream>;

pub(crate) async fn connect(address: String, priority: Priority) -> io::Result<TcpStream> {
    let mut socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    if priority == Priority::High {
        socket.write_u8(HIGH_MARK).await?;
    }
    Ok(socket)
}

/// Runs a `server` for each priority, on its threads and with its connections, until one fails.
pub(crate) async fn serve<Served>(
    listener: TcpListener,
    server: impl Fn(Priority, Incoming) -> Result<Served>,
) -> Result<()>
where
    Served: Future<Output = Result<(), tonic::transport::Error>> + Send + 'static,
{
    let mut servers = JoinSet::new();
    let mut start = |priority: Priority| {
        let (sender, sockets) = unbounded();
        servers.spawn_on(server(priority, incoming(sockets))?, &priority.runtime());
        Ok::<_, Error>(sender)
    };
    let (high, low) = (start(Priority::High)?, start(Priority::Low)?);
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            Some(ended) = servers.join_next() => {
                return ended.map_err(Error::internal)?.map_err(Error::internal);
            }
        };
        match accepted {
            Ok((socket, _)) => drop(tokio::spawn(show_in(socket, high.clone(), low.clone()))),
            Err(_) => sleep(PAUSE_AFTER_FAILURE).await,
        }
    }
}

/// A socket wakes the runtime that it is registered with, so the one that serves it does that anew.
fn incoming(sockets: UnboundedReceiver<std::net::TcpStream>) -> Incoming {
    sockets.map(|socket| TcpStream::from_std(socket).map(Counted::new)).boxed()
}

async fn show_in(mut socket: TcpStream, high: Sockets, low: Sockets) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let mut first = [0];
    timeout(FIRST_BYTE_TIMEOUT, socket.peek(&mut first)).await??;
    let server = if first == [HIGH_MARK] { socket.read_u8().await.map(|_| high)? } else { low };
    server.unbounded_send(socket.into_std()?).map_err(io::Error::other)
}
