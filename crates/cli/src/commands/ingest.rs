//! `skyweave ingest`: storing a batch, and its receipt.

use std::fs;
use std::path::{Path, PathBuf};

use arrow::array::RecordBatch;
use serde_json::{Map, Value, json};
use skyweave_batch::Purpose;
use skyweave_client::{Batch, Matches, Part, Radius, Receipt, open_table};
use skyweave_error::{Error, Result};
use skyweave_formats::write_file;

use crate::arguments::{AssociationOptions, ColumnOptions, ReceiptOptions, StoreOptions, values};
use crate::input::InputFile;
use crate::{signals, terminal};

const EXAMPLES: &str = "\
The receipt goes to standard output as one line of JSON. Its timings are in seconds.

Without --key, the key is made from the rows, and rows that the catalog has already are refused,
whatever their files are called. A batch that was retracted is not stored again: its receipt is
printed, and the command fails. In both cases, a new --key stores the rows.

Examples:
  skyweave ingest optical data/optical --store sky
  skyweave ingest detections visit-0042.parquet --store sky --key visit-42 \\
      --match optical --match infrared=2 --radius 1 -o matches
  skyweave ingest detections visit-0043.parquet --store sky --key visit-43 \\
      --match optical=1 --columns optical=right_mag \\
      --match near:optical=30 -k near=3 --keep near=left -o matches";

/// Store rows in a catalog, all or none, and match them as they arrive
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Ingest {
    /// The catalog, which its first batch creates
    catalog: String,
    /// A file, a folder, a quoted pattern, or an s3:// or https:// address
    path: PathBuf,
    /// A name for the batch. Sending the same rows with the same key again adds nothing
    #[arg(long)]
    key: Option<String>,
    /// Write the pairs of each match to FOLDER/NAME.parquet
    #[arg(short, long, value_name = "FOLDER", requires = "tables")]
    output: Option<PathBuf>,
    /// PATH is part I, from 0, of a load that appears once all N parts are in
    #[arg(long, value_name = "I/N", value_parser = values::part, requires = "key")]
    part: Option<Part>,
    // This lets a stream go on when its columns change. It is off because a misspelt name would add a
    // column for good. Turn it on where such changes are expected. See journal/0106-catalogs-that-change.md.
    /// Let the rows add columns to the catalog, leave some out, or widen their types
    #[arg(long)]
    evolve: bool,
    /// Retract the batch with this key in the same version; may be repeated
    #[arg(long, value_name = "KEY")]
    replaces: Vec<String>,
    /// Withdraw the rows that have these rows' ids, in the same version
    #[arg(long, conflicts_with = "part")]
    upsert: bool,
    /// Write each row's id and object_id to FILE
    #[arg(long, value_name = "FILE", requires = "associate")]
    objects: Option<PathBuf>,
    #[command(flatten)]
    association: AssociationOptions,
    #[command(flatten)]
    columns: ColumnOptions,
    #[command(flatten)]
    store: StoreOptions,
    #[command(flatten)]
    receipt: ReceiptOptions,
}

