//! Locks on single bytes of a file. Each belongs to one opening of the file, and ends when that is closed.

#![expect(unsafe_code, reason = "the standard library locks only whole files")]

use std::ffi::c_int;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::{io, mem, ptr};

/// Locks the byte at `offset`, and says whether that was possible without waiting.
pub fn try_lock(file: &File, offset: u64, is_exclusive: bool) -> io::Result<bool> {
    let kind = if is_exclusive { libc::F_WRLCK } else { libc::F_RDLCK };
    match call(file, libc::F_OFD_SETLK, kind as i16, offset, 1) {
        Err(cause) if matches!(cause.raw_os_error(), Some(libc::EAGAIN | libc::EACCES)) => {
            Ok(false)
        }
        locked => locked.map(|_| true),
    }
}

/// Lets go of so many `bytes` from `offset` on.
pub fn unlock(file: &File, offset: u64, bytes: u64) -> io::Result<()> {
    call(file, libc::F_OFD_SETLK, libc::F_UNLCK as i16, offset, bytes).map(drop)
}

/// Whether another opening has locked the byte at `offset`.
pub fn is_locked(file: &File, offset: u64) -> io::Result<bool> {
    let found = call(file, libc::F_OFD_GETLK, libc::F_WRLCK as i16, offset, 1)?;
    Ok(found.l_type != libc::F_UNLCK as i16)
}

/// The offset of the first byte that another opening has locked, or `end` if there is none before that.
pub fn first_locked(file: &File, mut end: u64) -> io::Result<u64> {
    while end > 0 {
        let found = call(file, libc::F_OFD_GETLK, libc::F_WRLCK as i16, 0, end)?;
        if found.l_type == libc::F_UNLCK as i16 {
            break;
        }
        end = found.l_start as u64;
    }
    Ok(end)
}

fn call(file: &File, command: c_int, kind: i16, start: u64, bytes: u64) -> io::Result<libc::flock> {
    // SAFETY: a `flock` has only integers.
    let mut lock: libc::flock = unsafe { mem::zeroed() };
    (lock.l_type, lock.l_start, lock.l_len) = (kind, start as libc::off_t, bytes as libc::off_t);
    // SAFETY: the descriptor is open, and both commands take a pointer to a `flock`.
    let code = unsafe { libc::fcntl(file.as_raw_fd(), command, ptr::from_mut(&mut lock)) };
    if code == 0 { Ok(lock) } else { Err(io::Error::last_os_error()) }
}
