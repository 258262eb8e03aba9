//! Keeping SQLite's locks on a ledger, whatever else the process does with that file.
//!
//! SQLite takes POSIX record locks. A process loses all of those as soon as any of its threads closes
//! any descriptor of the file, as one that copies the store's folder does. Another process would then
//! take a commit that is under way for a dead one, and undo it.
//!
//! So SQLite's calls are passed on as locks of an open file description, which last until that very
//! descriptor is closed. The two kinds exclude each other, so other programs' SQLite still sees them.
//! The descriptor is open only while it holds a lock, and so a forked child never inherits it.

#![expect(unsafe_code, reason = "SQLite's hook for its system calls has no safe form")]

use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::fs::File;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Once;
use std::{io, mem, ptr};

use parking_lot::Mutex;
use rusqlite::ffi;

/// A file's device and inode.
type Identity = (u64, u64);

/// SQLite has its connections to one file share their locks, so they share one descriptor here.
static LEDGERS: Mutex<BTreeMap<Identity, Locks>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Locks {
    connections: usize,
    holder: Option<File>,
    /// Where each range that is locked begins. SQLite's ranges never overlap.
    starts: Vec<libc::off_t>,
}

/// While this lives, the process's locks on one ledger are kept. It must be made before a connection
/// is first used and dropped after it is closed, and neither may happen during a fork.
pub(super) struct LastingLocks(Identity);

impl LastingLocks {
    pub(super) fn on(path: &Path) -> io::Result<Self> {
        static HOOK: Once = Once::new();
        HOOK.call_once(hook);
        let file = path.metadata()?;
        let identity = (file.dev(), file.ino());
        LEDGERS.lock().entry(identity).or_default().connections += 1;
        Ok(Self(identity))
    }
}

impl Drop for LastingLocks {
    fn drop(&mut self) {
        let mut ledgers = LEDGERS.lock();
        ledgers.entry(self.0).and_modify(|locks| locks.connections -= 1);
        ledgers.retain(|_, locks| locks.connections > 0);
    }
}

impl Locks {
    /// Makes an `F_SETLK` or an `F_GETLK` that was meant for `ledger`.
    fn call(
        &mut self,
        ledger: BorrowedFd,
        command: c_int,
        lock: &mut libc::flock,
    ) -> io::Result<()> {
        let holder = self.holder.take().map_or_else(|| open_again(ledger), Ok)?;
        let is_setting = command == libc::F_SETLK;
        let command = if is_setting { libc::F_OFD_SETLK } else { libc::F_OFD_GETLK };
        lock.l_pid = 0;
        // SAFETY: the descriptor is open, and both commands take a pointer to a `flock`.
        let code = unsafe { libc::fcntl(holder.as_raw_fd(), command, ptr::from_mut(lock)) };
        let outcome = if code == 0 { Ok(()) } else { Err(io::Error::last_os_error()) };
        if is_setting && outcome.is_ok() {
            let end = if lock.l_len == 0 { libc::off_t::MAX } else { lock.l_start + lock.l_len };
            self.starts.retain(|start| !(lock.l_start..end).contains(start));
            self.starts.extend((c_int::from(lock.l_type) != libc::F_UNLCK).then_some(lock.l_start));
        }
        self.holder = (!self.starts.is_empty()).then_some(holder);
        outcome
    }
}

/// Without `/proc`, SQLite's own description has to do. If the process is then killed during a
/// transaction, its forked children keep the lock.
fn open_again(file: BorrowedFd) -> io::Result<File> {
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    let opened = File::options().read(true).write(true).open(path);
    opened.or_else(|_| file.try_clone_to_owned().map(File::from))
}

fn hook() {
    type Fcntl = unsafe extern "C" fn(c_int, c_int, *mut c_void) -> c_int;
    // SAFETY: the default VFS lives for ever. SQLite calls the hook as it would `fcntl`, always with
    // three arguments, and Linux passes those alike whether or not a function is variadic.
    unsafe {
        let vfs = ffi::sqlite3_vfs_find(ptr::null());
        if let Some(replace) = vfs.as_ref().and_then(|vfs| vfs.xSetSystemCall) {
            let hook = mem::transmute::<Fcntl, unsafe extern "C" fn()>(fcntl);
            replace(vfs, c"fcntl".as_ptr(), Some(hook));
        }
    }
}

/// # Safety
///
/// The arguments must be fit for `fcntl`.
unsafe extern "C" fn fcntl(descriptor: c_int, command: c_int, argument: *mut c_void) -> c_int {
    if matches!(command, libc::F_SETLK | libc::F_GETLK) {
        // SAFETY: SQLite keeps its file open during the call, and these commands come with a `flock`.
        let (file, lock) = unsafe { (BorrowedFd::borrow_raw(descriptor), &mut *argument.cast()) };
        match lock_if_ledger(file, command, lock) {
            Ok(false) => {}
            Ok(true) => return 0,
            Err(cause) => {
                // SAFETY: this is the thread's own `errno`.
                unsafe { *libc::__errno_location() = cause.raw_os_error().unwrap_or(libc::EIO) };
                return -1;
            }
        }
    }
    // SAFETY: it is the call that SQLite meant to make.
    unsafe { libc::fcntl(descriptor, command, argument) }
}

/// Says whether `file` is a ledger. The program's other databases keep their usual locks.
fn lock_if_ledger(file: BorrowedFd, command: c_int, lock: &mut libc::flock) -> io::Result<bool> {
    let found = rustix::fs::fstat(file)?;
    match LEDGERS.lock().get_mut(&(found.st_dev, found.st_ino)) {
        Some(locks) => locks.call(file, command, lock).map(|()| true),
        None => Ok(false),
    }
}
