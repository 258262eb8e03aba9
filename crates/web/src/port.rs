//! Accepting connections, with TLS or without, and shedding those that are too many or too quiet.

use std::io;
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::Request;
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use skyweave_error::{Error, Result};
use skyweave_security::{Gate, Place, ServerTls};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, copy, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;

/// For the holders of tokens. Other connections are strangers to the gate, even if reading is open.
const MOST_CONNECTIONS: usize = 1024;

/// For a handshake, and for the head of each request. So it also ends an idle connection.
const HEAD_TIMEOUT: Duration = Duration::from_secs(30);

/// For the peer to stop sending, once the last response has gone.
const PARTING_TIMEOUT: Duration = Duration::from_secs(30);

/// Bounds the head of a request, and what waits for a slow reader.
const BUFFER_BYTES: usize = 128 << 10;

/// A socket wakes the runtime that it is registered with, so that is done here, where it is served.
pub(crate) async fn serve(
    listener: std::net::TcpListener,
    pages: Router,
    tls: Option<ServerTls>,
) -> Result<()> {
    let listener = TcpListener::from_std(listener).map_err(Error::internal)?;
    let (gate, mut connections) = (Gate::new(MOST_CONNECTIONS), JoinSet::new());
    loop {
        let (socket, place) = gate.accept(&listener).await;
        while connections.try_join_next().is_some() {}
        let connection = attend(socket, with_place(&pages, &place), tls.clone());
        connections.spawn(async move { drop(place.unless_evicted(connection).await) });
    }
}

/// Whoever checks a request's token can then tell the gate whose connection it is.
fn with_place(pages: &Router, place: &Place) -> Router {
    Router::new().fallback_service(pages.clone()).layer(Extension(place.clone()))
}

/// A refusal may leave a body unread, which ends the connection. A client that is not told so would
/// lose its next request.
pub(crate) async fn announce_parting(request: Request, pages: Next) -> Response {
    let has_body = !request.body().is_end_stream();
    let mut response = pages.run(request).await;
    if has_body && response.status() >= StatusCode::BAD_REQUEST {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

async fn attend(mut socket: TcpStream, pages: Router, tls: Option<ServerTls>) -> io::Result<()> {
    // In HTTP/1.0, which proxies still speak, only a reset tells a broken body from a whole one. This
    // makes the kernel send one however the socket comes to be closed, even if the process is killed.
    SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
    let ended = match tls {
        Some(tls) => converse(timeout(HEAD_TIMEOUT, tls.accept(&mut socket)).await??, pages).await,
        None => converse(&mut socket, pages).await,
    };
    // These two errors come between responses, and the last of those may still be on its way.
    if ended.as_ref().err().is_none_or(|error| error.is_timeout() || error.is_parse()) {
        SockRef::from(&socket).set_linger(None)?;
    }
    if ended.is_ok() {
        // A client that was refused while it was still sending would not read why, after a reset.
        drop(timeout(PARTING_TIMEOUT, copy(&mut socket, &mut sink())).await);
    }
    Ok(())
}

/// When the peer hangs up this ends, and drops the handler or the body that was at work for it.
async fn converse(link: impl AsyncRead + AsyncWrite + Unpin, pages: Router) -> hyper::Result<()> {
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEAD_TIMEOUT)
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(link), TowerToHyperService::new(pages))
        .await
}
