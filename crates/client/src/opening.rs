//! Opening a table's files within the limits of a call.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread;

use skyweave_error::{Error, Result};

use crate::{Call, Table};

/// Does what [`Table::open`] does, unless the call must stop first. That may take long, for all of
/// a CSV file is read, and a bucket or a network disk may not answer.
///
/// The work has a thread of its own. If the call stops, that thread ends at its next read.
pub fn open_table(path: impl Into<PathBuf>, mut call: Call) -> Result<Table> {
    let (path, is_abandoned) = (path.into(), Arc::new(AtomicBool::new(false)));
    let ((sender, opened), watched) = (channel(), is_abandoned.clone());
    let open = move || drop(sender.send(Table::open_until(path, &watched)));
    thread::Builder::new().name("skyweave-opening".into()).spawn(open).map_err(|cause| {
        Error::Unavailable(format!("cannot start a thread ({cause}); raise the limits"))
    })?;
    loop {
        match opened.recv_timeout(call.next_wait()) {
            Ok(table) => return table,
            Err(RecvTimeoutError::Timeout) => {
                call.check().inspect_err(|_| is_abandoned.store(true, Relaxed))?;
            }
            Err(RecvTimeoutError::Disconnected) => {
                return Err(Error::internal("the thread that was opening a table panicked"));
            }
        }
    }
}
