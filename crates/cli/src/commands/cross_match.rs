//! `skyweave match`: the pairs between two files or catalogs.

use skyweave_client::Source;
use skyweave_error::Result;

use crate::arguments::{OutputOptions, QuestionOptions};

const EXAMPLES: &str = "\
The answer has left_id, right_id and sep_arcsec, in no particular order.
Two files need no store, except to --save. Their temporary one is in TMPDIR, or else beside the output.

Examples:
  skyweave match gaia.parquet targets.csv --radius 1 -o pairs.parquet
  skyweave match targets.csv optical --store sky --radius 2arcmin -k 3 --columns right_mag
  skyweave match optical infrared --store sky --radius 1 --cone 266.4,-28.9,0.5 --count";

/// Find the pairs of rows that lie within a radius of each other
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Match {
    /// Add these columns: left_mag, right_mag, mag for both, or '*' for all
    #[arg(long, value_name = "A,B,...", value_delimiter = ',')]
    columns: Vec<String>,
    #[command(flatten)]
    question: QuestionOptions,
    #[command(flatten)]
    output: OutputOptions,
}

impl Match {
    pub(crate) fn run(self) -> Result<()> {
        let watch = self.question.store.watch();
        let asked = self.question.ask(self.columns, &self.output, &watch)?;
        let delivered = self.output.deliver(asked.answer.clone(), "matching", &watch);
        let mut done = delivered.map_err(|error| asked.blame(error))?;
        if asked.sides.sources.iter().any(|source| matches!(source, Source::Catalog(_))) {
            done = format!("{done} at version {}", asked.answer.version());
        }
        watch.summarize(done);
        Ok(())
    }
}
