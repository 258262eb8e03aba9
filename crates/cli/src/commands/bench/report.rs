//! `skyweave bench report`: one report from the records of several senders.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use skyweave_bench::{Record, Report};
use skyweave_error::{Result, invalid};

use crate::{exit, terminal};

/// Merge the --json files of a night's senders into one report
#[derive(clap::Args)]
pub(crate) struct Merge {
    /// One file from each sender
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
}

impl Merge {
    pub(super) fn run(self) -> Result<ExitCode> {
        let read = |path: &PathBuf| {
            let record = fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
            record.map_err(|cause| {
                invalid!("cannot read {} ({cause}); give a file from bench night", path.display())
            })
        };
        print(self.files.iter().map(read).collect::<Result<_>>()?)
    }
}

pub(super) fn print(records: Vec<Record>) -> Result<ExitCode> {
    let report = Report::new(records)?;
    terminal::print(&report)?;
    Ok(exit_code(report.is_success()))
}

pub(super) fn exit_code(is_success: bool) -> ExitCode {
    if is_success { ExitCode::SUCCESS } else { exit::WRONG_ANSWER.into() }
}
