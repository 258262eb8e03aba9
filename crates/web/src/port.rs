//! Accepting connections, with TLS or without, and shedding those that are too many or too quiet.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::HttpBody;
use axum::extract::Request;
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use skyweave_error::{Error, Result, invalid};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, copy, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::stock::Stock;

/// One address gets half of these at most.
const MOST_CONNECTIONS: usize = 1024;

/// For a handshake, and for the head of each request. So it also ends an idle connection.
const HEAD_TIMEOUT: Duration = Duration::from_secs(30);

/// For the peer to stop sending, once the last response has gone.
const PARTING_TIMEOUT: Duration = Duration::from_secs(30);

/// Bounds the head of a request, and what waits for a slow reader.
const BUFFER_BYTES: usize = 128 << 10;

/// A quiet peer is asked after this long whether it is still there.
const PROBE_AFTER: Duration = Duration::from_secs(20);

/// One that neither answers nor reads for this long is gone.
#[cfg(target_os = "linux")]
const DEAF_TIMEOUT: Duration = Duration::from_mins(10);

/// A socket wakes the runtime that it is registered with, so that is done here, where it is served.
pub(crate) async fn serve(
    listener: std::net::TcpListener,
    pages: Router,
    tls: Option<(Vec<u8>, Vec<u8>)>,
) -> Result<()> {
    let mut listener = TcpListener::from_std(listener).map_err(Error::internal)?;
    let tls = tls.map(|(certificate, key)| acceptor(&certificate, &key)).transpose();
    let tls = tls.map_err(|cause| {
        invalid!("cannot use the gateway's certificate and key ({cause}); make them again")
    })?;
    let (places, mut connections) = (Stock::new(MOST_CONNECTIONS), JoinSet::new());
    loop {
        let (socket, peer) = Listener::accept(&mut listener).await;
        while connections.try_join_next().is_some() {}
        let mut place = places.open(peer.ip());
        if place.try_take(1) {
            let connection = attend(socket, pages.clone(), tls.clone());
            connections.spawn(async move { drop((connection.await, place)) });
        }
    }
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

fn acceptor(certificate: &[u8], key: &[u8]) -> Result<TlsAcceptor, Box<dyn std::error::Error>> {
    #[allow(deprecated, reason = "the gRPC port has the same provider, which needs no C++ tools")]
    let provider = Arc::new(ring::default_provider());
    let chain = CertificateDer::pem_slice_iter(certificate).collect::<Result<_, _>>()?;
    let config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, PrivateKeyDer::from_pem_slice(key)?)?;
    Ok(Arc::new(config).into())
}

async fn attend(mut socket: TcpStream, pages: Router, tls: Option<TlsAcceptor>) -> io::Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_AFTER))?;
    #[cfg(target_os = "linux")]
    SockRef::from(&socket).set_tcp_user_timeout(Some(DEAF_TIMEOUT))?;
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
