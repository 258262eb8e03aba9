//! Stopping at Ctrl-C without leaving anything behind.
//!
//! A signal ends the process at once, whatever it is blocked on, after its temporary folder has
//! been removed. A command that has more to undo calls [`defer`], and then winds up by itself.

use std::path::{Path, PathBuf};
use std::{fs, thread};

use parking_lot::Mutex;
use signal_hook::consts::{SIGINT, SIGTERM, SIGXFSZ};
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;
use skyweave_error::{Error, Result};
use skyweave_launcher::local_cluster::LocalCluster;

struct State {
    is_deferring: bool,
    deferred: Option<i32>,
    folder: Option<PathBuf>,
}

static STATE: Mutex<State> =
    Mutex::new(State { is_deferring: false, deferred: None, folder: None });

pub(crate) fn listen() -> Result<()> {
    // Once SIGXFSZ is caught, a file that outgrows `ulimit -f` is an ordinary failure to write.
    let mut signals = Signals::new([SIGINT, SIGTERM, SIGXFSZ]).map_err(Error::internal)?;
    let listener = thread::Builder::new().name("signals".into()).spawn(move || {
        signals.forever().filter(|&signal| signal != SIGXFSZ).for_each(receive);
    });
    listener.map(drop).map_err(Error::internal)
}

fn receive(signal: i32) {
    let mut state = STATE.lock();
    if state.is_deferring {
        state.deferred = Some(signal);
    } else {
        state.remove_folder();
        let _ = emulate_default_handler(signal);
    }
}

impl State {
    fn remove_folder(&mut self) {
        if let Some(folder) = self.folder.take() {
            // The processes of a cluster that was started in it would outlive this one.
            let _ = LocalCluster::down(&folder);
            let _ = fs::remove_dir_all(folder);
        }
    }
}

/// From now on a signal only sets [`is_interrupted`], which the command must watch.
pub(crate) fn defer() {
    STATE.lock().is_deferring = true;
}

pub(crate) fn is_interrupted() -> bool {
    STATE.lock().deferred.is_some()
}

/// Dies of the signal that was deferred, if one was, so that a shell's loop stops too.
pub(crate) fn obey_deferred() {
    let _ = STATE.lock().deferred.map(emulate_default_handler);
}

/// The process's one temporary folder, which goes when this is dropped or a signal comes.
pub(crate) struct TemporaryFolder(());

impl TemporaryFolder {
    /// Makes the folder under `parent`, and has `fill` set it up while signals wait.
    pub(crate) fn create<T>(
        parent: &Path,
        fill: impl FnOnce(&Path) -> Result<T>,
    ) -> Result<(T, Self)> {
        let mut state = STATE.lock();
        // The dot keeps it out of any table that is opened on `parent`.
        let folder = tempfile::Builder::new().prefix(".skyweave-").tempdir_in(parent);
        let folder = folder.map_err(|cause| Error::writing(parent, &cause.kind().into()))?;
        let filled = fill(folder.path())?;
        state.folder = Some(folder.keep());
        Ok((filled, Self(())))
    }
}

impl Drop for TemporaryFolder {
    fn drop(&mut self) {
        STATE.lock().remove_folder();
    }
}
