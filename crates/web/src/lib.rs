//! A gateway's HTTP port. Every page needs a token with the read right, unless reading is open.

mod metrics;
mod tls;

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use skyweave_error::{Error, Result};
use skyweave_protocol::Service;
use skyweave_security::{Right, Tokens, check_exposure};
use tokio::net::TcpListener;

/// Who may read the pages.
pub enum Readers {
    /// Whoever can reach the port.
    Anyone,
    /// Holders of one of these tokens, if it has the read right.
    Holding(Tokens),
}

/// Serves `gateway`'s pages for good. `tls` is a certificate and its key in PEM; without them, the
/// listener must be on loopback.
pub async fn serve_web(
    listener: TcpListener,
    gateway: Arc<dyn Service>,
    readers: Readers,
    tls: Option<(Vec<u8>, Vec<u8>)>,
) -> Result<()> {
    check_exposure(listener.local_addr().map_err(Error::internal)?, tls.is_some())?;
    let pages = Router::new().route("/metrics", get(metrics::page)).with_state(gateway);
    let pages = match readers {
        Readers::Anyone => pages,
        Readers::Holding(tokens) => pages.layer(middleware::from_fn_with_state(tokens, admit)),
    };
    let served = match tls {
        Some((certificate, key)) => {
            axum::serve(tls::Listener::new(listener, &certificate, &key)?, pages).await
        }
        None => axum::serve(listener, pages).await,
    };
    served.map_err(Error::internal)
}

async fn admit(State(tokens): State<Tokens>, request: Request, page: Next) -> Response {
    let given = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let token = given.and_then(|value| value.strip_prefix("Bearer "));
    match tokens.check(token, Right::Read) {
        Ok(_) => page.run(request).await,
        Err(Error::Denied(reason)) if tokens.identify(token).is_err() => {
            let challenge = [(header::WWW_AUTHENTICATE, "Bearer")];
            (StatusCode::UNAUTHORIZED, challenge, reason + "\n").into_response()
        }
        Err(error) => refusal(error).into_response(),
    }
}

fn refusal(error: Error) -> (StatusCode, String) {
    let status = match error {
        Error::InvalidInput(_) => StatusCode::BAD_REQUEST,
        Error::NotFound(_) => StatusCode::NOT_FOUND,
        Error::Denied(_) => StatusCode::FORBIDDEN,
        Error::Conflict(_) | Error::Cancelled(_) => StatusCode::CONFLICT,
        Error::Unavailable(_) | Error::OutcomeUnknown(_) => StatusCode::SERVICE_UNAVAILABLE,
    };
    (status, format!("{error}\n"))
}
