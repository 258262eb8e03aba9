//! `skyweave bench join` and `bench fields`: what is timed on a quiet cluster.

use std::path::PathBuf;
use std::process::ExitCode;

use skyweave_bench::{Bench, Trial, check};
use skyweave_error::{Result, invalid};

use super::{SurveyOptions, report};
use crate::arguments::StoreOptions;
use crate::terminal;

#[derive(clap::Args)]
pub(crate) struct Options {
    // This frees the cluster before the answers are checked. The time that it saves was not
    // measured. It is off because a figure means nothing until its answers have been checked. Turn
    // it on when the machines are paid for by the hour. No journal entry is about the switch
    // itself; docs/concepts/benchmark.md shows its use.
    /// Leave the answers to be checked later, by bench check
    #[arg(long, requires = "json")]
    unchecked: bool,
    /// Write the record to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    #[command(flatten)]
    survey: SurveyOptions,
    #[command(flatten)]
    store: StoreOptions,
}

#[derive(clap::Args)]
pub(crate) struct Fields {
    /// How many fields to draw, besides the famous ones and the galactic centre
    #[arg(long, value_name = "N", default_value_t = 40)]
    at_random: usize,
    /// Break off a download that has more pairs than this. Only its count is then checked
    #[arg(long, value_name = "PAIRS", default_value_t = 5_000_000)]
    most_pairs: u64,
    #[command(flatten)]
    options: Options,
}

impl Fields {
    pub(super) fn run(self) -> Result<ExitCode> {
        self.options.run(|bench| bench.time_fields(self.at_random, self.most_pairs))
    }
}

impl Options {
    pub(super) fn join(self) -> Result<ExitCode> {
        let tell = |seconds| terminal::note(format_args!("saved in {seconds:.2} s; reading back"));
        self.run(|bench| bench.time_join(tell))
    }

    fn run(&self, time: impl FnOnce(&Bench) -> Result<Trial>) -> Result<ExitCode> {
        let bench = self.survey.bench(self.store.open()?, &self.store);
        if !bench.has_sky()? {
            return Err(invalid!("the sky is not there; run bench load first"));
        }
        let keep = |trial: &Trial| self.json.iter().try_for_each(|path| report::write(path, trial));
        let mut trial = time(&bench)?;
        keep(&trial)?;
        if !self.unchecked {
            check(&mut [], std::slice::from_mut(&mut trial))?;
            keep(&trial)?;
        }
        terminal::print(&trial)?;
        Ok(report::exit_code(self.unchecked || trial.is_success()))
    }
}
