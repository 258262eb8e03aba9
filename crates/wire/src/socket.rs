//! The sockets under every connection: counting what crosses them, and reading them in large gulps.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{AbortHandle, BoxFuture, FusedFuture, FutureExt, Shared, abortable};
use metrics::Counter;
use parking_lot::Mutex;
use skyweave_security::{has_moved, until_moved};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use tokio_util::io::poll_read_buf;

use crate::silence::Silence;

/// TLS asks for only 4 KiB at a time, and each would be a system call.
const READ_AHEAD_BYTES: usize = 64 << 10;

/// A name server that is slower than this holds up no operator. A move is then seen a little later.
const TIME_FOR_A_LOOK_UP: Duration = Duration::from_secs(1);

/// What the sockets of one link have in common.
#[derive(Default)]
pub(crate) struct Sockets {
    /// How many stand.
    pub(crate) open: AtomicUsize,
    /// How many of those [may be dead](Silence::is_in_doubt).
    in_doubt: AtomicUsize,
    /// Whether their host name has been seen to lead to another machine.
    pub(crate) has_moved: AtomicBool,
    last_sign_of_life: Mutex<Option<Instant>>,
    far_end: Mutex<Option<FarEnd>>,
}

/// The machine that a link's sockets lead to. One look-up of its name does for all.
#[derive(Clone)]
struct FarEnd {
    peer: SocketAddr,
    /// It ends when the name no longer leads there,
    moved: Shared<BoxFuture<'static, ()>>,
    /// or when this is aborted by someone who has seen that first.
    watch: AbortHandle,
}

impl FarEnd {
    fn new(address: String, peer: SocketAddr) -> Self {
        let (moved, watch) = abortable(async move { until_moved(&address, peer).await });
        Self { peer, moved: moved.map(drop).boxed().shared(), watch }
    }

    fn has_moved(&self) -> bool {
        self.watch.is_aborted() || self.moved.is_terminated() || self.moved.peek().is_some()
    }
}

impl Sockets {
    /// How long ago any of them had a [sign of life](Silence).
    pub(crate) fn quiet_for(&self) -> Duration {
        self.last_sign_of_life.lock().map_or(Duration::MAX, |then| then.elapsed())
    }

    /// Looks their `address` up now. If it leads to another machine, nothing more goes to the old one.
    pub(crate) async fn look_up_again(&self, address: &str) {
        let Some(far_end) = self.far_end.lock().clone() else { return };
        if timeout(TIME_FOR_A_LOOK_UP, has_moved(address, far_end.peer)).await == Ok(true) {
            far_end.watch.abort();
        }
    }

    /// Whether one of them may be dead. A router can forget a connection and still make new ones.
    pub(crate) fn is_any_in_doubt(&self) -> bool {
        self.in_doubt.load(Relaxed) > 0
    }
}

/// A socket whose bytes are counted where it was accepted, so that the counts add up to all the
/// traffic. Where it was opened, it is itself counted for as long as it stands.
pub(crate) struct Counted {
    socket: TcpStream,
    bytes: Counter,
    link: Option<Arc<Sockets>>,
    /// What has been read ahead. A quiet connection keeps no memory for this.
    unread: Bytes,
    /// Whether the last read got all that it asked for, so that more is likely to be waiting.
    is_busy: bool,
    silence: Option<Silence>,
    /// Whether its link counts it as in doubt.
    is_in_doubt: bool,
    far_end: Option<FarEnd>,
}

impl Counted {
    pub(crate) fn new(socket: TcpStream) -> Self {
        let bytes = metrics::counter!("skyweave_network_bytes_total");
        Self::with(socket, bytes, None)
    }

    pub(crate) fn among(socket: TcpStream, link: Arc<Sockets>) -> Self {
        link.open.fetch_add(1, Relaxed);
        Self::with(socket, Counter::noop(), Some(link))
    }

    fn with(socket: TcpStream, bytes: Counter, link: Option<Arc<Sockets>>) -> Self {
        let (unread, is_busy, silence, is_in_doubt, far_end) = Default::default();
        Self { socket, bytes, link, unread, is_busy, silence, is_in_doubt, far_end }
    }

    /// The same socket, which tells its link once the host name in its `address` leads to another
    /// machine. It then fails too, unless it has [patience](Self::with_patience) for long calls.
    pub(crate) fn following(mut self, address: String) -> io::Result<Self> {
        let peer = self.socket.peer_addr()?;
        self.far_end = self.link.as_ref().map(|link| {
            let mut far_end = link.far_end.lock();
            far_end.take_if(|known| known.peer != peer || known.has_moved());
            far_end.get_or_insert_with(|| FarEnd::new(address, peer)).clone()
        });
        Ok(self)
    }

    /// The same socket, which fails once its other end has shown no [sign of life](Silence) for so long.
    pub(crate) fn with_patience(mut self, patience: Option<Duration>) -> Self {
        self.silence = patience.map(Silence::of_at_most);
        self
    }

