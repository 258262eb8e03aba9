//! Giving up a connection whose other end has fallen silent, but none that is merely slow.
//!
//! A ping waits behind all that was written before it, which on a slow link takes minutes. So its
//! answer is not the only sign of life. Any byte that comes is one, and so is the other end's taking
//! bytes that were waiting for it.

use std::io;
use std::os::fd::AsRawFd;
use std::task::Context;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

const LOOKS_PER_PATIENCE: u32 = 10;

/// So many looks outlast the time between a gateway's pings, which come on every connection.
const LOOKS_UNTIL_DOUBT: u32 = 3;

/// The kernel of a paused process can take pings and small replies for hours, and a few of those
/// always wait for it. So only taking from a larger backlog is a sign of life.
const LEAST_BACKLOG_BYTES: usize = 16 << 10;

/// Watches one socket, whenever reading or writing it has to wait.
pub(crate) struct Silence {
    looks: Interval,
    /// These are counted and not timed, so that a process which was paused does not blame its peer.
    quiet_looks: u32,
    pub(crate) has_heard: bool,
    /// How many bytes were waiting at the last look, and how many have been written since.
    waiting_bytes: usize,
    pub(crate) written_bytes: usize,
}

impl Silence {
    /// One that gives up after so long without a sign of life.
    pub(crate) fn of_at_most(patience: Duration) -> Self {
        let period = patience / LOOKS_PER_PATIENCE;
        let mut looks = interval_at(Instant::now() + period, period);
        looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self { looks, quiet_looks: 0, has_heard: false, waiting_bytes: 0, written_bytes: 0 }
    }

    /// Fails if the silence has lasted too long. Otherwise the task is woken for the next look.
    /// It says whether the other end has just been seen to take bytes.
    pub(crate) fn check(
        &mut self,
        socket: &TcpStream,
        context: &mut Context<'_>,
    ) -> io::Result<bool> {
        let mut is_taking = false;
        while self.looks.poll_tick(context).is_ready() {
            let waiting_bytes = unacknowledged_bytes(socket);
            let has_taken = self.waiting_bytes >= LEAST_BACKLOG_BYTES
                && waiting_bytes < self.waiting_bytes + self.written_bytes;
            is_taking |= has_taken;
            self.quiet_looks = if self.has_heard || has_taken { 0 } else { self.quiet_looks + 1 };
            (self.has_heard, self.waiting_bytes, self.written_bytes) = (false, waiting_bytes, 0);
        }
        if self.quiet_looks >= LOOKS_PER_PATIENCE {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "it fell silent"));
        }
        Ok(is_taking)
    }

    /// Whether the connection may be dead, though it is too soon to give it up.
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.quiet_looks >= LOOKS_UNTIL_DOUBT && !self.has_heard
    }
}

/// What has been written, and has not reached the other machine. It is 0 where the system does not tell.
#[expect(unsafe_code, reason = "neither the standard library nor rustix has this call")]
fn unacknowledged_bytes(socket: &TcpStream) -> usize {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the socket is open, and this request writes at most one int.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    bytes.try_into().unwrap_or_default()
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use std::io::{Read, Write};

    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::task::{unconstrained, yield_now};

    use super::*;
    use crate::socket::Counted;

    const PATIENCE: Duration = Duration::from_secs(25);

    /// A socket that has written all that it can, and its far end.
    async fn backed_up() -> (Counted, std::net::TcpStream) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut near = Counted::new(socket).with_patience(Some(PATIENCE));
        fill(&mut near).unwrap();
        (near, listener.accept().unwrap().0)
    }

    fn fill(near: &mut Counted) -> io::Result<()> {
        while unconstrained(near.write(&[0; 1 << 16])).now_or_never().transpose()?.is_some() {}
        Ok(())
    }

    /// Lets half of the patience pass, and says whether the connection still stands.
    async fn outlasts_a_wait(near: &mut Counted) -> bool {
        for _ in 0..LOOKS_PER_PATIENCE / 2 {
            tokio::time::advance(PATIENCE / LOOKS_PER_PATIENCE).await;
            if fill(near).is_err() {
                return false;
            }
        }
        true
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_stands_while_its_far_end_takes_bytes_and_no_longer() {
        let (mut near, mut far) = backed_up().await;
        far.set_nonblocking(true).unwrap();
        for _ in 0..10 {
            // No socket holds so much, so some of it has to cross.
            let mut taken = 0;
            while taken < 40 << 20 {
                taken += far.read(&mut [0; 1 << 16]).unwrap_or_default();
                yield_now().await;
                fill(&mut near).unwrap();
            }
            assert!(outlasts_a_wait(&mut near).await);
        }
        for _ in 0..100 {
            if !outlasts_a_wait(&mut near).await {
                return;
            }
        }
        panic!("a far end that takes nothing was never given up");
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_stands_while_its_far_end_sends_bytes() {
        let (mut near, mut far) = backed_up().await;
        for _ in 0..10 {
            far.write_all(&[1]).unwrap();
            while near.read_u8().now_or_never().transpose().unwrap().is_none() {
                yield_now().await;
            }
            assert!(outlasts_a_wait(&mut near).await);
        }
    }
}
