//! `skyweave bench check` and `bench report`: the records of several senders and nights, as files.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;
use std::{fs, io};

use serde::Serialize;
use serde_json::Value;
use skyweave_bench::{Record, Report, Trial, check};
use skyweave_error::{Error, Result, invalid};

use crate::arguments::values;
use crate::{exit, terminal};

#[derive(clap::Args)]
pub(crate) struct Records {
    /// The --json files of one or more nights, from each of their senders, and of joins and fields
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// When a fault was made, to show the waits around it. It belongs to the nearest night
    #[arg(long, value_name = "UNIX_SECONDS", value_parser = values::seconds)]
    fault_at: Vec<Duration>,
}

/// What some files hold, and which holds each.
#[derive(Default)]
struct Contents<'a> {
    nights: Vec<Record>,
    night_files: Vec<&'a Path>,
    trials: Vec<Trial>,
    trial_files: Vec<&'a Path>,
}

impl Records {
    pub(super) fn check(self) -> Result<ExitCode> {
        let mut all = self.read()?;
        check(&mut all.nights, &mut all.trials)?;
        all.night_files.iter().zip(&all.nights).try_for_each(|(path, night)| write(path, night))?;
        all.trial_files.iter().zip(&all.trials).try_for_each(|(path, trial)| write(path, trial))?;
        all.print()
    }

    pub(super) fn report(self) -> Result<ExitCode> {
        self.read()?.print()
    }

    fn read(&self) -> Result<Contents<'_>> {
        let mut all = Contents::default();
        for path in &self.files {
            all.add(path).map_err(|cause| {
                invalid!("cannot read {} ({cause}); give a record from bench", path.display())
            })?;
        }
        let nights = &mut all.nights;
        for &fault in &self.fault_at {
            let distance = |night: &&Record| (night.start + night.duration / 2).abs_diff(fault);
            let nearest = nights.iter().min_by_key(distance).map(|night| night.start);
            let senders = nights.iter_mut().filter(|night| Some(night.start) == nearest);
            senders.for_each(|record| record.fault = Some(fault));
        }
        Ok(all)
    }
}

impl<'a> Contents<'a> {
    fn add(&mut self, path: &'a Path) -> io::Result<()> {
        let record: Value = serde_json::from_slice(&fs::read(path)?)?;
        if record.get("night").is_some() {
            self.nights.push(serde_json::from_value(record)?);
            self.night_files.push(path);
        } else {
            self.trials.push(serde_json::from_value(record)?);
            self.trial_files.push(path);
        }
        Ok(())
    }

    fn print(self) -> Result<ExitCode> {
        self.trials.iter().try_for_each(terminal::print)?;
        let are_right = print(self.nights)?.iter().all(Report::is_success);
        Ok(exit_code(are_right && self.trials.iter().all(Trial::is_success)))
    }
}

/// Replaces a file whole, since a record may not be had again.
pub(super) fn write(path: &Path, record: &impl Serialize) -> Result<()> {
    let (json, draft) = (serde_json::to_vec(record), path.with_added_extension("part"));
    let written = fs::write(&draft, json.map_err(Error::internal)?);
    written.and_then(|()| fs::rename(draft, path)).map_err(|cause| Error::writing(path, &cause))
}

pub(super) fn print(records: Vec<Record>) -> Result<Vec<Report>> {
    let reports = Report::of_each_night(records)?;
    reports.iter().try_for_each(terminal::print).map(|()| reports)
}

pub(super) fn exit_code(is_success: bool) -> ExitCode {
    if is_success { ExitCode::SUCCESS } else { exit::WRONG_ANSWER.into() }
}
