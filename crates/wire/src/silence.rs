//! Giving up a connection whose other end has fallen silent, but none that is merely slow.
//!
//! A ping waits behind all that was written before it, which on a slow link takes minutes. So its
//! answer is not the only sign of life. Any byte that comes is one, and so is the other end's taking
//! bytes that were waiting for it, unless those only pile up unread in its kernel.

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

/// Bytes that nobody reads use up about two thirds as much of the window that their receiver offers.
/// If it closes by less than this part of them, somebody reads. See journal/1041-a-closing-window.md.
const LEAST_CLOSING_IF_UNREAD: f64 = 0.5;

/// Watches one socket, whenever reading or writing it has to wait.
pub(crate) struct Silence {
    looks: Interval,
    /// These are counted and not timed, so that a process which was paused does not blame its peer.
    quiet_looks: u32,
    pub(crate) has_heard: bool,
    /// How many bytes were waiting at the last look, and how many have been written since.
    waiting_bytes: usize,
    pub(crate) written_bytes: usize,
    /// How many more the other end had room for at the last look.
    window_bytes: usize,
}

impl Silence {
    /// One that gives up after so long without a sign of life.
    pub(crate) fn of_at_most(patience: Duration) -> Self {
        let period = patience / LOOKS_PER_PATIENCE;
        let mut looks = interval_at(Instant::now() + period, period);
        looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (quiet_looks, has_heard, waiting_bytes, written_bytes, window_bytes) =
            Default::default();
        Self { looks, quiet_looks, has_heard, waiting_bytes, written_bytes, window_bytes }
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
            let has_backlog = waiting_bytes >= LEAST_BACKLOG_BYTES;
            let window_bytes = if has_backlog { window_bytes(socket) } else { 0 };
            is_taking |= self.look(waiting_bytes, window_bytes);
        }
        if self.quiet_looks >= LOOKS_PER_PATIENCE {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "it fell silent"));
        }
        Ok(is_taking)
    }

    /// Notes how the socket stands now, and says whether the other end has read since the last look.
    fn look(&mut self, waiting_bytes: usize, window_bytes: usize) -> bool {
        let taken = (self.waiting_bytes + self.written_bytes).saturating_sub(waiting_bytes);
        let has_taken = self.waiting_bytes >= LEAST_BACKLOG_BYTES && taken > 0;
        let closed_by = self.window_bytes.saturating_sub(window_bytes);
        let is_piling_up = waiting_bytes >= LEAST_BACKLOG_BYTES
            && closed_by as f64 >= LEAST_CLOSING_IF_UNREAD * taken as f64;
        self.quiet_looks = match (self.has_heard, has_taken, is_piling_up) {
            (true, ..) | (_, true, false) => 0,
            // The reading may have stopped some time before the last look.
            (_, true, true) => self.quiet_looks.max(1) + 1,
            (_, false, _) => self.quiet_looks + 1,
        };
        (self.has_heard, self.written_bytes) = (false, 0);
        (self.waiting_bytes, self.window_bytes) = (waiting_bytes, window_bytes);
        has_taken && !is_piling_up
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

/// The window that the other end last offered. It is 0 where the system does not tell.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "neither the standard library nor rustix has this call")]
fn window_bytes(socket: &TcpStream) -> usize {
    // Linux's `tcp_info`, up to `tcpi_snd_wnd`. Kernels before 5.4 leave that last field alone.
    let mut info = [0_u32; 58];
    let (into, mut length) = (info.as_mut_ptr().cast(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the socket is open, and the call writes at most `length` bytes.
    unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::SOL_TCP, libc::TCP_INFO, into, &raw mut length)
    };
    let [.., window] = info;
    window as usize
}

#[cfg(not(target_os = "linux"))]
fn window_bytes(_: &TcpStream) -> usize {
    0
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

    /// After how many looks a far end is given up whose kernel takes 60 kB before each, for as long as
    /// it offers a window. Those windows are given in kB.
    fn looks_until_given_up(windows_kb: &[usize]) -> usize {
        let (mut silence, mut is_open) = (Silence::of_at_most(PATIENCE), true);
        let mut windows_kb = windows_kb.iter().chain([0].iter().cycle());
        let is_given_up = |&window_kb: &usize| {
            silence.written_bytes = if is_open { 60_000 } else { 0 };
            silence.look(1 << 20, 1000 * window_kb);
            is_open = window_kb > 0;
            silence.quiet_looks >= LOOKS_PER_PATIENCE
        };
        windows_kb.position(is_given_up).unwrap()
    }

    #[tokio::test]
    async fn bytes_that_pile_up_unread_behind_a_slow_line_are_no_sign_of_life() {
        // These were seen at 200 kbit/s, where the reader was paused at the third look.
        assert_eq!(looks_until_given_up(&[145, 185, 185, 148, 109, 69, 30]), 2 + 9);
        let slow_reader = Vec::from_iter((0..50).rev().map(|look| 10 * look + 1));
        assert_eq!(looks_until_given_up(&slow_reader), 50 + 10);
    }

    #[tokio::test]
    async fn the_window_of_a_far_end_closes_while_it_does_not_read() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (first, _far) = (window_bytes(&near), listener.accept().unwrap());
        assert!(first > 0);
        while window_bytes(&near) >= first {
            near.write(&[0; 1 << 16]).now_or_never().transpose().unwrap();
            yield_now().await;
        }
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
