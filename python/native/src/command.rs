//! The `skyweave` command, run inside this module so that a wheel holds one copy of the engine.

use std::ffi::OsString;
use std::path::PathBuf;

use pyo3::prelude::*;

/// Runs the command that `script` was started with, and ends the process.
#[pyfunction]
pub(crate) fn run_command(py: Python<'_>, script: PathBuf, arguments: Vec<OsString>) {
    skyweave_cli::set_script(script);
    py.detach(|| skyweave_cli::run(arguments))
}
