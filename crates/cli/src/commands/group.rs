//! `skyweave group`: the rows of several catalogs that chains of pairs link.

use skyweave_error::Result;

use crate::arguments::{GroupingOptions, OutputOptions};

const EXAMPLES: &str = "\
The answer has catalog, id, group_id and group_size for every row, in no particular order.
A chain may cross any part of the sky, so the answer is never partial.

Example:
  skyweave group optical infrared xray --store sky --radius 2 -o groups.parquet";

/// Put the rows of several catalogs in groups, which chains of close pairs link
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, mut_arg("allow_partial", |option| option.hide(true)))]
pub(crate) struct Group {
    #[command(flatten)]
    grouping: GroupingOptions,
    #[command(flatten)]
    output: OutputOptions,
}

impl Group {
    pub(crate) fn run(self) -> Result<()> {
        let Self { grouping, output } = self;
        let watch = grouping.store.watch();
        let answer = grouping.ask(&grouping.store.open()?, &watch)?;
        let version = answer.version();
        let done = output.deliver(answer, "grouping", &watch)?;
        watch.summarize(format_args!("{done} at version {version}"));
        Ok(())
    }
}
