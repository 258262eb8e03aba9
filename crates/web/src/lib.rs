//! A gateway's HTTP port. All its data needs a token with the read right, unless reading is open.
//! The monitor right opens `/metrics` alone, and `/healthz` needs no token.
//!
//! A handler takes a `Caller`, who asks the gateway as that user, and the request's
//! `Parameters`. It sends an `Answer` through an `Encoder`, or fails with a `Refusal`.

mod answer;
mod caller;
mod cone_search;
mod console;
mod encoders;
mod floats;
mod layouts;
mod metrics;
mod origin;
mod parameters;
mod port;
mod refusal;
mod tap;
mod upload;
mod vitals;
mod xmatch;

use std::sync::Arc;

use answer::{Answer, Encoder, Ending};
use axum::Router;
use axum::middleware::{from_fn, from_fn_with_state};
use axum::routing::get;
use caller::Caller;
use origin::BaseUrl;
use parameters::Parameters;
use refusal::Refusal;
use skyweave_error::{Error, Result};
use skyweave_gateway::Gateway;
use skyweave_protocol::{Priority, User, stock};
use skyweave_security::{ServerTls, Tokens, check_exposure};
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

/// Who may read the pages.
pub struct Readers {
    /// The holders of these tokens may, if theirs has the read right.
    pub tokens: Tokens,
    /// Whether those who show no token may too. They all count as one user.
    pub may_be_anonymous: bool,
}

/// What all requests share.
struct Site {
    readers: Readers,
    is_encrypted: bool,
    bodies: Arc<parameters::Bodies>,
    uploads: Arc<stock::Stock<User>>,
    jobs: Arc<tap::Jobs>,
}

/// Serves `gateway`'s pages for good, on low threads. Without `tls`, the listener must be on loopback.
pub async fn serve_web(
    listener: TcpListener,
    gateway: Arc<Gateway>,
    readers: Readers,
    tls: Option<ServerTls>,
) -> Result<()> {
    let is_encrypted = tls.is_some();
    check_exposure(listener.local_addr().map_err(Error::internal)?, is_encrypted)?;
    let (bodies, uploads, jobs) = (parameters::bodies(), upload::places(), tap::Jobs::start());
    let site = Arc::new(Site { readers, is_encrypted, bodies, uploads, jobs });
    let pages = Router::new()
        .route(metrics::PATH, get(metrics::page))
        .route("/scs/{catalog}", get(cone_search::page).post(cone_search::page))
        .merge(console::routes())
        .merge(tap::routes())
        .merge(xmatch::routes());
    let open = Router::new().route("/healthz", get(vitals::healthz)).with_state(gateway.clone());
    // Admitting comes before routing, for it may take a token out of the path.
    let pages = Router::new()
        .fallback_service(pages)
        .layer(from_fn_with_state((site, gateway), caller::admit));
    let pages =
        console::files().merge(open).fallback_service(pages).layer(from_fn(port::announce_parting));
    let listener = listener.into_std().map_err(Error::internal)?;
    let port = Priority::Low.runtime().spawn(port::serve(listener, pages, tls));
    AbortOnDropHandle::new(port).await.map_err(Error::internal)?
}
