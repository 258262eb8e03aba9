//! `skyweave bench load`: this machine's part of the sky and of the earlier nights.

use skyweave_client::Part;
use skyweave_error::Result;

use super::SurveyOptions;
use crate::arguments::{StoreOptions, values};
use crate::terminal;

const EXAMPLES: &str = "\
Each catalog is visible once all its parts are in. To resume a part, run it again.

Example:
  skyweave bench load --store sky --scale 0.01 --seed 7";

/// Generate the catalogs and the earlier nights, and ingest them without writing files
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Load {
    /// Only part I, from 0, of N, which different machines may load at once
    #[arg(long, value_name = "I/N", value_parser = values::part, default_value = "0/1")]
    part: Part,
    #[command(flatten)]
    survey: SurveyOptions,
    #[command(flatten)]
    store: StoreOptions,
}

impl Load {
    pub(super) fn run(self) -> Result<()> {
        let bench = self.survey.bench(self.store.open_or_create()?, &self.store);
        self.survey.load(&bench, self.part, |loaded| drop(terminal::print(loaded)))
    }
}
