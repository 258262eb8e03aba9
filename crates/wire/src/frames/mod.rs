//! Calls between a cluster's own servers, as plain frames on a lasting TLS connection.
//!
//! A call is one parcel each way, so it needs none of gRPC's headers, trailers or windows. Both ends
//! have shown the cluster's certificates before the first frame is read. Senders and other clients
//! never get here. See journal/0240-plain-frames-between-servers.md.
//!
//! ```text
//! frame = kind: u8, call: u64, the note's length: u32, the whole parcel's length: u32, bytes
//! ```
//!
//! A large parcel goes in several frames, and the calls take turns, so it holds up no small one.

mod calling;
mod serving;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::time::Duration;

use arrow_flight::FlightData;
use bytes::{Buf, BufMut, Bytes};
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

pub(crate) use self::calling::{Dial, Line};
pub(crate) use self::serving::serve;
use crate::parcel::LARGEST_PARCEL_BYTES;

/// This much takes about 2 ms on a slow link, and is all that one call sends in its turn.
const FRAME_BYTES: usize = 128 << 10;

const HEAD_BYTES: usize = 17;

/// The kinds of frame. Only a part of a parcel has any bytes after its head.
const PART: u8 = 1;
const CANCEL: u8 = 2;
const PING: u8 = 3;
const PONG: u8 = 4;

/// Either end of a connection.
pub(crate) trait Duplex: AsyncRead + AsyncWrite + Unpin + Send {}

impl<Stream: AsyncRead + AsyncWrite + Unpin + Send> Duplex for Stream {}

/// When a connection is given up. That only clears it away, and failover does not wait for it.
#[derive(Clone, Copy)]
pub(crate) struct KeepAlive {
    /// The other end is pinged once it has been silent for this long.
    pub(crate) every: Duration,
    /// It then has this long to send anything at all.
    pub(crate) timeout: Duration,
}

/// What the other end has said of a call.
enum Received {
    Parcel(FlightData),
    Cancellation,
}

/// A parcel, or a frame that has none, and what has yet to be sent of it.
struct Outgoing {
    kind: u8,
    call: u64,
    lengths: [u32; 2],
    unsent: [Bytes; 2],
}

impl Outgoing {
    fn signal(kind: u8, call: u64) -> Self {
        Self { kind, call, lengths: [0; 2], unsent: Default::default() }
    }

    fn parcel(call: u64, parcel: FlightData) -> Result<Self> {
        let FlightData { app_metadata: note, data_body: body, .. } = parcel;
        let bytes = note.len() + body.len();
        if bytes > LARGEST_PARCEL_BYTES {
            return Err(Error::unavailable(format!(
                "a message of {bytes} bytes is too large to send; ask for less at once"
            )));
        }
        let lengths = [note.len() as u32, bytes as u32];
        Ok(Self { kind: PART, call, lengths, unsent: [note, body] })
    }

    /// Adds the next frame to `parts`, and says how long it is.
    fn take_frame(&mut self, parts: &mut Vec<Bytes>) -> usize {
        let mut head = Vec::with_capacity(HEAD_BYTES);
        head.put_u8(self.kind);
        head.put_u64_le(self.call);
        self.lengths.iter().for_each(|&length| head.put_u32_le(length));
        parts.push(head.into());
        let mut bytes = 0;
        for unsent in &mut self.unsent {
            let part = unsent.split_to(unsent.len().min(FRAME_BYTES - bytes));
            bytes += part.len();
            parts.extend((!part.is_empty()).then_some(part));
        }
        HEAD_BYTES + bytes
    }
}

/// One end of a connection, as the calls on it share it.
#[derive(Default)]
struct End {
    waiting: Mutex<VecDeque<Outgoing>>,
    filled: Notify,
    last_heard: Mutex<Option<Instant>>,
    heard: Notify,
}

impl End {
    fn send(&self, outgoing: Outgoing) {
        self.waiting.lock().push_back(outgoing);
        self.filled.notify_one();
    }

    /// Drops what has yet to be sent of a call's parcel, and says whether that was all of it.
    fn withdraw(&self, call: u64) -> bool {
        let mut waiting = self.waiting.lock();
        let place = waiting.iter().position(|next| (next.kind, next.call) == (PART, call));
        place.and_then(|place| waiting.remove(place)).is_some_and(|withdrawn| {
            withdrawn.unsent.iter().map(Bytes::len).sum::<usize>() == withdrawn.lengths[1] as usize
        })
    }

