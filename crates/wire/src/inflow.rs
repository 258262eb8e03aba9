//! Limiting the messages that clients send to a gateway, and charging them to their users.
//!
//! gRPC gathers a whole message before it hands any of it over. But each message begins with its
//! length, so the bytes of a call are watched as they pass, and one that there is no room for is
//! refused before it has been gathered.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::header::AUTHORIZATION;
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use skyweave_error::{Error, Result, invalid};
use skyweave_protocol::User;
use skyweave_protocol::stock::{Holding, Stock};
use skyweave_security::{Right, Tokens};
use tonic::Status;

use crate::link::STREAM_WINDOW_BYTES;

/// Our client sends rows 8 MiB at a time, and the largest coverage map takes 18 MB.
const LARGEST_MESSAGE_BYTES: usize = 32 << 20;

/// For the calls of one priority. A user's half is enough for 21 large tables at once.
const MEMORY_BYTES: usize = 1 << 30;

/// One message waits in the link while another is gathered and a third is worked on.
const COPIES: usize = 3;

/// A call that has sent no more than this is never refused, so pings and cancellations get through.
const FREE_BYTES: usize = 64 << 10;

/// A byte of flags, and then the length.
const PREFIX_BYTES: usize = 5;

/// The memory for messages that are on their way in.
#[derive(Clone)]
pub(crate) struct Inflow {
    tokens: Tokens,
    memory: Arc<Stock<User>>,
}

impl Inflow {
    pub(crate) fn new(tokens: Tokens) -> Self {
        Self { tokens, memory: Stock::new(MEMORY_BYTES) }
    }
}

/// Gives a call its [`Meter`]. One without a good token has none, and is refused unread.
pub(crate) async fn meter(State(inflow): State<Inflow>, call: Request, next: Next) -> Response {
    let Inflow { tokens, memory } = inflow;
    let header = call.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let token = header.and_then(|header| header.strip_prefix("Bearer "));
    let Ok(bearer) = tokens.identify(token) else { return next.run(call).await };
    let is_admin = tokens.check(token, Right::Admin).is_ok();
    let meter = Meter::new(memory.open(bearer.user.as_str().into()), is_admin);

    let (mut head, body) = call.into_parts();
    head.extensions.insert(meter.clone());
    let mut framing = Framing::default();
    let watch = move |bytes: Result<Bytes, axum::Error>| {
        let bytes = bytes.map_err(|cause| Status::from_error(cause.into()))?;
        let passed = framing.pass(&bytes, |length| meter.admit(length));
        passed.map(|()| bytes).map_err(|refusal| Status::resource_exhausted(refusal.to_string()))
    };
    next.run(Request::from_parts(head, Body::from_stream(body.into_data_stream().map(watch)))).await
}

/// What one call holds. Buffers do not shrink, so it is kept for as long as the call is being read.
#[derive(Clone)]
pub(crate) struct Meter(Arc<Mutex<Reading>>);

struct Reading {
    held: Holding<User>,
    /// A restore sends whole segments, which may be of any size.
    is_admin: bool,
    sent_bytes: usize,
    refusal: Option<Error>,
}

impl Meter {
    fn new(held: Holding<User>, is_admin: bool) -> Self {
        Self(Arc::new(Mutex::new(Reading { held, is_admin, sent_bytes: 0, refusal: None })))
    }

    /// Makes room for a message of `bytes`, and for those that may be waiting behind it.
    fn admit(&self, bytes: usize) -> Result<()> {
        let mut reading = self.0.lock();
        reading.sent_bytes = reading.sent_bytes.saturating_add(bytes);
        let waiting_bytes = reading.sent_bytes.min(STREAM_WINDOW_BYTES as usize);
        let held = reading.hold(bytes.max(waiting_bytes));
        held.inspect_err(|refusal| reading.refusal = Some(refusal.clone()))
    }

    /// Makes room for a message that has come to be widened to `bytes`.
    pub(crate) fn admit_widened(&self, bytes: usize) -> Result<()> {
        self.0.lock().hold(bytes)
    }

    /// Why the call was cut off, if this cut it off.
    pub(crate) fn refusal(&self) -> Option<Error> {
        self.0.lock().refusal.clone()
    }
}

impl Reading {
    fn hold(&mut self, bytes: usize) -> Result<()> {
        if bytes > LARGEST_MESSAGE_BYTES && !self.is_admin {
            return Err(invalid!(
                "a message is too large, at over {} MiB; send smaller batches, or shorten the names and descriptions of the columns",
                LARGEST_MESSAGE_BYTES >> 20
            ));
        }
        let more = (COPIES * bytes.min(LARGEST_MESSAGE_BYTES)).saturating_sub(self.held.amount());
        if bytes <= FREE_BYTES || more == 0 || self.held.try_take(more) {
            return Ok(());
        }
        metrics::counter!("skyweave_overloads_total").increment(1);
        Err(Error::overloaded(
            "what you are sending fills your share of the gateway's memory; try again, or send fewer tables at once",
        ))
    }
}

/// Where a stream of bytes is among its messages.
#[derive(Default)]
struct Framing {
    prefix: Vec<u8>,
    bytes_due: usize,
}

impl Framing {
    /// Follows the next `bytes`, and calls `begin` with the length of each message that they begin.
    fn pass(&mut self, mut bytes: &[u8], mut begin: impl FnMut(usize) -> Result<()>) -> Result<()> {
        loop {
            let skipped = self.bytes_due.min(bytes.len());
            self.bytes_due -= skipped;
            let Some((&byte, rest)) = bytes[skipped..].split_first() else { return Ok(()) };
            bytes = rest;
            self.prefix.push(byte);
            if let Ok([_, length @ ..]) = <[u8; PREFIX_BYTES]>::try_from(&self.prefix[..]) {
                self.prefix.clear();
                self.bytes_due = u32::from_be_bytes(length) as usize;
                begin(self.bytes_due)?;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_length_is_found_however_the_bytes_are_divided() {
        let lengths = [3, 0, 300, 1];
        let message =
            |length: u32| [&[0][..], &length.to_be_bytes(), &vec![9; length as usize]].concat();
        let stream = lengths.map(message).concat();
        for step in 1..=stream.len() {
            let (mut framing, mut found) = (Framing::default(), Vec::new());
            for bytes in stream.chunks(step) {
                let note = |length| {
                    found.push(length as u32);
                    Ok(())
                };
                framing.pass(bytes, note).unwrap();
            }
            assert_eq!(found, lengths);
        }
    }

    #[test]
    fn a_user_who_sends_many_tables_leaves_room_for_others_and_for_small_calls() {
        let memory = Stock::new(MEMORY_BYTES);
        let send = |user: &str, bytes| {
            let meter = Meter::new(memory.open(user.into()), false);
            (0..20).try_for_each(|_| meter.admit(bytes)).map(|()| meter)
        };
        let flood = Vec::from_iter((0..100).map_while(|_| send("ada", 1 << 20).ok()));
        assert_eq!(flood.len(), 21);
        assert!(send("ada", 1 << 20).is_err_and(|error| error.is_overload()));
        assert!(send("ada", 1000).is_ok() && send("vera", 1 << 20).is_ok());
        drop(flood);
        assert!(send("ada", LARGEST_MESSAGE_BYTES).is_ok());
        assert!(matches!(send("ada", LARGEST_MESSAGE_BYTES + 1), Err(Error::InvalidInput(_))));
        assert_eq!(Meter::new(memory.open("operator".into()), true).admit(500 << 20), Ok(()));
    }
}
