//! The one way in at a gateway's or a node's port.
//!
//! A connection gets a place at the [`Gate`], and a deadline by which to show credentials. Each call
//! is then identified from its headers, counted against its user, and given a [`Meter`] for what it
//! sends and an [`Outflow`] for what it is sent. Only then does any of it reach a decoder. A caller
//! that has shown one of the cluster's own certificates is trusted, and speaks in plain frames.
//!
//! One port serves two priorities. A connection is served by one runtime from its handshake on, so its
//! first byte says which. A stock gRPC client sends no mark, and is low.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::header::AUTHORIZATION;
use bytes::Bytes;
use futures::FutureExt;
use h2::RecvStream;
use h2::server::SendResponse;
use skyweave_error::{Error, Result};
use skyweave_protocol::{Principal, Priority, User};
use skyweave_security::{Gate, Place, Role, ServerTls, token_in};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tonic::Status;
use tonic::service::Routes;
use tower::ServiceExt;

use crate::conversation::{Conversation, Reader, respond};
use crate::exchange::{self, Handler, answer_member, answer_outsider};
use crate::frames::{self, KeepAlive};
use crate::inflow::{Inflow, Meter};
use crate::link::KEEP_ALIVE_TIMEOUT;
use crate::outflow::{Outflow, Outflows};
use crate::socket::Counted;

/// Neither TLS nor HTTP/2 can begin with this.
const HIGH_MARK: u8 = b'!';

/// For all users together. A client has three, and one user's half serves 680 clients.
const MOST_CONNECTIONS: usize = 4096;

/// A connection that has shown no credentials after this long, or in this many calls, is closed.
const STRANGER_TIMEOUT: Duration = Duration::from_secs(30);
const MOST_REFUSALS: usize = 64;

/// For the last refusals to reach such a connection.
const PARTING_TIMEOUT: Duration = Duration::from_secs(1);

/// How often the credentials of a call that is still sending are checked again.
const CHECK_AGAIN_EVERY: Duration = Duration::from_secs(1);

/// Who is calling. Every request that reaches a route has one among its extensions.
#[derive(Clone)]
pub(crate) enum Caller {
    /// One of the cluster's own processes, which is trusted.
    Member(Role),
    /// The holder of a token or a pass.
    Outsider(Outsider),
}

#[derive(Clone)]
pub(crate) struct Outsider {
    pub(crate) user: User,
    /// The token or the pass.
    pub(crate) credentials: String,
    /// As in [`Identity`].
    pub(crate) holder: Option<Arc<Principal>>,
    pub(crate) meter: Meter,
    pub(crate) outflow: Outflow,
}

/// What good credentials say.
pub(crate) struct Identity {
    pub(crate) user: User,
    pub(crate) is_admin: bool,
    /// What a token lets its holder do. A pass has none of this.
    pub(crate) holder: Option<Arc<Principal>>,
}

type Identify = dyn Fn(Option<&str>) -> Result<Identity> + Send + Sync;

/// How one port serves its callers.
pub(crate) struct Door {
    pub(crate) tls: Option<ServerTls>,
    pub(crate) keep_alive_every: Duration,
    pub(crate) identify: Box<Identify>,
    /// Who answers the cluster's own processes, if they may call this port.
    pub(crate) members: Option<Arc<dyn Handler>>,
    pub(crate) high: Calls,
    pub(crate) low: Calls,
}

/// Where the calls of one priority go, and the memory that they share.
#[derive(Clone)]
pub(crate) struct Calls {
    exchanges: Arc<dyn Handler>,
    /// For every other method.
    routes: Router,
    inflow: Inflow,
    outflows: Outflows,
}

impl Calls {
    pub(crate) fn new(exchanges: impl Handler, routes: Routes, inflow: Inflow) -> Self {
        let (exchanges, routes) = (Arc::new(exchanges), routes.into_axum_router().with_state(()));
        Self { exchanges, routes, inflow, outflows: Outflows::new() }
    }
}

