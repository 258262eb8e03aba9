//! HTTP/2 with a caller who has no certificate.
//!
//! The library keeps each frame until it is asked for. A frame of one byte then takes 256, and may
//! pin the whole buffer that it came in, and no window counts either. So only a few frames are read
//! at a time, and all of them have been copied out or thrown away before the next are read.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::HttpBody;
use axum::http::Request;
use axum::response::Response;
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt};
use futures::stream::{FuturesUnordered, StreamExt};
use h2::server::{Builder, Connection, SendResponse};
use h2::{Ping, PingPong, Reason, RecvStream};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, sleep, sleep_until};

use crate::corked::Corked;
use crate::link::{CONNECTION_WINDOW_BYTES, MOST_EARLY_RESETS, STREAM_WINDOW_BYTES};

/// A client holds further calls back.
const MOST_CALLS_AT_ONCE: u32 = 256;
const LARGEST_FRAME_BYTES: u32 = 64 << 10;
const LARGEST_HEADERS_BYTES: u32 = 16 << 10;

const FRAMES_AT_A_TIME: usize = 64;

/// A connection begins with fixed words, and each frame with its length and six more bytes.
const PREFACE_BYTES: usize = 24;
const FRAME_HEAD_BYTES: usize = 9;

/// Takes one call's frames as they come. It must never leave one waiting.
pub(crate) type Reader = BoxFuture<'static, ()>;

/// The serving end of one connection.
pub(crate) struct Conversation<Link> {
    connection: Connection<Paced<Corked<Link>>, Bytes>,
    link: Corked<Link>,
    pace: Arc<Pace>,
    readers: FuturesUnordered<Reader>,
    pinging: BoxFuture<'static, ()>,
}

impl<Link: AsyncRead + AsyncWrite + Unpin> Conversation<Link> {
    pub(crate) async fn begin(link: Link, keep_alive_every: Duration) -> io::Result<Self> {
        let [last_read, last_written] = [Instant::now(); 2].map(Mutex::new);
        let pace = Arc::new(Pace { frames_left: FRAMES_AT_A_TIME.into(), last_read, last_written });
        let (link, head) = (Corked::new(link), Vec::new());
        let paced =
            Paced { link: link.clone(), pace: pace.clone(), head, bytes_due: PREFACE_BYTES };
        let handshake = Builder::new()
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_concurrent_streams(MOST_CALLS_AT_ONCE)
            .max_frame_size(LARGEST_FRAME_BYTES)
            .max_header_list_size(LARGEST_HEADERS_BYTES)
            .max_pending_accept_reset_streams(MOST_EARLY_RESETS)
            .handshake(paced);
        let mut connection = handshake.await.map_err(io::Error::other)?;
        let pings = connection.ping_pong().ok_or(io::ErrorKind::Unsupported)?;
        let pinging = keep_pinging(pings, pace.clone(), keep_alive_every).boxed();
        Ok(Self { connection, link, pace, readers: FuturesUnordered::new(), pinging })
    }

    /// Hands each call to `take`, until the connection ends. This may be dropped and called again.
    pub(crate) async fn serve(
        &mut self,
        take: impl Fn(Request<RecvStream>, SendResponse<Bytes>) -> Option<Reader>,
    ) {
        poll_fn(|context| {
            self.pace.frames_left.store(FRAMES_AT_A_TIME, Relaxed);
            self.link.cork();
            while let Poll::Ready(call) = self.connection.poll_accept(context) {
                let Some(Ok((call, responder))) = call else { return Poll::Ready(()) };
                self.readers.extend(take(call, responder));
            }
            if let Poll::Ready(Err(_)) = self.link.uncork(context) {
                return Poll::Ready(());
            }
            // The runtime must not cut the readers' turn short, for the next turn reads more.
            let mut readers = unconstrained(poll_fn(|context| {
                while ready!(self.readers.poll_next_unpin(context)).is_some() {}
                Poll::Ready(())
            }));
            let _ = readers.poll_unpin(context);
            self.pinging.poll_unpin(context)
        })
        .await;
    }

    /// Tells the caller to begin no more calls.
    pub(crate) fn announce_end(&mut self) {
        self.connection.graceful_shutdown();
    }
}

/// Has a quiet connection carry something both ways, for each end gives up a [silent](crate::silence) one.
/// One that carries calls needs no pings, which for a camera's senders would be a packet in four.
async fn keep_pinging(mut pings: PingPong, pace: Arc<Pace>, every: Duration) {
    loop {
        let due = Instant::min(*pace.last_read.lock(), *pace.last_written.lock()) + every;
        if Instant::now() < due {
            sleep_until(due).await;
        } else if pings.ping(Ping::opaque()).await.is_err() {
            return;
        } else {
            // On a slow link the answer comes long after the ping was written.
            sleep(every).await;
        }
    }
}

