//! What lies under both transports: HTTP/2 over mutual TLS, with an interceptor at each end.

use std::time::Duration;

use datafusion_distributed::grpc::BoxCloneSyncChannel;
use http::HeaderValue;
use tonic::body::Body;
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity, Server, ServerTlsConfig};
use tonic::{Request, Status};
use tower::ServiceExt;

use crate::Outcome;

/// Large enough that no request or answer waits a round trip for permission to continue.
const WINDOW_BYTES: u32 = 16 << 20;
const FRAME_BYTES: u32 = 1 << 20;

fn credentials() -> Outcome<(Certificate, Identity)> {
    let read = std::fs::read;
    Ok((
        Certificate::from_pem(read("authority.pem")?),
        Identity::from_pem(read("member.pem")?, read("member.key")?),
    ))
}

pub fn server() -> Outcome<Server> {
    let (authority, identity) = credentials()?;
    Ok(Server::builder()
        .tls_config(ServerTlsConfig::new().identity(identity).client_ca_root(authority))?
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .http2_keepalive_interval(keep_alive())
        .http2_keepalive_timeout(keep_alive()))
}

/// Without pings, neither end of either transport ever notices a silent peer.
fn keep_alive() -> Option<Duration> {
    std::env::var_os("KEEP_ALIVE").map(|_| Duration::from_secs(1))
}

pub fn admit(request: Request<()>) -> Result<Request<()>, Status> {
    if request.peer_certs().is_none() || !request.metadata().contains_key("x-request") {
        return Err(Status::permission_denied("nodes take plans from gateways only"));
    }
    Ok(request)
}

pub async fn connect(port: &str) -> Outcome<BoxCloneSyncChannel> {
    let (authority, identity) = credentials()?;
    let tls = ClientTlsConfig::new().ca_certificate(authority).identity(identity);
    let mut endpoint = Endpoint::from_shared(format!("https://127.0.0.1:{port}"))?
        .tls_config(tls)?
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES);
    if let Some(period) = keep_alive() {
        endpoint = endpoint.http2_keep_alive_interval(period).keep_alive_timeout(period);
    }
    let channel = endpoint.connect().await?.map_request(|mut request: http::Request<Body>| {
        request.headers_mut().insert("x-request", HeaderValue::from_static("visit"));
        request
    });
    Ok(BoxCloneSyncChannel::new(channel))
}
