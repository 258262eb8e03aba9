//! Limiting the messages that the holders of tokens and passes send, and charging them to their users.
//!
//! gRPC gathers a whole message before it hands any of it over. But each message begins with its
//! length, so the bytes of a call are watched as they pass, and one that there is no room for is
//! refused before it has been gathered.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, Stream, stream};
use h2::RecvStream;
use parking_lot::Mutex;
use skyweave_error::{Error, Result, invalid};
use skyweave_protocol::User;
use skyweave_protocol::stock::{Holding, Stock};
use tokio::sync::mpsc::{Sender, channel};
use tonic::Status;

use crate::conversation::Reader;
use crate::door::status_of;
use crate::grpc::PREFIX_BYTES;
use crate::link::STREAM_WINDOW_BYTES;

/// Our client sends rows 8 MiB at a time, and the largest coverage map takes 18 MB.
const LARGEST_MESSAGE_BYTES: usize = 32 << 20;

/// A visit of 128 MiB in one order, with its margins. One that is larger still goes through a gateway.
const LARGEST_DELIVERY_BYTES: usize = 160 << 20;

/// A delivery's note is its sealed order. But a node decodes any note before it can refuse it.
const LARGEST_DELIVERY_NOTE_BYTES: usize = 8 << 20;

/// For the calls of one priority. A user's half is enough for 21 large tables at once.
const MEMORY_BYTES: usize = 1 << 30;

/// One message waits in the link while another is gathered and a third is worked on.
const COPIES: usize = 3;

/// A call that has sent no more than this is never refused, so pings and cancellations get through.
pub(crate) const FREE_BYTES: usize = 64 << 10;

/// A note's short numbers and strings take about this many times as much once they are decoded.
const NOTE_GROWTH: usize = 16;

/// The longest notes are coverage maps, which do not grow.
const LARGEST_NOTE_CHARGE_BYTES: usize = MEMORY_BYTES / 4;

/// Frames are joined into chunks of about this size, and so many of those lie ready for the handler.
const CHUNK_BYTES: usize = 64 << 10;
const READY_CHUNKS: usize = 8;

/// The memory for messages that are on their way in.
#[derive(Clone)]
pub(crate) struct Inflow {
    memory: Arc<Stock<User>>,
    limits: Limits,
}

#[derive(Clone, Copy)]
struct Limits {
    message_bytes: usize,
    note_bytes: usize,
}

impl Inflow {
    pub(crate) fn of_a_gateway() -> Self {
        let limits =
            Limits { message_bytes: LARGEST_MESSAGE_BYTES, note_bytes: LARGEST_MESSAGE_BYTES };
        Self { memory: Stock::new(MEMORY_BYTES), limits }
    }

    pub(crate) fn of_a_node() -> Self {
        let limits = Limits {
            message_bytes: LARGEST_DELIVERY_BYTES,
            note_bytes: LARGEST_DELIVERY_NOTE_BYTES,
        };
        Self { memory: Stock::new(MEMORY_BYTES), limits }
    }

    /// The meter of a new call.
    pub(crate) fn open(&self, user: &User, is_admin: bool) -> Meter {
        let (held, limits) = (self.memory.open(user.clone()), self.limits);
        let reading = Reading { held, limits, is_admin, sent_bytes: 0, refusal: None };
        Meter(Arc::new(Mutex::new(reading)))
    }
}

/// What one call holds. Buffers do not shrink, so it is kept for as long as the call is being read.
#[derive(Clone)]
pub(crate) struct Meter(Arc<Mutex<Reading>>);

struct Reading {
    held: Holding<User>,
    limits: Limits,
    /// A restore sends whole segments, which may be of any size.
    is_admin: bool,
    sent_bytes: usize,
    refusal: Option<Error>,
}

type Chunks = Sender<Result<Bytes, Status>>;

