//! `skyweave batches` and `skyweave follow`: what has come to a catalog, and what has left it.

use indicatif::HumanCount;
use serde_json::{Value, json};
use skyweave_client::{BatchSummary, RowIds, Version};
use skyweave_error::Result;

use crate::arguments::StoreOptions;
use crate::terminal;

const FOLLOW_EXAMPLES: &str = "\
Each batch, withdrawal and retraction is one line of JSON, in the order of versions. To resume, give
--since the version of the last line that you dealt with and that had \"ends_version\": true.

It waits for a catalog that does not exist yet, and runs until Ctrl-C or --timeout. If the catalog is
dropped, it prints all that came before, and fails with exit code 3.

Example:
  skyweave follow detections --since 1200 --store sky";

/// List the batches of a catalog, with their keys
#[derive(clap::Args)]
#[command(after_help = "Example:\n  skyweave batches detections --since 1200 --store sky")]
pub(crate) struct Batches {
    /// The catalog
    catalog: String,
    /// Only the batches that came after this version
    #[arg(long, value_name = "VERSION")]
    since: Option<u64>,
    /// Print a JSON array instead of a table
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    store: StoreOptions,
}

/// Print a catalog's batches and retractions as they come
#[derive(clap::Args)]
#[command(after_help = FOLLOW_EXAMPLES)]
pub(crate) struct Follow {
    /// The catalog
    catalog: String,
    /// Begin after this version, and not with the catalog's first batch
    #[arg(long, value_name = "VERSION")]
    since: Option<u64>,
    #[command(flatten)]
    store: StoreOptions,
}

impl Batches {
    pub(crate) fn run(self) -> Result<()> {
        let since = Version(self.since.unwrap_or(0));
        let batches =
            self.store.open()?.batches(&self.catalog, since, self.store.watch().call())?;
        if self.json {
            return terminal::print(batches.iter().map(to_json).collect::<Value>());
        }
        let heading = ["VERSION", "ROWS", "RETRACTED", "TIME", "KEY"].map(String::from);
        let lines: Vec<_> = [heading].into_iter().chain(batches.iter().map(to_line)).collect();
        let [a, b, c, d] = std::array::from_fn(|column| {
            lines.iter().map(|line| line[column].len()).max().unwrap_or(0)
        });
        let lines = lines.iter().map(|[version, rows, retracted, time, key]| {
            format!("{version:>a$}  {rows:>b$}  {retracted:>c$}  {time:d$}  {key}")
        });
        terminal::print(lines.collect::<Vec<_>>().join("\n"))
    }
}

impl Follow {
    pub(crate) fn run(self) -> Result<()> {
        let (sky, watch) = (self.store.open()?, self.store.watch());
        let mut following = sky.follow(&self.catalog, self.since.map(Version), watch.call())?;
        if following.awaits_catalog() {
            terminal::note(format_args!("there is no catalog '{}' yet; waiting", self.catalog));
        }
        loop {
            for (event, ends_version) in following.events() {
                let withdrawn: Value = match RowIds::of(&event.withdrawn)? {
                    RowIds::Signed(ids) => ids.into(),
                    RowIds::Unsigned(ids) => ids.into(),
                    RowIds::Text(ids) => ids.into(),
                };
                let line = json!({
                    "key": event.key,
                    "version": event.version.0,
                    "rows": event.rows,
                    "retracted": event.is_retraction,
                    "withdrawn": withdrawn,
                    "ends_version": ends_version,
                });
                if !terminal::print_if_read(line)? {
                    return Ok(());
                }
            }
            following = sky.follow_on(&following, None, watch.call())?;
        }
    }
}

fn to_line(BatchSummary { key, version, rows, retracted, time }: &BatchSummary) -> [String; 5] {
    let retracted = retracted.map_or("-".into(), |version| format!("at {version}"));
    [
        version.to_string(),
        HumanCount(*rows).to_string(),
        retracted,
        time.map_or("-".into(), |time| time.to_string()),
        terminal::inert(key),
    ]
}

fn to_json(batch: &BatchSummary) -> Value {
    json!({
        "key": batch.key,
        "version": batch.version.0,
        "rows": batch.rows,
        "retracted": batch.retracted.is_some(),
        "time": batch.time.map(|time| time.to_string()),
        "retracted_at": batch.retracted.map(|version| version.0),
    })
}
