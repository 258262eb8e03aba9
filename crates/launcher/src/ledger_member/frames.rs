//! What passes over a connection to a member, once TLS has verified both ends.
//!
//! Each end first sends a greeting. After that come frames: a length, the number of a call, and a
//! request or a reply. A request with the number 0 has no reply, and an empty frame is a ping.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout, timeout_at};

use super::budget::Share;

/// Its last byte rises with any change to requests or replies that the build before cannot read.
/// Two builds that differ in it cannot serve together, so that takes a full stop.
pub(super) const GREETING: [u8; 8] = *b"skyledg1";

/// Large values travel in pieces, so no honest frame comes near this.
pub(super) const MOST_FRAME_BYTES: usize = 16 << 20;
/// A connection that has this much waiting to be sent takes no more requests.
const MOST_WAITING_BYTES: usize = 32 << 20;
pub(super) const BUFFER_BYTES: usize = 64 << 10;
/// A connection is closed if the other end stops for this long in the middle of sending or taking
/// a frame, because the frame holds memory that others may need.
const STALLED_AFTER: Duration = Duration::from_secs(10);
const NOTE_PROGRESS_EVERY: Duration = Duration::from_millis(50);
/// The number of the ping by which a member says that a request is reaching it, though slowly.
pub(super) const PROGRESS: u64 = 1;

/// Reads the length of the next frame's body, and the frame's number.
pub(super) async fn read_header(
    from: &mut (impl AsyncRead + Unpin),
    most_bytes: usize,
) -> io::Result<(usize, u64)> {
    let (bytes, number) = (from.read_u32_le().await? as usize, from.read_u64_le().await?);
    if bytes > most_bytes {
        return Err(io::Error::other("a frame is too large"));
    }
    Ok((bytes, number))
}

/// Reads a body. If that is slow to come, `on_progress` is called again and again while it does.
pub(super) async fn read_body<T: DeserializeOwned>(
    from: &mut (impl AsyncRead + Unpin),
    bytes: usize,
    on_progress: impl Fn(),
) -> io::Result<T> {
    let (mut body, mut last_noted) = (vec![0; bytes], Instant::now());
    for mut part in body.chunks_mut(BUFFER_BYTES) {
        let deadline = Instant::now() + STALLED_AFTER;
        while !part.is_empty() {
            if timeout_at(deadline, from.read_buf(&mut part)).await?? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            } else if last_noted.elapsed() >= NOTE_PROGRESS_EVERY {
                last_noted = Instant::now();
                on_progress();
            }
        }
    }
    postcard::from_bytes(&body).map_err(io::Error::other)
}

/// The frames that wait to be sent on one connection. Those that wait together share a write.
#[derive(Default)]
pub(super) struct Outbox {
    waiting: Mutex<(Vec<u8>, Vec<Share>)>,
    filled: Notify,
}

impl Outbox {
    pub(super) fn is_full(&self) -> bool {
        self.waiting.lock().0.len() > MOST_WAITING_BYTES
    }

    /// Adds a frame. The `shares` are given back when it has been sent.
    pub(super) fn push(
        &self,
        number: u64,
        value: &impl Serialize,
        shares: impl IntoIterator<Item = Share>,
    ) -> io::Result<()> {
        let body = postcard::to_stdvec(value).map_err(io::Error::other)?;
        let (frames, held) = &mut *self.waiting.lock();
        frames.extend((body.len() as u32).to_le_bytes());
        frames.extend(number.to_le_bytes());
        frames.extend(body);
        held.extend(shares);
        self.filled.notify_one();
        Ok(())
    }

    pub(super) fn ping(&self) -> io::Result<()> {
        self.push(0, &(), None)
    }

    /// Any frame answers a ping, so these do not pile up for a caller that reads nothing.
    pub(super) fn answer_ping(&self, number: u64) -> io::Result<()> {
        let is_idle = self.waiting.lock().0.is_empty();
        if is_idle { self.push(number, &(), None) } else { Ok(()) }
    }

    /// Returns only if the connection breaks.
    pub(super) async fn keep_sending(&self, mut to: impl AsyncWrite + Unpin) -> io::Result<()> {
        loop {
            self.filled.notified().await;
            let (frames, _shares) = std::mem::take(&mut *self.waiting.lock());
            for part in frames.chunks(BUFFER_BYTES) {
                timeout(STALLED_AFTER, to.write_all(part)).await??;
            }
            timeout(STALLED_AFTER, to.flush()).await??;
        }
    }
}