impl Meter {
    /// The call's body, and the reader that fills it from `frames`. The body is cut off when there
    /// is no room for it, or by a `revocation`.
    pub(crate) fn watch<Revocation: Future<Output = Error> + Send + 'static>(
        &self,
        frames: RecvStream,
        revocation: Revocation,
    ) -> (impl Stream<Item = Result<Bytes, Status>> + Unpin + use<Revocation>, Reader) {
        let (meter, (chunks, mut read)) = (self.clone(), channel(READY_CHUNKS));
        let reader = async move {
            // A request that has come whole then sets no timer.
            let refusal = tokio::select! {
                biased;
                passed = meter.pass_on(frames, &chunks) => passed.err()?,
                denial = revocation => denial,
                () = chunks.closed() => return None,
            };
            let status = status_of(&refusal);
            meter.0.lock().refusal = Some(refusal);
            chunks.send(Err(status)).await.ok()
        };
        (stream::poll_fn(move |context| read.poll_recv(context)), reader.map(drop).boxed())
    }

    /// Takes every frame at once, but lets the caller send more only as fast as the handler reads.
    async fn pass_on(&self, mut frames: RecvStream, chunks: &Chunks) -> Result<()> {
        let (mut framing, mut waiting) = (Framing::default(), VecDeque::<Vec<u8>>::new());
        let mut is_open = true;
        loop {
            tokio::select! {
                biased;
                frame = frames.data(), if is_open => {
                    let Some(frame) = frame else {
                        is_open = false;
                        continue;
                    };
                    let bytes = frame.map_err(|cause| {
                        Error::unavailable(format!("the link failed ({cause}); try again"))
                    })?;
                    framing.pass(&bytes, |length| self.admit(length))?;
                    match waiting.back_mut() {
                        Some(last) if last.len() < CHUNK_BYTES => last.extend_from_slice(&bytes),
                        _ => waiting.push_back(bytes.to_vec()),
                    }
                }
                Ok(room) = chunks.reserve(), if !waiting.is_empty() => {
                    let chunk = waiting.pop_front().unwrap_or_default();
                    // This fails only for a call that has been reset.
                    drop(frames.flow_control().release_capacity(chunk.len()));
                    room.send(Ok(chunk.into()));
                }
                else => return Ok(()),
            }
        }
    }

    /// Makes room for a message of `bytes`, and for those that may be waiting behind it.
    fn admit(&self, bytes: usize) -> Result<()> {
        let mut reading = self.0.lock();
        reading.sent_bytes = reading.sent_bytes.saturating_add(PREFIX_BYTES + bytes);
        let waiting_bytes = reading.sent_bytes.min(STREAM_WINDOW_BYTES as usize);
        reading.hold_message(bytes.max(waiting_bytes))
    }

    /// Makes room to decode a parcel whose note has `note_bytes`, and whose body has `wide_bytes`.
    pub(crate) fn admit_parcel(&self, note_bytes: usize, wide_bytes: usize) -> Result<()> {
        let mut reading = self.0.lock();
        reading.check(note_bytes, reading.limits.note_bytes)?;
        if note_bytes > FREE_BYTES {
            reading.hold(note_bytes.saturating_mul(NOTE_GROWTH).min(LARGEST_NOTE_CHARGE_BYTES))?;
        }
        reading.hold_message(wide_bytes)
    }

    pub(crate) fn is_admin(&self) -> bool {
        self.0.lock().is_admin
    }

    /// Why the call was cut off, if this cut it off.
    pub(crate) fn refusal(&self) -> Option<Error> {
        self.0.lock().refusal.clone()
    }
}

impl Reading {
    fn check(&self, bytes: usize, largest_bytes: usize) -> Result<()> {
        if bytes > largest_bytes && !self.is_admin {
            return Err(invalid!(
                "a message is too large, at over {} MiB; send smaller batches, or shorten the names and descriptions of the columns",
                largest_bytes >> 20
            ));
        }
        Ok(())
    }

    fn hold_message(&mut self, bytes: usize) -> Result<()> {
        let largest_bytes = self.limits.message_bytes;
        self.check(bytes, largest_bytes)?;
        if bytes <= FREE_BYTES { Ok(()) } else { self.hold(COPIES * bytes.min(largest_bytes)) }
    }

    /// Sees to it that the call holds at least `bytes`.
    fn hold(&mut self, bytes: usize) -> Result<()> {
        let more = bytes.saturating_sub(self.held.amount());
        if more == 0 || self.held.try_take(more) {
            return Ok(());
        }
        metrics::counter!("skyweave_overloads_total").increment(1);
        Err(Error::overloaded(
            "what you are sending fills your share of the server's memory; try again, or send fewer tables at once",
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
        let inflow = Inflow::of_a_gateway();
        let send = |user: &str, bytes| {
            let meter = inflow.open(&user.into(), false);
            (0..20).try_for_each(|_| meter.admit(bytes)).map(|()| meter)
        };
        let flood = Vec::from_iter((0..100).map_while(|_| send("ada", 1 << 20).ok()));
        assert_eq!(flood.len(), 21);
        assert!(send("ada", 1 << 20).is_err_and(|error| error.is_overload()));
        assert!(send("ada", 1000).is_ok() && send("vera", 1 << 20).is_ok());
        drop(flood);
        assert!(send("ada", LARGEST_MESSAGE_BYTES).is_ok());
        assert!(matches!(send("ada", LARGEST_MESSAGE_BYTES + 1), Err(Error::InvalidInput(_))));
        assert_eq!(inflow.open(&"operator".into(), true).admit(500 << 20), Ok(()));
    }
}
