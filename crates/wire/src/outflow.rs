//! Counting a user's calls, and charging them for replies until those have left.
//!
//! HTTP/2 takes a whole message at once, and keeps it for as long as its reader likes. So the charge
//! travels with the bytes themselves, and ends when they are dropped.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use axum::body::{Body, HttpBody};
use axum::http::HeaderMap;
use bytes::Bytes;
use hyper::body::Frame;
use skyweave_error::{Error, Result};
use skyweave_protocol::User;
use skyweave_protocol::stock::{Holding, Stock};

use crate::door::status_of;
use crate::inflow::FREE_BYTES;

/// For the calls of one priority, as is the memory.
const MOST_CALLS: usize = 2048;
const MEMORY_BYTES: usize = 384 << 20;

/// No reply is charged more than this, so that even the longest list of catalogs can be had.
const LARGEST_CHARGE_BYTES: usize = MEMORY_BYTES / 4;

/// What a query or a receipt usually has on its way out.
const SERIES_BYTES: usize = 2 << 20;

/// The calls that are under way, and the memory for their replies.
#[derive(Clone)]
pub(crate) struct Outflows {
    calls: Arc<Stock<User>>,
    memory: Arc<Stock<User>>,
}

/// One call, until the last byte of its reply has left.
#[derive(Clone)]
pub(crate) struct Outflow(Arc<Call>);

struct Call {
    user: User,
    memory: Arc<Stock<User>>,
    is_promised: AtomicBool,
    _place: Holding<User>,
}

impl Outflows {
    pub(crate) fn new() -> Self {
        Self { calls: Stock::new(MOST_CALLS), memory: Stock::new(MEMORY_BYTES) }
    }

    pub(crate) fn open(&self, user: &User) -> Result<Outflow> {
        let mut place = self.calls.open(user.clone());
        if !place.try_take(1) {
            return Err(overloaded("you have your whole share of the server's calls under way"));
        }
        let (user, memory, is_promised) = (user.clone(), self.memory.clone(), false.into());
        Ok(Outflow(Arc::new(Call { user, memory, is_promised, _place: place })))
    }
}

impl Outflow {
    /// Refuses the call now, or else never cuts its reply short. That is for calls that write, and
    /// for queries. They hold places in the gateway, which limit how many there are.
    pub(crate) fn promise(&self) -> Result<()> {
        self.charge(SERIES_BYTES)?;
        self.0.is_promised.store(true, Relaxed);
        Ok(())
    }

    /// The reply, which ends in a refusal where there is no room for it.
    pub(crate) fn watch(self, body: Body) -> Body {
        Body::new(Reply { body, outflow: self })
    }

    fn charge(&self, bytes: usize) -> Result<Option<Holding<User>>> {
        if bytes <= FREE_BYTES {
            return Ok(None);
        }
        let mut held = self.0.memory.open(self.0.user.clone());
        if held.try_take(bytes.min(LARGEST_CHARGE_BYTES)) {
            Ok(Some(held))
        } else if self.0.is_promised.load(Relaxed) {
            Ok(None)
        } else {
            Err(overloaded("replies that you have not read fill your share of the server's memory"))
        }
    }
}

fn overloaded(problem: &str) -> Error {
    metrics::counter!("skyweave_overloads_total").increment(1);
    Error::overloaded(format!("{problem}; try again, or make fewer calls at once"))
}

struct Reply {
    body: Body,
    outflow: Outflow,
}

struct Unsent {
    bytes: Bytes,
    _charges: (Outflow, Option<Holding<User>>),
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl HttpBody for Reply {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let Some(frame) = ready!(Pin::new(&mut self.body).poll_frame(context)?) else {
            return Poll::Ready(None);
        };
        let frame = match self.outflow.charge(frame.data_ref().map_or(0, Bytes::len)) {
            Ok(held) => {
                let charges = (self.outflow.clone(), held);
                frame.map_data(|bytes| Bytes::from_owner(Unsent { bytes, _charges: charges }))
            }
            Err(refusal) => {
                self.body = Body::empty();
                let mut trailers = HeaderMap::new();
                status_of(&refusal).add_header(&mut trailers).map_err(axum::Error::new)?;
                Frame::trailers(trailers)
            }
        };
        Poll::Ready(Some(Ok(frame)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}
