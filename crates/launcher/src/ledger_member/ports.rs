//! A member's two ports: one for gateways, and one for the other members.
//!
//! Nothing that a caller sends is decoded until TLS has verified its certificate, and Raft's own
//! messages are taken only from a caller with a member's. Handshakes have a thread of their own, so
//! that a crowd of strangers holds up no heartbeat.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use skyweave_consensus::{Member, Request};
use skyweave_security::{Gate, is_ledger_member};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::frames::{BUFFER_BYTES, GREETING, Outbox, read_frame};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection's further requests are not read while it has this many in hand.
const MOST_CALLS: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Port {
    Gateways,
    Members,
}

/// Verifies each caller, and has the `member`'s own runtime serve those that pass.
pub(super) async fn keep_accepting(
    listener: TcpListener,
    port: Port,
    acceptor: TlsAcceptor,
    member: Arc<Member>,
    runtime: Handle,
) {
    let gate = Gate::new(0);
    loop {
        let (socket, place) = gate.accept(&listener).await;
        let (acceptor, member, runtime) = (acceptor.clone(), member.clone(), runtime.clone());
        tokio::spawn(async move {
            let verified =
                place.unless_evicted(timeout(HANDSHAKE_TIMEOUT, verify(&acceptor, socket, port)));
            if let Some(Ok(Ok((stream, greeting)))) = verified.await {
                place.admit_member();
                runtime.spawn(serve(stream, greeting, port, member));
            }
        });
    }
}

async fn verify(
    acceptor: &TlsAcceptor,
    socket: TcpStream,
    port: Port,
) -> io::Result<(TlsStream<TcpStream>, [u8; 8])> {
    let (mut stream, mut greeting) = (acceptor.accept(socket).await?, [0; 8]);
    let is_member = stream.get_ref().1.peer_certificates().is_some_and(is_ledger_member);
    if port == Port::Members && !is_member {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    stream.read_exact(&mut greeting).await?;
    Ok((stream, greeting))
}

async fn serve(
    mut stream: TlsStream<TcpStream>,
    greeting: [u8; 8],
    port: Port,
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
        ended = keep_receiving(from, port, &member, &outbox) => ended,
        ended = outbox.keep_sending(to) => ended,
    }
}

async fn keep_receiving(
    from: impl AsyncRead + Unpin,
    port: Port,
    member: &Arc<Member>,
    outbox: &Arc<Outbox>,
) -> io::Result<()> {
    let (mut from, mut body) = (BufReader::with_capacity(BUFFER_BYTES, from), Vec::new());
    let calls = Arc::new(Semaphore::new(MOST_CALLS));
    loop {
        while outbox.is_full() {
            sleep(Duration::from_millis(10)).await;
        }
        let number = read_frame(&mut from, &mut body).await?;
        if body.is_empty() {
            outbox.ping()?;
            continue;
        }
        let request: Request = postcard::from_bytes(&body).map_err(io::Error::other)?;
        if port == Port::Gateways && !request.is_open_to_clients() {
            return Err(io::ErrorKind::PermissionDenied.into());
        } else if number == 0 {
            member.receive(request);
            continue;
        }
        let turn = calls.clone().acquire_owned().await;
        let (member, outbox) = (member.clone(), outbox.clone());
        tokio::spawn(async move {
            let _turn = turn;
            outbox.push(number, &member.answer(request).await)
        });
    }
}

/// Answers `GET /metrics` as Prometheus expects.
async fn give_metrics(mut stream: TlsStream<TcpStream>, member: &Member) -> io::Result<()> {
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