    fn wait<T>(&mut self, context: &mut Context<'_>) -> Poll<io::Result<T>> {
        // One that has ended must not be polled again.
        if let Some(far_end) = self.far_end.as_mut().filter(|far_end| !far_end.has_moved()) {
            let _ = far_end.moved.poll_unpin(context);
        }
        self.check_far_end()?;
        if let Some(silence) = &mut self.silence
            && silence.check(&self.socket, context)?
        {
            self.note_life();
        }
        self.note_doubt(self.silence.as_ref().is_some_and(Silence::is_in_doubt));
        Poll::Pending
    }

    fn check_far_end(&self) -> io::Result<()> {
        if self.far_end.as_ref().is_some_and(FarEnd::has_moved) {
            self.link.iter().for_each(|link| link.has_moved.store(true, Relaxed));
            if self.silence.is_none() {
                return Err(io::Error::other("its name now leads to another machine"));
            }
        }
        Ok(())
    }

    fn note_doubt(&mut self, is_in_doubt: bool) {
        match (&self.link, std::mem::replace(&mut self.is_in_doubt, is_in_doubt), is_in_doubt) {
            (Some(link), false, true) => _ = link.in_doubt.fetch_add(1, Relaxed),
            (Some(link), true, false) => _ = link.in_doubt.fetch_sub(1, Relaxed),
            _ => {}
        }
    }

    fn note_life(&self) {
        self.link.iter().for_each(|link| *link.last_sign_of_life.lock() = Some(Instant::now()));
    }

    fn read(&mut self, context: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Self { socket, bytes, unread, is_busy, .. } = self;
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

impl Drop for Counted {
    fn drop(&mut self) {
        self.note_doubt(false);
        if let Some(link) = &self.link {
            link.open.fetch_sub(1, Relaxed);
        }
    }
}

impl AsyncRead for Counted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = into.filled().len();
        let Poll::Ready(read) = self.read(context, into) else { return self.wait(context) };
        if into.filled().len() > before {
            self.note_life();
        }
        self.silence.iter_mut().for_each(|silence| silence.has_heard = true);
        Poll::Ready(read)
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
        self.check_far_end()?;
        let Poll::Ready(written) =
            Pin::new(&mut self.socket).poll_write_vectored(context, parts)?
        else {
            return self.wait(context);
        };
        self.silence.iter_mut().for_each(|silence| silence.written_bytes += written);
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

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use std::io::Write;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::link::{KEEP_ALIVE_EVERY, KEEP_ALIVE_TIMEOUT};

    #[tokio::test(start_paused = true)]
    async fn the_sockets_of_a_link_end_once_its_host_name_leads_to_another_machine() {
        for (machine, has_moved) in [("127.0.0.1", false), ("127.0.0.2", true)] {
            let listener = std::net::TcpListener::bind((machine, 0)).unwrap();
            let (far, link) = (listener.local_addr().unwrap(), Arc::<Sockets>::default());
            let mut sockets = Vec::new();
            for _ in 0..3 {
                let socket = Counted::among(TcpStream::connect(far).await.unwrap(), link.clone());
                sockets.push(socket.following(format!("localhost:{}", far.port())).unwrap());
            }
            for socket in &mut sockets {
                let read = timeout(Duration::from_secs(20), socket.read_u8()).await;
                assert_eq!(read.is_ok_and(|read| read.is_err()), has_moved);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_goes_to_the_old_machine_once_its_name_has_been_looked_up_again() {
        for (machine, has_moved) in [("127.0.0.1", false), ("127.0.0.2", true)] {
            let listener = std::net::TcpListener::bind((machine, 0)).unwrap();
            let (far, link) = (listener.local_addr().unwrap(), Arc::<Sockets>::default());
            let name = format!("localhost:{}", far.port());
            let socket = Counted::among(TcpStream::connect(far).await.unwrap(), link.clone());
            let mut socket = socket.following(name.clone()).unwrap();
            link.look_up_again(&name).await;
            assert_eq!(socket.write_u8(1).await.is_err(), has_moved);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_is_in_doubt_from_a_missed_ping_until_that_socket_hears_again_or_ends() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut far, link) = (listener.accept().unwrap().0, Arc::<Sockets>::default());
        let patience = KEEP_ALIVE_EVERY + KEEP_ALIVE_TIMEOUT;
        let mut near = Counted::among(socket, link.clone()).with_patience(Some(patience));
        for _ in 0..2 {
            far.write_all(&[1]).unwrap();
            while near.read_u8().now_or_never().is_none() {
                tokio::task::yield_now().await;
            }
            for (wait, is_in_doubt) in [(7, false), (4, true)] {
                timeout(Duration::from_secs(wait), near.read_u8()).await.unwrap_err();
                assert_eq!(link.is_any_in_doubt(), is_in_doubt);
            }
        }
        drop(near);
        assert!(!link.is_any_in_doubt());
    }
}
