//! `skyweave group`: the rows of several catalogs that chains of pairs link.

use skyweave_client::{AtEpoch, Grouping, Question, Radius, Version};
use skyweave_error::Result;

use crate::arguments::{OutputOptions, StoreOptions, values};

const EXAMPLES: &str = "\
The answer has catalog, id, group_id and group_size for every row, in no particular order.

Example:
  skyweave group optical infrared xray --store sky --radius 2 -o groups.parquet";

/// Put the rows of several catalogs in groups, which chains of close pairs link
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Group {
    /// The catalogs. Pairs inside one of them count too
    #[arg(required = true)]
    catalogs: Vec<String>,
    /// The greatest separation of a pair, in arcseconds or with a unit: 500mas, 2arcmin, 0.1deg
    #[arg(short, long, value_parser = values::radius, allow_hyphen_values = true)]
    radius: Radius,
    /// Move the rows by their proper motions to this Julian year
    #[arg(long, value_name = "YEAR")]
    at_epoch: Option<AtEpoch>,
    /// Ask the store as it was at this version
    #[arg(long, value_name = "VERSION")]
    at: Option<u64>,
    #[command(flatten)]
    store: StoreOptions,
    #[command(flatten)]
    output: OutputOptions,
}

impl Group {
    pub(crate) fn run(self) -> Result<()> {
        let Self { catalogs, radius, at_epoch, at, store, output } = self;
        let (watch, grouping) =
            (store.watch(), Grouping { catalogs, radius, at_epoch, at: at.map(Version) });
        let answer = store.open()?.query(Question::Groups(grouping), Vec::new(), watch.call())?;
        let version = answer.version();
        let done = output.deliver(answer, "grouping", &watch)?;
        watch.summarize(format_args!("{done} at version {version}"));
        Ok(())
    }
}
