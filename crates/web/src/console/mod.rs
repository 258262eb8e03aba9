//! The console: a page for watching the cluster and trying a match, and what that page asks for.
//!
//! The page itself is in this crate's `console` folder.

mod counts;
mod files;
mod matching;
mod watching;

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use serde::Serialize;
use skyweave_error::Error;

pub(crate) use self::files::files;
use crate::Refusal;

/// What the page asks for, all of which needs a [`Caller`](crate::Caller).
pub(crate) fn routes() -> Router {
    Router::new()
        .route("/console/overview", get(watching::overview))
        .route("/console/visits", get(watching::visits))
        .route("/console/cells", get(watching::cells))
        .route("/console/counts", get(counts::page))
        .route("/console/match", get(matching::tallies))
        .route("/console/pairs", get(matching::pairs))
}

fn json(value: &impl Serialize) -> Result<Response, Refusal> {
    let body = serde_json::to_vec(value).map_err(Error::internal)?;
    Ok(([(CONTENT_TYPE, "application/json")], body).into_response())
}
