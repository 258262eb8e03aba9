//! The Table Access Protocol 1.1: ADQL, answered at once or as a job, and what describes it.

mod examples;
mod identifiers;
mod job;
mod job_documents;
mod jobs;
mod outputs;
mod query;
mod tables;
mod tap_schema;
mod uws;
mod vosi;

use axum::Router;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use skyweave_error::Error;
use skyweave_formats::votable::{Writer, escape};

pub(crate) use self::jobs::Jobs;
use self::query::Query;
use crate::encoders::{BreakingOff, VOTABLE, XML, query_status};
use crate::origin::header;
use crate::{Caller, Parameters, Refusal};

const DECLARATION: &str = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";

/// These take a table for whole though an error follows it, so theirs is broken off instead.
const HEEDLESS_CLIENTS: [&str; 4] = ["STILTS", "TOPCAT", "astropy", "astroquery"];

pub(crate) fn routes() -> Router {
    Router::new()
        .route("/tap", get(examples::page))
        .route("/tap/sync", get(answer).post(answer))
        .route("/tap/capabilities", get(vosi::capabilities))
        .route("/tap/availability", get(vosi::availability))
        .route("/tap/tables", get(vosi::tables))
        .route("/tap/tables/{name}", get(vosi::table))
        .route("/tap/examples", get(examples::page))
        .merge(uws::routes())
}

async fn answer(caller: Caller, request: Request) -> Response {
    let client = header(request.headers(), "user-agent").unwrap_or_default();
    let is_heedless = HEEDLESS_CLIENTS.iter().any(|name| client.contains(name));
    let response = async {
        let query = Query::new(&Parameters::read(request).await?, &caller)?;
        let (answer, _) = query.ask(&caller).await?;
        let mut encoder = query.format.encoder(&answer.schema, &caller)?;
        if is_heedless {
            encoder = Box::new(BreakingOff(encoder));
        }
        answer.respond(encoder, query.most_rows).await
    };
    response.await.unwrap_or_else(|error| {
        let status = match error {
            // A client would take 404 to mean that there is no service here.
            Error::NotFound(_) => StatusCode::BAD_REQUEST,
            _ => Refusal(error.clone()).status(),
        };
        (status, error_document(&error)).into_response()
    })
}

fn error_document(error: &Error) -> Response {
    let document = Writer::without_table(&[query_status("ERROR", &error.to_string())]);
    ([(CONTENT_TYPE, VOTABLE)], document).into_response()
}

fn xml(root: &str) -> Response {
    let document = format!("{DECLARATION}{root}\n");
    ([(CONTENT_TYPE, XML)], document).into_response()
}

/// Nothing, if there is no `text`.
fn element(name: &str, text: Option<impl AsRef<str>>) -> String {
    text.map(|text| format!("<{name}>{}</{name}>", escape(text.as_ref()))).unwrap_or_default()
}
