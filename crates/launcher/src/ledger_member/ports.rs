//! A member's two ports: one for gateways, and one for the other members.
//!
//! Nothing that a caller sends is decoded until TLS has verified its certificate, and Raft's own
//! messages are taken only from a caller with a member's. Handshakes have a thread of their own, so
//! that a crowd of strangers holds up no heartbeat.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use postcard::ser_flavors::Size;
use skyweave_consensus::{Failure, Member, Reply, Request};
use skyweave_protocol::Build;
use skyweave_security::{Accepted, Gate, ServerTls, is_ledger_member};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::budget::{Budget, Limits, PortBudget, Share};
use super::frames::{
    BUFFER_BYTES, GREETING, MOST_FRAME_BYTES, Outbox, PROGRESS, read_body, read_header,
};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// What a call takes besides its request: first its task, and then a reply of up to this size.
const CALL_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Port {
    Gateways,
    Members,
}

impl Port {
    fn limits(self) -> Limits {
        match self {
            // The largest honest request is a piece of 256 KiB that names 65,536 others.
            Self::Gateways => Limits {
                connections: 2048,
                frame_bytes: 1 << 20,
                connection_bytes: 32 << 20,
                port_bytes: 256 << 20,
            },
            // A member can pass on all that its gateways may send, with no heartbeat waiting behind that.
            Self::Members => Limits {
                connections: 2048,
                frame_bytes: MOST_FRAME_BYTES,
                connection_bytes: 320 << 20,
                port_bytes: 1280 << 20,
            },
        }
    }
}

/// Verifies each caller, and has the `member`'s own runtime serve those that pass.
pub(super) async fn keep_accepting(
    listener: TcpListener,
    port: Port,
    acceptor: ServerTls,
    member: Arc<Member>,
    runtime: Handle,
) {
    let (gate, budget) = (Gate::new(0), PortBudget::new(port.limits()));
    loop {
        let (socket, place) = gate.accept(&listener).await;
        let (acceptor, member, runtime) = (acceptor.clone(), member.clone(), runtime.clone());
        let budget = budget.clone();
        tokio::spawn(async move {
            let verified =
                place.unless_evicted(timeout(HANDSHAKE_TIMEOUT, verify(&acceptor, socket, port)));
            if let Some(Ok(Ok((stream, greeting)))) = verified.await
                && let Some(budget) = budget.admit()
            {
                place.admit_member();
                runtime.spawn(serve(stream, greeting, port, budget.into(), member));
            }
        });
    }
}

async fn verify(
    acceptor: &ServerTls,
    socket: TcpStream,
    port: Port,
) -> io::Result<(Accepted<TcpStream>, [u8; 8])> {
    let (mut stream, mut greeting) = (acceptor.accept(socket).await?, [0; 8]);
    let is_member = stream.get_ref().1.peer_certificates().is_some_and(is_ledger_member);
    if port == Port::Members && !is_member {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    stream.read_exact(&mut greeting).await?;
    Ok((stream, greeting))
}

async fn serve(
    mut stream: Accepted<TcpStream>,
    greeting: [u8; 8],
    port: Port,
    budget: Arc<Budget>,
    member: Arc<Member>,
) -> io::Result<()> {
    // The socket moves to this runtime, or else every message would wake two threads.
    let socket = &mut stream.get_mut().0;
    **socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    if greeting == *b"GET /met" {
        return timeout(HANDSHAKE_TIMEOUT, give_metrics(stream, &member)).await?;
    }
    stream.write_all(&GREETING).await?;
    stream.flush().await?;
    if greeting != GREETING {
        return Ok(());
    }
    let ((from, to), outbox) = (tokio::io::split(stream), Arc::new(Outbox::default()));
    tokio::select! {
        biased;
        ended = keep_receiving(from, port, &budget, &member, &outbox) => ended,
        ended = outbox.keep_sending(to) => ended,
    }
}

async fn keep_receiving(
    from: impl AsyncRead + Unpin,
    port: Port,
    budget: &Arc<Budget>,
    member: &Arc<Member>,
    outbox: &Arc<Outbox>,
) -> io::Result<()> {
    let mut from = BufReader::with_capacity(BUFFER_BYTES, from);
    let on_progress = || drop(outbox.answer_ping(PROGRESS));
    loop {
        let (bytes, number) = read_header(&mut from, budget.frame_bytes).await?;
        if bytes == 0 {
            outbox.answer_ping(0)?;
            continue;
        } else if number == 0 && port == Port::Members {
            member.receive(read_body(&mut from, bytes, on_progress).await?);
            continue;
        }
        // A request is held once as it came, and again if it is passed on to the leader.
        let share = budget.take(CALL_BYTES + 2 * bytes).await;
        let request: Request = read_body(&mut from, bytes, on_progress).await?;
        if port == Port::Gateways && !request.is_open_to_clients() {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let (budget, member, outbox) = (budget.clone(), member.clone(), outbox.clone());
        tokio::spawn(async move {
            let reply = member.answer(request).await;
            let reply = reply.map(|answer| answer.with_build(|| Build::own().to_bytes()));
            let (reply, further) = fit(reply, &budget);
            outbox.push(number, &reply, share.into_iter().chain(further))
        });
    }
}

/// A reply that waited for room would hold its memory meanwhile. So one that does not fit is given
/// up, and its caller asks again, as it does after any answer that is lost.
fn fit(reply: Reply, budget: &Budget) -> (Reply, Option<Share>) {
    let bytes = postcard::serialize_with_flavor(&reply, Size::default()).unwrap_or(usize::MAX);
    if bytes <= CALL_BYTES {
        return (reply, None);
    }
    match budget.try_take(bytes) {
        None => (Err(Failure::Lost("it has too many answers waiting to be read".into())), None),
        share => (reply, share),
    }
}

/// Answers `GET /metrics` as Prometheus expects.
async fn give_metrics(mut stream: Accepted<TcpStream>, member: &Member) -> io::Result<()> {
    let status = member.status().unwrap_or_default();
    let reply = format!(
        "HTTP/1.0 200 OK\r\nContent-Type: text/plain; version=0.0.4\r\n\r\n\
         skyweave_ledger_is_voting {}\nskyweave_ledger_is_leader {}\nskyweave_ledger_entries {}\n",
        u8::from(status.is_voting()),
        u8::from(status.is_leader()),
        member.entry_count(),
    );
    stream.write_all(reply.as_bytes()).await?;
    stream.shutdown().await?;
    // Closing with the request unread would reset the connection, and could lose the reply.
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map(drop)
}
