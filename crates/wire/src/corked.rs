//! Joining the writes of one turn, so that a small reply leaves in one packet.
//!
//! HTTP/2's library writes each frame of data by itself, and then the frame that ends the call. On a
//! small machine that second packet costs both ends more than encoding the reply did.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Anything longer takes several packets anyway, and is not worth copying.
const MOST_HELD_BYTES: usize = 32 << 10;

/// A link that holds short writes back between [`Corked::cork`] and [`Corked::uncork`].
pub(crate) struct Corked<Link>(Arc<Mutex<Holding<Link>>>);

struct Holding<Link> {
    link: Link,
    is_corked: bool,
    /// A quiet connection keeps no memory for this.
    held: BytesMut,
}

impl<Link> Clone for Corked<Link> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<Link: AsyncWrite + Unpin> Corked<Link> {
    pub(crate) fn new(link: Link) -> Self {
        Self(Arc::new(Mutex::new(Holding { link, is_corked: false, held: BytesMut::new() })))
    }

    pub(crate) fn cork(&self) {
        self.0.lock().is_corked = true;
    }

    /// Sends what was held back. If the link is full, the task is woken to call this again.
    pub(crate) fn uncork(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.lock().is_corked = false;
        Pin::new(self).poll_flush(context)
    }
}

impl<Link: AsyncWrite + Unpin> Holding<Link> {
    fn send_held(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.held.is_empty() {
            match ready!(Pin::new(&mut self.link).poll_write(context, &self.held))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => self.held.advance(written),
            }
        }
        self.held = BytesMut::new();
        Poll::Ready(Ok(()))
    }
}

impl<Link: AsyncRead + Unpin> AsyncRead for Corked<Link> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().link).poll_read(context, buffer)
    }
}

impl<Link: AsyncWrite + Unpin> AsyncWrite for Corked<Link> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        const ROOM_FOR_THE_END_BYTES: usize = 64;
        let (mut holding, bytes) = (self.0.lock(), parts.iter().map(|part| part.len()).sum());
        if holding.is_corked && holding.held.len() + bytes <= MOST_HELD_BYTES {
            if holding.held.is_empty() {
                holding.held.reserve(bytes + ROOM_FOR_THE_END_BYTES);
            }
            parts.iter().for_each(|part| holding.held.extend_from_slice(part));
            return Poll::Ready(Ok(bytes));
        }
        ready!(holding.send_held(context))?;
        Pin::new(&mut holding.link).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut holding = self.0.lock();
        if holding.is_corked {
            return Poll::Ready(Ok(()));
        }
        ready!(holding.send_held(context))?;
        Pin::new(&mut holding.link).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut holding = self.0.lock();
        ready!(holding.send_held(context))?;
        Pin::new(&mut holding.link).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn short_writes_wait_for_the_end_of_their_turn_and_all_arrive_in_order() {
        let (near, mut far) = duplex(1000);
        let mut near = Corked::new(near);
        let lengths = [10, 5000, 1, MOST_HELD_BYTES, 7];
        let writes = Vec::from_iter((0..).zip(lengths).map(|(byte, length)| vec![byte; length]));
        near.cork();
        for bytes in &writes[..3] {
            near.write_all(bytes).await.unwrap();
            near.flush().await.unwrap();
        }
        assert!(far.read_u8().now_or_never().is_none());
        let send = async {
            for bytes in &writes[3..] {
                near.write_all(bytes).await.unwrap();
            }
            poll_fn(|context| near.uncork(context)).await.unwrap();
        };
        let mut received = vec![0; lengths.iter().sum()];
        tokio::join!(send, far.read_exact(&mut received)).1.unwrap();
        assert_eq!(received, writes.concat());
    }
}