    /// Sends and receives until the connection breaks.
    async fn carry(
        &self,
        stream: impl Duplex,
        receive: impl FnMut(u64, Received),
    ) -> io::Result<Infallible> {
        let (from, to) = tokio::io::split(stream);
        // The order is random, so that neither direction can use up every turn of the task.
        tokio::select! {
            ended = self.keep_receiving(from, receive) => ended,
            ended = self.keep_sending(to) => ended,
        }
    }

    /// Frames that wait together share a write.
    async fn keep_sending(&self, mut to: impl AsyncWrite + Unpin) -> io::Result<Infallible> {
        loop {
            let parts = self.take_frames();
            if parts.is_empty() {
                to.flush().await?;
                self.filled.notified().await;
            }
            let mut slices = Vec::from_iter(parts.iter().map(|part| IoSlice::new(part)));
            let mut unwritten = &mut slices[..];
            while !unwritten.is_empty() {
                match to.write_vectored(unwritten).await? {
                    0 => return Err(io::ErrorKind::WriteZero.into()),
                    written => IoSlice::advance_slices(&mut unwritten, written),
                }
            }
        }
    }

    fn take_frames(&self) -> Vec<Bytes> {
        let (mut waiting, mut parts, mut bytes) = (self.waiting.lock(), Vec::new(), 0);
        while bytes < FRAME_BYTES
            && let Some(mut next) = waiting.pop_front()
        {
            bytes += next.take_frame(&mut parts);
            if !next.unsent.iter().all(Bytes::is_empty) {
                waiting.push_back(next);
            }
        }
        parts
    }

    /// Each parcel is read straight into memory of its own size.
    async fn keep_receiving(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut receive: impl FnMut(u64, Received),
    ) -> io::Result<Infallible> {
        let (mut unfinished, mut head) = (HashMap::<u64, Vec<u8>>::new(), [0; HEAD_BYTES]);
        loop {
            from.read_exact(&mut head).await?;
            self.note_heard();
            let mut fields = &head[..];
            let (kind, call) = (fields.get_u8(), fields.get_u64_le());
            let (note_bytes, bytes) = (fields.get_u32_le() as usize, fields.get_u32_le() as usize);
            match kind {
                PART if note_bytes <= bytes && bytes <= LARGEST_PARCEL_BYTES => {}
                CANCEL => {
                    unfinished.remove(&call);
                    receive(call, Received::Cancellation);
                    continue;
                }
                // Any frame answers a ping, so answers do not pile up for an end that reads nothing.
                PING if self.waiting.lock().is_empty() => {
                    self.send(Outgoing::signal(PONG, 0));
                    continue;
                }
                PING | PONG => continue,
                _ => return Err(io::Error::other("the other end speaks another protocol")),
            }
            let mut parcel = unfinished.remove(&call).unwrap_or_else(|| Vec::with_capacity(bytes));
            let frame_end = bytes.min(parcel.len() + FRAME_BYTES);
            while let Some(due @ 1..) = frame_end.checked_sub(parcel.len()) {
                if from.read_buf(&mut (&mut parcel).limit(due)).await? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                self.note_heard();
            }
            if parcel.len() < bytes {
                unfinished.insert(call, parcel);
                continue;
            }
            let mut body = Bytes::from(parcel);
            let parcel = FlightData::new().with_app_metadata(body.split_to(note_bytes));
            receive(call, Received::Parcel(parcel.with_data_body(body)));
        }
    }

    fn note_heard(&self) {
        *self.last_heard.lock() = Some(Instant::now());
        self.heard.notify_waiters();
    }

    /// Waits until the other end has been silent for a while. If `is_needed` then says so, this pings
    /// it, and fails unless it answers.
    async fn outlast_silence(
        &self,
        KeepAlive { every, timeout: patience }: KeepAlive,
        is_needed: impl Fn() -> bool,
    ) -> io::Result<()> {
        sleep(every).await;
        let last_heard = || *self.last_heard.lock();
        while let Some(at) = last_heard().filter(|at| at.elapsed() < every) {
            sleep_until(at + every).await;
        }
        if is_needed() {
            let answer = self.heard.notified();
            self.send(Outgoing::signal(PING, 0));
            timeout(patience, answer).await.map_err(|_| io::Error::other("it fell silent"))?;
        }
        Ok(())
    }
}
