//! `skyweave verify --groups`: judging the groups of several catalogs.

use std::path::PathBuf;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use skyweave_client::{AtEpoch, on_own_thread, open_table};
use skyweave_error::{Error, Result, invalid};
use skyweave_reference::{Grouping, Id, Membership};

use super::rows;
use crate::arguments::GroupingOptions;
use crate::terminal;
use crate::watch::Watch;

const EXAMPLES: &str = "\
The reference holds all the rows and their pairs in memory. Any numbers may serve as group ids.
The exit code is 1 if any group is missing, extra, or has a wrong size.

Example:
  skyweave verify --groups optical infrared xray --store sky --radius 2 --file groups.parquet";

/// Check the groups of several catalogs against an independent reference
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Groups {
    /// A file with catalog, id, group_id and perhaps group_size [default: the engine's own answer]
    #[arg(long)]
    file: Option<PathBuf>,
    #[command(flatten)]
    grouping: GroupingOptions,
}

impl Groups {
    /// Prints a report, and tells whether the groups are correct.
    pub(super) fn check(self) -> Result<bool> {
        let Self { file, grouping } = self;
        let (watch, sky) = (grouping.store.watch(), grouping.store.open()?);
        let answer = grouping.ask(&sky, &watch)?;
        let schema = answer.schema();
        let id = schema.field_with_name("id").map_err(Error::internal)?.data_type();
        let claims = match file {
            Some(path) => claims_in_file(path, id.clone(), &watch)?,
            None => claims(answer.rows(watch.call_with_bar("grouping")), id)?,
        };
        let year = match grouping.at_epoch {
            Some(AtEpoch::Year(year)) => Some(year),
            _ => None,
        };
        let (mut rows, mut stars, mut ends) = (Vec::new(), Vec::new(), Vec::new());
        for name in &grouping.catalogs {
            let at = (&sky, answer.version());
            let more = rows::sources_in_catalog(at, name, Some(id), year.is_some(), &watch)?;
            rows.extend(more.0);
            stars.extend(more.1);
            ends.push(rows.len());
        }
        let report = on_own_thread("reference", watch.call(), move || {
            let mut catalogs = Vec::new();
            for (name, end) in grouping.catalogs.iter().zip(ends) {
                catalogs.resize(end, name.as_str());
            }
            let (radius_arcsec, motion) =
                (grouping.radius.angle().arcsec(), year.map(|year| (year, &stars[..])));
            Ok(Grouping { rows: &rows, catalogs: &catalogs, radius_arcsec, motion }.check(&claims))
        })?;
        if report.is_undecided {
            return Err(invalid!(
                "these groups can be neither confirmed nor refuted, because rows that share an id have too many pairs at the very radius, which rounding may put in or leave out; group and verify with a slightly different radius, or give each row its own id"
            ));
        }
        terminal::print(&report)?;
        watch.summarize(format_args!("checked {}", terminal::rows(report.rows as u64)));
        Ok(report.is_correct())
    }
}

fn claims_in_file(path: PathBuf, id: DataType, watch: &Watch) -> Result<Vec<Membership>> {
    let texts = if id.is_integer() { &["catalog"][..] } else { &["catalog", "id"] };
    let table = open_table(&path, Default::default(), watch.call())?;
    let read = move || {
        let mut columns = vec!["catalog", "id", "group_id"];
        columns.extend(table.schema().index_of("group_size").map(|_| "group_size"));
        claims(table.with_text_in(texts)?.select(&columns)?.read()?, &id)
    };
    on_own_thread("reference", watch.call(), read).map_err(|error| error.within(path.display()))
}

fn claims(
    batches: impl Iterator<Item = Result<RecordBatch>>,
    id: &DataType,
) -> Result<Vec<Membership>> {
    let mut claims = Vec::new();
    for batch in batches {
        let batch = batch?;
        let sizes = batch.column_by_name("group_size").map(|_| rows::numbers(&batch, "group_size"));
        let sizes = sizes.transpose()?;
        let mut sizes = sizes.iter().flatten().map(|size| size.unwrap_or(f64::NAN));
        let catalogs = rows::ids(&batch, "catalog", &DataType::Utf8)?.into_iter();
        let names = catalogs.zip(rows::ids(&batch, "id", id)?);
        for row in names.zip(rows::ids(&batch, "group_id", &DataType::Int64)?) {
            let ((Some(Id::Text(catalog)), Some(id)), Some(group_id)) = row else {
                let row = claims.len();
                return Err(invalid!(
                    "row {row} lacks a catalog, id or group_id; give it all three"
                ));
            };
            claims.push(Membership { catalog, id, group_id, group_size: sizes.next() });
        }
    }
    Ok(claims)
}
