//! `skyweave merge-objects`: merging duplicates into the objects that are kept.

use std::path::PathBuf;

use skyweave_client::{Opening, open_table, table_of_pairs};
use skyweave_error::Result;

use super::change::Options;
use crate::signals;

const EXAMPLES: &str = "\
If any of the ids is no object's, nothing is merged, and the command fails with exit code 3.

Examples:
  skyweave merge-objects sources 202=102 917=102 --key dedup-412 --store sky
  skyweave merge-objects sources --from duplicates.csv --key dedup-413 --store sky";

/// Merge duplicate objects into others, whose ids their detections then show
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct MergeObjects {
    /// The catalog of the detections
    catalog: String,
    /// The object_id of a duplicate, and that of the object to keep. Put -- before a negative one
    #[arg(value_name = "DUPLICATE=KEPT", value_parser = pair, required_unless_present = "from")]
    pairs: Vec<(i64, i64)>,
    /// Take the pairs from a table that has the columns 'duplicate' and 'kept'
    #[arg(long, value_name = "FILE", conflicts_with = "pairs")]
    from: Option<PathBuf>,
    /// A name for the merge. Sending the same pairs with the same key again changes nothing
    #[arg(long)]
    key: Option<String>,
    #[command(flatten)]
    options: Options,
}

fn pair(text: &str) -> Result<(i64, i64), String> {
    let ids =
        text.split_once('=').and_then(|(gone, kept)| gone.parse().ok().zip(kept.parse().ok()));
    ids.ok_or_else(|| "give two 64-bit integers, as in 202=102".into())
}

impl MergeObjects {
    pub(crate) fn run(self) -> Result<()> {
        let Self { catalog, pairs, from, key, options } = self;
        let (sky, watch) = (options.store.open()?, options.store.watch());
        let pairs = match from {
            Some(path) => open_table(&path, Opening::default(), watch.call())?,
            None => table_of_pairs(&pairs)?,
        };
        // An interrupted merge must live to say which key would settle it.
        signals::defer();
        let version = sky.merge_objects(&catalog, pairs, key, watch.call())?;
        options.report(&format!("those objects of '{catalog}' are merged from version"), version)
    }
}
