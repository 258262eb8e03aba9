//! The file that starts the running program again, for the processes of a cluster.

use std::path::PathBuf;
use std::sync::OnceLock;

use skyweave_error::{Error, Result};

static SCRIPT: OnceLock<PathBuf> = OnceLock::new();

/// Says that this program was started by the script at `path`, which must be absolute.
///
/// The command that pip installs is such a script, and the running executable is then Python.
pub fn set_script(path: PathBuf) {
    SCRIPT.get_or_init(|| path);
}

/// The script that started this program, or else its executable.
#[expect(clippy::disallowed_methods, reason = "this is the one place that asks")]
pub fn path() -> Result<PathBuf> {
    SCRIPT.get().cloned().map_or_else(std::env::current_exe, Ok).map_err(Error::internal)
}