/// Makes and sends a `response`, as fast as the caller takes it. It is dropped if the caller gives up.
pub(crate) async fn respond(
    mut responder: SendResponse<Bytes>,
    response: impl Future<Output = Response>,
) -> Option<()> {
    let (head, mut body) = tokio::select! {
        biased;
        _ = poll_fn(|context| responder.poll_reset(context)) => return None,
        response = response => response.into_parts(),
    };
    let is_empty = body.is_end_stream();
    let mut stream = responder.send_response(Response::from_parts(head, ()), is_empty).ok()?;
    if is_empty {
        return Some(());
    }
    loop {
        let frame = tokio::select! {
            biased;
            _ = poll_fn(|context| stream.poll_reset(context)) => return None,
            frame = poll_fn(|context| Pin::new(&mut body).poll_frame(context)) => frame,
        };
        let bytes = match frame.map(|frame| frame.map(|frame| frame.into_data())) {
            Some(Ok(Ok(bytes))) => bytes,
            Some(Ok(Err(last))) => return stream.send_trailers(last.into_trailers().ok()?).ok(),
            None => return stream.send_data(Bytes::new(), true).ok(),
            Some(Err(_)) => {
                stream.send_reset(Reason::INTERNAL_ERROR);
                return None;
            }
        };
        // There is room for one more byte once most of the earlier ones have left.
        stream.reserve_capacity(1);
        while stream.capacity() == 0 {
            poll_fn(|context| stream.poll_capacity(context)).await?.ok()?;
        }
        stream.send_data(bytes, false).ok()?;
    }
}

/// What a conversation and its link tell one another.
struct Pace {
    /// How many more frames may begin in this turn.
    frames_left: AtomicUsize,
    last_read: Mutex<Instant>,
    last_written: Mutex<Instant>,
}

/// A link that gives no more frames in one turn than its [`Pace`] allows.
struct Paced<Link> {
    link: Link,
    pace: Arc<Pace>,
    /// What has come of the next frame's head.
    head: Vec<u8>,
    /// What has yet to come of this frame.
    bytes_due: usize,
}

impl<Link> Paced<Link> {
    /// Follows the next `bytes`, and says how many frames they begin.
    fn count_frames(&mut self, mut bytes: &[u8]) -> usize {
        let mut frames = 0;
        loop {
            let skipped = self.bytes_due.min(bytes.len());
            self.bytes_due -= skipped;
            let Some((&byte, rest)) = bytes[skipped..].split_first() else { return frames };
            bytes = rest;
            self.head.push(byte);
            if let Ok([a, b, c, ..]) = <[u8; FRAME_HEAD_BYTES]>::try_from(&self.head[..]) {
                self.head.clear();
                self.bytes_due = u32::from_be_bytes([0, a, b, c]) as usize;
                frames += 1;
            }
        }
    }
}

impl<Link: AsyncRead + Unpin> AsyncRead for Paced<Link> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let frames_left = self.pace.frames_left.load(Relaxed);
        if frames_left == 0 {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let most_bytes = buffer.remaining().min(self.bytes_due + frames_left * FRAME_HEAD_BYTES);
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(most_bytes));
        ready!(Pin::new(&mut self.link).poll_read(context, &mut part))?;
        let (bytes, frames) = (part.filled().len(), self.count_frames(part.filled()));
        buffer.advance(bytes);
        *self.pace.last_read.lock() = Instant::now();
        self.pace.frames_left.store(frames_left.saturating_sub(frames), Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl<Link: AsyncWrite + Unpin> AsyncWrite for Paced<Link> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.link).poll_write_vectored(context, parts));
        *self.pace.last_written.lock() = Instant::now();
        Poll::Ready(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.link.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.link).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.link).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use axum::body::Body;
    use h2::client::SendRequest;
    use tokio::io::{duplex, join, split};
    use tokio_util::io::InspectWriter;

    use super::*;

    const EVERY: Duration = Duration::from_secs(5);

    /// The lengths of a server's writes.
    type Writes = Arc<Mutex<Vec<usize>>>;

    /// A caller of a server that answers each call with 5 kB.
    async fn connect() -> (SendRequest<Bytes>, Writes) {
        let ((near, far), writes) = (duplex(1 << 20), Writes::default());
        let ((reading, writing), noted) = (split(far), writes.clone());
        let note = move |bytes: &[u8]| noted.lock().push(bytes.len());
        let link = join(reading, InspectWriter::new(writing, note));
        let take = |_, responder| {
            tokio::spawn(respond(responder, async { Response::new(Body::from(vec![7; 5000])) }));
            None
        };
        tokio::spawn(
            async move { Conversation::begin(link, EVERY).await.unwrap().serve(take).await },
        );
        let (caller, connection) = h2::client::handshake(near).await.unwrap();
        tokio::spawn(connection);
        sleep(EVERY / 10).await;
        writes.lock().clear();
        (caller, writes)
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_reply_is_one_write_and_only_a_quiet_connection_is_pinged() {
        const PING_BYTES: usize = FRAME_HEAD_BYTES + 8;
        let (mut caller, writes) = connect().await;
        for _ in 0..5 {
            sleep(EVERY / 2).await;
            let call = Request::get("http://localhost/").body(()).unwrap();
            let mut reply = caller.send_request(call, true).unwrap().0.await.unwrap().into_body();
            while reply.data().await.is_some() {}
            assert!(matches!(std::mem::take(&mut *writes.lock())[..], [bytes] if bytes > 5000));
        }
        sleep(3 * EVERY + EVERY / 2).await;
        assert_eq!(*writes.lock(), [PING_BYTES; 3]);
    }
}
