//! The signals that end a member, and those that must not.
//!
//! When a shell ends, the kernel sends SIGHUP to the jobs that it leaves paused, and a member may
//! have been paused by its guard or by an operator. etcd would die of that without a word.

use std::io;
use std::os::unix::net::UnixStream;

/// Ignores SIGHUP. Unlike a handler, this lasts when the process becomes etcd.
#[expect(unsafe_code, reason = "the standard library has no way to ignore a signal")]
pub(super) fn ignore() {
    // SAFETY: no handler is installed, so no code of ours runs on the signal.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };
}

/// For the front, which ends with its member. If it went first, etcd could not end tidily.
#[expect(unsafe_code, reason = "the standard library has no way to ignore a signal")]
pub(super) fn ignore_requests_to_end() {
    for signal in [libc::SIGINT, libc::SIGTERM] {
        // SAFETY: no handler is installed, so no code of ours runs on the signal.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
}

/// Has the kernel kill this process when the other end of `lifeline` is closed, even if it has
/// become etcd or is paused. Data would kill it too, so none may ever be sent on a lifeline.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "the standard library has no way to ask for a signal")]
pub(super) fn die_when_closed(lifeline: &UnixStream) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    const F_SETSIG: libc::c_int = 10;
    let this_process = std::process::id().cast_signed();
    for (setting, value) in
        [(libc::F_SETOWN, this_process), (F_SETSIG, libc::SIGKILL), (libc::F_SETFL, libc::O_ASYNC)]
    {
        // SAFETY: the descriptor is open, and each of these settings takes one plain number.
        if unsafe { libc::fcntl(lifeline.as_raw_fd(), setting, value) } < 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
pub(super) fn die_when_closed(_: &UnixStream) -> io::Result<()> {
    Ok(())
}