pub(crate) async fn connect(address: String, priority: Priority) -> io::Result<TcpStream> {
    let mut socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    if priority == Priority::High {
        socket.write_u8(HIGH_MARK).await?;
    }
    Ok(socket)
}

/// Serves the port for good.
pub(crate) async fn serve(listener: TcpListener, mut door: Door) -> Result<()> {
    let tls = door.tls.take().map(|tls| tls.for_http2());
    let (gate, door) = (Gate::new(MOST_CONNECTIONS), Arc::new(door));
    loop {
        let (socket, place) = gate.accept(&listener).await;
        let (door, deadline) = (door.clone(), Instant::now() + STRANGER_TIMEOUT);
        tokio::spawn(Connection { door, place, deadline }.show_in(socket, tls.clone()));
    }
}

struct Connection {
    door: Arc<Door>,
    place: Place,
    /// When it must have shown credentials.
    deadline: Instant,
}

impl Connection {
    /// A socket wakes the runtime that it is registered with, so the one that serves it does that anew.
    async fn show_in(self, mut socket: TcpStream, tls: Option<ServerTls>) -> Option<()> {
        let marked = timeout_at(self.deadline, read_mark(&mut socket));
        let priority = self.place.unless_evicted(marked).await?.ok()?.ok()?;
        let socket = socket.into_std().ok()?;
        priority.runtime().spawn(async move {
            let patience = self.door.keep_alive_every + KEEP_ALIVE_TIMEOUT;
            let socket =
                Counted::new(TcpStream::from_std(socket).ok()?).with_patience(Some(patience));
            self.place.unless_evicted(self.shake_hands(socket, tls, priority)).await?.ok()
        });
        Some(())
    }

    async fn shake_hands(
        &self,
        socket: Counted,
        tls: Option<ServerTls>,
        priority: Priority,
    ) -> io::Result<()> {
        let Some(tls) = tls else { return self.converse(socket, None, priority).await };
        let link = timeout_at(self.deadline, tls.accept(socket)).await??;
        let role = link.get_ref().1.peer_certificates().and_then(Role::of);
        self.converse(link, role, priority).await
    }

    async fn converse(
        &self,
        link: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        role: Option<Role>,
        priority: Priority,
    ) -> io::Result<()> {
        let calls = if priority == Priority::High { &self.door.high } else { &self.door.low };
        match role {
            Some(role) => self.serve_member(link, role).await,
            None => self.serve_outsider(link, calls).await,
        }
    }

    async fn serve_member(
        &self,
        link: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        role: Role,
    ) -> io::Result<()> {
        let handler = self.door.members.as_ref().ok_or(io::ErrorKind::PermissionDenied)?;
        self.place.admit_member();
        let keep_alive =
            KeepAlive { every: self.door.keep_alive_every, timeout: KEEP_ALIVE_TIMEOUT };
        let answer = |parcel| {
            count_call();
            answer_member(handler.clone(), role, parcel)
        };
        frames::serve(link, keep_alive, answer).await.map(drop)
    }

    async fn serve_outsider(
        &self,
        link: impl AsyncRead + AsyncWrite + Unpin,
        calls: &Calls,
    ) -> io::Result<()> {
        let Self { door, place, deadline } = self;
        let mut conversation =
            timeout_at(*deadline, Conversation::begin(link, door.keep_alive_every)).await??;
        let (refusals, too_many) = (AtomicUsize::new(0), Notify::new());
        // This runs as soon as a call's headers are in, so nothing is kept of one that is refused.
        let take = |call: Request<RecvStream>, mut responder: SendResponse<Bytes>| {
            let refusal = match self.admit(&call, calls) {
                Ok(outsider) => return Some(self.start(outsider, call, responder, calls)),
                Err(refusal) => refusal,
            };
            if refusals.fetch_add(1, Relaxed) == MOST_REFUSALS {
                too_many.notify_one();
            }
            drop(responder.send_response(status_of(&refusal).into_http(), true));
            None
        };
        tokio::select! {
            biased;
            () = conversation.serve(&take) => return Ok(()),
            _ = timeout_at(*deadline, too_many.notified()) => {}
        }
        if place.is_stranger() {
            conversation.announce_end();
            let has_ended = timeout(PARTING_TIMEOUT, conversation.serve(&take)).await.is_ok();
            if has_ended || place.is_stranger() {
                return Ok(());
            }
        }
        conversation.serve(&take).await;
        Ok(())
    }