impl Ingest {
    pub(crate) fn run(self) -> Result<()> {
        let watch = self.store.watch();
        let matches = self.receipt.matches()?;
        let unsent = |error| self.before_sending(error);
        let opening = self.columns.reading.with(Default::default());
        let table = open_table(&self.path, opening, watch.call()).map_err(unsent)?;
        if let Some(folder) = &self.output {
            let mut outputs = matches.iter().map(|wanted| pairs_file(folder, &wanted.name));
            outputs.try_for_each(|output| table.check_not_overwritten_by(&output))?;
        }
        self.objects.iter().try_for_each(|output| table.check_not_overwritten_by(output))?;
        let sky = self.store.open_or_create().map_err(unsent)?;
        let known = sky.layout_to_join(&self.catalog, watch.call()).map_err(unsent)?;
        let purpose = match &known {
            Some(layout) => Purpose::Preview(layout),
            None => Purpose::Create(Radius::USUAL_MARGIN),
        };
        let mut names = self.columns.names([&None; 3])?;
        if let Purpose::Preview(layout) = purpose {
            names = table.roles_in_catalog(names, layout.role_names());
        }
        let roles = (names, self.columns.stated(Default::default()));
        let (input, skipped) =
            self.columns.input((&self.path, table), roles, false, watch.call()).map_err(unsent)?;
        let file = InputFile::new(&self.path, input, purpose)?;
        file.announce();

        // A receipt is the same however often it is given. This look only words the summary.
        let version_before = self.key.as_ref().and_then(|_| sky.version(watch.call()).ok());

        // An interrupted ingest must live to say which key would settle it.
        signals::defer();
        let whole = Batch {
            associate: self.association.asked()?,
            ..Batch::new(&self.catalog, file.input.clone())
        };
        let whole = Batch { upserts: self.upsert, ..whole };
        let (may_evolve, replaces) = (self.evolve, self.replaces);
        let batch =
            Batch { key: self.key, matches, part: self.part, may_evolve, replaces, ..whole };
        let receipt = sky.ingest_once(batch, watch.call_with_bar("storing"));
        let receipt = receipt.map_err(|error| file.blame(error))?;

        let deliver = |matches: &Matches| {
            let path = self.output.as_ref().map(|folder| pairs_file(folder, &matches.wanted.name));
            let Some(batches) = &matches.batches else {
                let answer = sky.pairs_of(&self.catalog, &receipt, matches, watch.call())?;
                let call = watch.call();
                return match path {
                    Some(path) => answer.write(&path, call),
                    None => answer.count(call),
                };
            };
            if let Some(path) = path {
                write_file(&path, matches.schema.clone(), batches.iter().cloned().map(Ok))?;
            }
            Ok(count_of(batches))
        };
        let made = self.output.iter().try_for_each(|folder| {
            fs::create_dir_all(folder).map_err(|cause| Error::writing(folder, &cause))
        });
        // A table that fails does not keep the later ones from being written.
        let counts = made.map(|()| Vec::from_iter(receipt.matches.iter().map(deliver)));
        let counts = counts.and_then(Result::<Vec<_>>::from_iter);
        let written = self.objects.iter().zip(&receipt.objects).try_for_each(|(path, objects)| {
            if let Some(table) = objects.table()? {
                return write_file(path, table.schema(), [Ok(table)].into_iter()).map(drop);
            }
            let answer = sky.objects_of(&self.catalog, &receipt, watch.call())?;
            answer.write(path, watch.call()).map(drop)
        });
        let printed = terminal::print(to_json(
            &self.catalog,
            &receipt,
            counts.as_deref().unwrap_or_default(),
            skipped,
        ));
        let (rows, catalog, version) =
            (terminal::rows(receipt.rows), self.catalog, receipt.version);
        let delivered = counts.and(written).and(printed);
        if let Some(retraction) = receipt.retracted {
            return Err(Error::conflict(format!(
                "these rows are not in '{catalog}', for batch '{}' was retracted at version \
                 {retraction}; to store them again, give a new --key",
                receipt.key
            )));
        }
        delivered.map_err(|error| {
            // Any other kind of error would claim that nothing was applied.
            let key = &receipt.key;
            Error::OutcomeUnknown(format!("the rows are stored, but {error}, with --key {key}"))
        })?;
        if receipt.has_expired {
            terminal::note(format_args!("version {version} has expired, and its matches with it"));
        }
        watch.summarize(match receipt.parts_awaited {
            0 if Some(version) <= version_before => {
                format!("added nothing to '{catalog}', for the key was used at version {version},")
            }
            0 => format!("stored {rows} in '{catalog}' at version {version}"),
            parts => {
                format!("staged {rows} for '{catalog}', which awaits {parts} more of its parts,")
            }
        });
        Ok(())
    }

    /// `Unavailable` says that a batch is not stored, but an earlier command may have used its key.
    fn before_sending(&self, error: Error) -> Error {
        match (&self.key, error) {
            (Some(key), error @ Error::Unavailable(_)) => Error::OutcomeUnknown(format!(
                "key '{key}' may have been used ({error}); send it again"
            )),
            (_, error) => error,
        }
    }
}

fn pairs_file(folder: &Path, catalog: &str) -> PathBuf {
    folder.join(format!("{catalog}.parquet"))
}

fn count_of(batches: &[RecordBatch]) -> u64 {
    batches.iter().map(|batch| batch.num_rows() as u64).sum()
}

/// `counts` has the number of pairs in each match, or is empty if reading or writing them failed.
fn to_json(catalog: &str, receipt: &Receipt, counts: &[u64], skipped: u64) -> Value {
    let pairs = receipt.matches.iter().enumerate().map(|(number, matches)| {
        let count = counts.get(number).copied().or(matches.batches.as_deref().map(count_of));
        (matches.wanted.name.clone(), count.into())
    });
    let timings = receipt.timings.0.iter();
    let timings = timings.map(|(phase, took)| (phase.clone(), took.as_secs_f64().into()));
    let mut line = json!({
        "catalog": catalog,
        "key": receipt.key,
        "version": receipt.version.0,
        "rows": receipt.rows,
        "skipped": skipped,
        "parts_awaited": receipt.parts_awaited,
        "matches": pairs.collect::<Map<_, _>>(),
        "expired": receipt.has_expired,
        "retracted": receipt.retracted.is_some(),
        "retracted_at": receipt.retracted.map(|version| version.0),
        "timings": timings.collect::<Map<_, _>>(),
    });
    if !receipt.waited_for.is_empty() {
        line["waited_for"] = json!(receipt.waited_for);
    }
    line
}
