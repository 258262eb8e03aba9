//! The sockets under every connection: counting what crosses them, and reading them in large gulps.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use metrics::Counter;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_util::io::poll_read_buf;

/// TLS asks for only 4 KiB at a time, and each would be a system call.
const READ_AHEAD_BYTES: usize = 64 << 10;

/// A socket whose bytes are counted where it was accepted, so that the counts add up to all the
/// traffic. Where it was opened, it is itself counted for as long as it stands.
pub(crate) struct Counted {
    socket: TcpStream,
    bytes: Counter,
    open: Option<Arc<AtomicUsize>>,
    /// What has been read ahead. A quiet connection keeps no memory for this.
    unread: Bytes,
    /// Whether the last read got all that it asked for, so that more is likely to be waiting.
    is_busy: bool,
}

impl Counted {
    pub(crate) fn new(socket: TcpStream) -> Self {
        let bytes = metrics::counter!("skyweave_network_bytes_total");
        Self { socket, bytes, open: None, unread: Bytes::new(), is_busy: false }
    }

    pub(crate) fn among(socket: TcpStream, open: Arc<AtomicUsize>) -> Self {
        open.fetch_add(1, Relaxed);
        let (bytes, open) = (Counter::noop(), Some(open));
        Self { socket, bytes, open, unread: Bytes::new(), is_busy: false }
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        if let Some(open) = &self.open {
            open.fetch_sub(1, Relaxed);
        }
    }
}

impl AsyncRead for Counted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, bytes, unread, is_busy, .. } = &mut *self;
        if unread.is_empty() && !*is_busy {
            let before = into.filled().len();
            ready!(Pin::new(socket).poll_read(context, into))?;
            bytes.increment((into.filled().len() - before) as u64);
            *is_busy = into.remaining() == 0;
            return Poll::Ready(Ok(()));
        }
        if unread.is_empty() {
            let mut ahead = Vec::with_capacity(READ_AHEAD_BYTES);
            bytes.increment(ready!(poll_read_buf(Pin::new(socket), context, &mut ahead))? as u64);
            (*is_busy, *unread) = (ahead.len() >= into.remaining(), ahead.into());
        }
        // Taking the last of it frees the memory.
        into.put_slice(&unread.split_to(unread.len().min(into.remaining())));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Counted {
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
        let written = ready!(Pin::new(&mut self.socket).poll_write_vectored(context, parts))?;
        self.bytes.increment(written as u64);
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
