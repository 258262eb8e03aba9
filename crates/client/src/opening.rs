//! Opening a table's files, and other work that cannot be broken off, within the limits of a call.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, channel};

use skyweave_error::{Error, Result};
use skyweave_store::spawn_detached;

use crate::{Call, Opening, Table};

/// Does what [`Table::open`] does, unless the call must stop first. That may take long, for all of
/// a CSV file is read, and a bucket or a network disk may not answer.
///
/// The work has a thread of its own. If the call stops, that thread ends at its next read.
pub fn open_table(path: impl Into<PathBuf>, opening: Opening, call: Call) -> Result<Table> {
    let (path, is_abandoned) = (path.into(), Arc::new(AtomicBool::new(false)));
    let watched = is_abandoned.clone();
    on_own_thread("skyweave-opening", call, move || Table::open_until(path, opening, &watched))
        .inspect_err(|_| is_abandoned.store(true, Relaxed))
}

/// Does `work` on a thread called `name`. If the call must stop first, that thread is left to run.
pub fn on_own_thread<T: Send + 'static>(
    name: &str,
    mut call: Call,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let (sender, done) = channel();
    let work = move || drop(sender.send(work()));
    spawn_detached(name, work).map_err(|cause| {
        Error::unavailable(format!("cannot start a thread ({cause}); raise the limits"))
    })?;
    loop {
        match done.recv_timeout(call.next_wait()) {
            Ok(outcome) => return outcome,
            Err(RecvTimeoutError::Timeout) => call.check()?,
            Err(RecvTimeoutError::Disconnected) => {
                return Err(Error::internal(format_args!("the thread {name} panicked")));
            }
        }
    }
}