    /// Identifies the sender of `call` from its headers, and counts the call against them.
    fn admit(&self, call: &Request<RecvStream>, calls: &Calls) -> Result<Outsider> {
        let header = call.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let credentials = header.and_then(token_in).unwrap_or_default();
        let Identity { user, is_admin, holder } = (self.door.identify)(Some(&credentials))?;
        self.place.admit_user(&user)?;
        let (outflow, meter) = (calls.outflows.open(&user)?, calls.inflow.open(&user, is_admin));
        Ok(Outsider { user, credentials, holder, meter, outflow })
    }

    /// Sends an admitted call to its route, and charges for what goes in and what comes out.
    fn start(
        &self,
        outsider: Outsider,
        call: Request<RecvStream>,
        responder: SendResponse<Bytes>,
        calls: &Calls,
    ) -> Reader {
        count_call();
        let revocation = self.door.clone().revocation(outsider.credentials.clone());
        let (mut head, frames) = call.into_parts();
        let (chunks, reader) = outsider.meter.watch(frames, revocation);
        let (meter, outflow) = (outsider.meter.clone(), outsider.outflow.clone());
        let response = if head.uri.path() == exchange::PATH {
            let handler = calls.exchanges.clone();
            async move { answer_outsider(&*handler, outsider, chunks).await }.boxed()
        } else {
            head.extensions.insert(Caller::Outsider(outsider));
            let call = Request::from_parts(head, Body::from_stream(chunks));
            calls.routes.clone().oneshot(call).map(|Ok(response)| response).boxed()
        };
        tokio::spawn(respond(responder, async move {
            let response = response.await;
            // The meter is kept until now, for a whole message may still be worked on.
            drop(meter);
            response.map(|body| outflow.watch(body))
        }));
        reader
    }
}

impl Door {
    /// Waits until `credentials` are no longer good, and says why.
    async fn revocation(self: Arc<Self>, credentials: String) -> Error {
        loop {
            sleep(CHECK_AGAIN_EVERY).await;
            if let Err(denial @ Error::Denied(_)) = (self.identify)(Some(&credentials)) {
                return denial;
            }
        }
    }
}

fn count_call() {
    metrics::counter!("skyweave_calls_total").increment(1);
}

/// Counts a call again, once its note has said what it asks for.
pub(crate) fn count_request(kind: &'static str) {
    metrics::counter!("skyweave_requests_total", "kind" => kind).increment(1);
}

async fn read_mark(socket: &mut TcpStream) -> io::Result<Priority> {
    let mut first = [0];
    socket.peek(&mut first).await?;
    if first == [HIGH_MARK] {
        socket.read_u8().await.map(|_| Priority::High)
    } else {
        Ok(Priority::Low)
    }
}

/// A status has this among its metadata if the server is well, but has no room for the call.
pub(crate) const OVERLOADED: &str = "skyweave-overloaded";

/// One of the door's own refusals, as gRPC says it.
pub(crate) fn status_of(refusal: &Error) -> Status {
    match refusal {
        Error::Denied(reason) => Status::unauthenticated(reason),
        Error::Unavailable(reason) => {
            let mut status = Status::unavailable(&reason.message);
            if refusal.is_overload() {
                status.metadata_mut().insert(OVERLOADED, 1.into());
            }
            status
        }
        other => Status::resource_exhausted(other.to_string()),
    }
}
