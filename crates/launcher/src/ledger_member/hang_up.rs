//! Outliving the shell that started a member.
//!
//! When a shell ends, the kernel sends SIGHUP to the jobs that it leaves paused, and a member may
//! have been paused by its guard or by an operator. etcd would die of that without a word.

/// Ignores SIGHUP. Unlike a handler, this lasts when the process becomes etcd.
#[expect(unsafe_code, reason = "the standard library has no way to ignore a signal")]
pub(super) fn ignore() {
    // SAFETY: no handler is installed, so no code of ours runs on the signal.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };
}
