//! What passes over a connection to a member, once TLS has verified both ends.
//!
//! Each end first sends a greeting. After that come frames: a length, the number of a call, and a
//! request or a reply. A request with the number 0 has no reply, and an empty frame is a ping.

use std::io;

use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

/// Its last byte rises with any change to requests or replies.
pub(super) const GREETING: [u8; 8] = *b"skyledg1";

/// Large values travel in pieces, so no honest frame comes near this.
const MOST_FRAME_BYTES: usize = 16 << 20;
/// A connection that has this much waiting to be sent takes no more.
const MOST_WAITING_BYTES: usize = 32 << 20;
pub(super) const BUFFER_BYTES: usize = 64 << 10;

/// Reads the next frame into `body`, and gives its number.
pub(super) async fn read_frame(
    from: &mut (impl AsyncRead + Unpin),
    body: &mut Vec<u8>,
) -> io::Result<u64> {
    let (bytes, number) = (from.read_u32_le().await? as usize, from.read_u64_le().await?);
    if bytes > MOST_FRAME_BYTES {
        return Err(io::Error::other("a frame is too large"));
    }
    body.resize(bytes, 0);
    from.read_exact(body).await.map(|_| number)
}

/// The frames that wait to be sent on one connection. Those that wait together share a write.
#[derive(Default)]
pub(super) struct Outbox {
    waiting: Mutex<Vec<u8>>,
    filled: Notify,
}

impl Outbox {
    pub(super) fn is_full(&self) -> bool {
        self.waiting.lock().len() > MOST_WAITING_BYTES
    }

    pub(super) fn push(&self, number: u64, value: &impl Serialize) -> io::Result<()> {
        let body = postcard::to_stdvec(value).map_err(io::Error::other)?;
        let mut waiting = self.waiting.lock();
        waiting.extend((body.len() as u32).to_le_bytes());
        waiting.extend(number.to_le_bytes());
        waiting.extend(body);
        self.filled.notify_one();
        Ok(())
    }

    pub(super) fn ping(&self) -> io::Result<()> {
        self.push(0, &())
    }

    /// Returns only if the connection breaks.
    pub(super) async fn keep_sending(&self, mut to: impl AsyncWrite + Unpin) -> io::Result<()> {
        loop {
            self.filled.notified().await;
            let frames = std::mem::take(&mut *self.waiting.lock());
            to.write_all(&frames).await?;
            to.flush().await?;
        }
    }
}
