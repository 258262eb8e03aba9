//! Who is calling, and for how long they will wait.

use std::sync::Arc;
use std::time::Duration;

use axum::middleware::Next;
use axum::response::Response;
use skyweave_error::Error;
use skyweave_protocol::{Entrance, Run, Service, Want};
use skyweave_query::Question;
use skyweave_security::{Right, Tokens};
use tokio::time::{Instant, timeout_at};
use tonic::{Code, Request, Status};

use super::status::status;
use crate::door::{self, Outsider};
use crate::outflow::Outflow;

const TIMEOUT: &str = "grpc-timeout";

/// The client times the call as well, from a little earlier, and may call it cancelled.
const HEAD_START: Duration = Duration::from_millis(20);

/// The sender of a request that was admitted.
#[derive(Clone)]
pub(super) struct Caller {
    /// The gateway, as this caller may use it.
    pub(super) gateway: Arc<dyn Service>,
    pub(super) token: String,
    pub(super) outflow: Outflow,
    deadline: Option<Instant>,
}

impl Caller {
    pub(super) fn of<T>(request: &Request<T>) -> Result<Self, Status> {
        let caller = request.extensions().get().cloned();
        caller.ok_or_else(|| status(Error::internal("a call was not admitted")))
    }

    /// A run that ends when this caller's time is up.
    pub(super) fn run(&self, question: impl Into<Question>) -> Run {
        Run { time_left: self.time_left(), ..Run::new(question, Want::Rows) }
    }

    pub(super) fn time_left(&self) -> Option<Duration> {
        self.deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()))
    }

    /// To a gateway, a run whose time is up is unavailable. gRPC has a code of its own for that.
    pub(super) fn status(&self, error: Error) -> Status {
        let status = status(error);
        if status.code() == Code::Unavailable && self.time_left() == Some(Duration::ZERO) {
            return Status::deadline_exceeded(status.message());
        }
        status
    }
}

/// Lets a request through with its [`Caller`], if its token has the right to read.
pub(super) fn admit(
    gateway: &Arc<dyn Entrance>,
    tokens: &Tokens,
    mut request: Request<()>,
) -> Result<Request<()>, Status> {
    let Some(door::Caller::Outsider(Outsider { credentials: token, outflow, .. })) =
        request.extensions().get().cloned()
    else {
        return Err(status(Error::internal("a call was not admitted")));
    };
    let gateway = gateway.clone().enter(tokens.check(Some(&token), Right::Read).map_err(status)?);
    let timeout = request.metadata().get(TIMEOUT).and_then(|value| value.to_str().ok());
    let deadline = timeout.and_then(deadline_in);
    request.extensions_mut().insert(Caller { gateway, token, outflow, deadline });
    Ok(request)
}

/// Ends a call whose time is up before its reply has begun, whatever it is waiting for.
pub(super) async fn in_time(request: axum::extract::Request, next: Next) -> Response {
    let header = request.headers().get(TIMEOUT).and_then(|value| value.to_str().ok());
    let Some(deadline) = header.and_then(deadline_in) else { return next.run(request).await };
    let late = |_| Status::deadline_exceeded("the call timed out; allow it longer").into_http();
    timeout_at(deadline, next.run(request)).await.unwrap_or_else(late)
}

fn deadline_in(timeout: &str) -> Option<Instant> {
    Instant::now().checked_add(duration_in(timeout)?.saturating_sub(HEAD_START))
}

/// gRPC writes a timeout as a count and one letter for its unit.
fn duration_in(timeout: &str) -> Option<Duration> {
    let (count, unit) = timeout.split_at_checked(timeout.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_hours(1),
        "M" => Duration::from_mins(1),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(count.parse().ok()?)
}
