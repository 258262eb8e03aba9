//! One side of a match: a catalog or an upload, and the columns that are wanted of it.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, BooleanBufferBuilder, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{Field, Float64Type, Schema};
use futures::future::ready;
use futures::stream::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use skyweave_batch::{ColumnNames, check_position};
use skyweave_error::{Error, Result, invalid};
use skyweave_protocol::{Heading, Rows};
use skyweave_query::{Side, Source};

use crate::layouts::Layouts;
use crate::{Answer, Caller, Parameters};

pub(super) struct Table {
    pub(super) source: Source,
    /// The name of a catalog's column of ids. An upload's rows are numbered instead.
    pub(super) id: Option<String>,
    /// Each as the gateway knows it, and as the client is to see it.
    pub(super) columns: Vec<(String, Field)>,
    /// Of each row that has been read of an upload, whether it went on to the gateway.
    passed: Passed,
}

type Passed = Arc<Mutex<BooleanBufferBuilder>>;

impl Table {
    /// Reads `cat1` or `cat2`, and the parameters that go with it.
    pub(super) async fn open(
        caller: &Caller,
        given: &Parameters,
        side: Side,
        uploads: &mut Vec<Rows>,
        layouts: &mut Layouts,
    ) -> Result<Self> {
        let [table, ra, dec, columns] =
            ["cat", "colRA", "colDec", "cols"].map(|name| format!("{name}{}", side as usize + 1));
        let wanted = given.get::<String>(&columns)?;
        let passed = Arc::new(Mutex::new(BooleanBufferBuilder::new(0)));
        let Some(file) = given.file(&table)? else {
            let name = catalog_name(&given.require::<String>(&table)?)?.to_owned();
            let layout = layouts.of(caller, &name).await?;
            // Clients name a position for every table, so a name that is no column's means nothing.
            for (parameter, own) in [(&ra, layout.ra), (&dec, layout.dec)] {
                let named = given.get::<String>(parameter)?;
                if named.and_then(|of| layout.schema.index_of(&of).ok()).is_some_and(|of| of != own)
                {
                    return Err(invalid!(
                        "'{name}' is matched by the position that it was stored with; leave {parameter} out, or upload its rows"
                    ));
                }
            }
            return Ok(Self {
                source: Source::Catalog(name),
                id: Some(layout.schema.field(layout.id).name().clone()),
                columns: choose(&layout.schema, wanted, str::to_owned)?,
                passed,
            });
        };
        let rows = caller.upload(&table, file.into()).await?;
        // Under these names no column is taken for the ids, which could not be null or fractions.
        let rename = |name: &str| format!("{name} of {table}");
        let columns = choose(&rows.schema, wanted, rename)?;
        let find = |parameter| find(&rows.schema, &given.require::<String>(parameter)?);
        let position = [find(&ra)?, find(&dec)?];
        check_position(&rows.schema, position.map(|column| rows.schema.field(column)))?;
        let renamed = rows.schema.fields().iter();
        let renamed = renamed.map(|field| Field::clone(field).with_name(rename(field.name())));
        let renamed = renamed.enumerate().collect();
        uploads.push(placed(rows.select(renamed), position, passed.clone()));
        Ok(Self { source: Source::Upload(uploads.len() - 1), id: None, columns, passed })
    }

    /// Where the client has what the gateway calls `row` of `upload`, if that is this table.
    pub(super) fn locate(&self, upload: usize, row: u64) -> Option<String> {
        let passed = (self.source == Source::Upload(upload)).then(|| self.passed.lock())?;
        let row = (0..passed.len()).filter(|&row| passed.get_bit(row)).nth(row as usize)?;
        Some(format!("row {row}"))
    }
}

/// Clients put `vizier:` before any name.
pub(super) fn catalog_name(given: &str) -> Result<&str> {
    if given.contains("://") {
        return Err(invalid!("this server fetches no address; upload the table itself"));
    }
    Ok(given.strip_prefix("vizier:").unwrap_or(given))
}

/// The columns in a list with commas, each once, or all of them if there is no list.
fn choose(
    schema: &Schema,
    wanted: Option<String>,
    rename: impl Fn(&str) -> String,
) -> Result<Vec<(String, Field)>> {
    let mut chosen =
        if wanted.is_some() { Vec::new() } else { (0..schema.fields().len()).collect() };
    for name in wanted.iter().flat_map(|names| names.split_terminator(',')) {
        let column = find(schema, name.trim())?;
        if chosen.contains(&column) {
            return Err(invalid!("the column '{name}' is asked for twice; name it once"));
        }
        chosen.push(column);
    }
    let fields = chosen.into_iter().map(|column| schema.field(column));
    Ok(fields.map(|field| (rename(field.name()), field.clone())).collect())
}

fn find(schema: &Schema, name: &str) -> Result<usize> {
    schema.index_of(name).map_err(|_| {
        let names: Vec<_> = schema.fields().iter().map(|field| field.name().as_str()).collect();
        invalid!("there is no column '{name:.80}'; choose from {:.2000}", names.join(", "))
    })
}

/// The rows that have a position. This protocol's clients send the others too, which have no pairs.
fn placed(Answer { schema, batches }: Answer, position: [usize; 2], passed: Passed) -> Rows {
    let [ra, dec] = position.map(|column| Some(schema.field(column).name().clone()));
    let keep_placed = move |batch: RecordBatch| {
        let columns = position.map(|column| batch.column(column));
        let is_placed = |row| {
            Some(columns.iter().all(|column| {
                let degrees = column.as_primitive_opt::<Float64Type>();
                column.is_valid(row) && !degrees.is_some_and(|all| all.value(row).is_nan())
            }))
        };
        let placed: BooleanArray = (0..batch.num_rows()).map(is_placed).collect();
        passed.lock().append_buffer(placed.values());
        ready(filter_record_batch(&batch, &placed).map_err(Error::internal))
    };
    let heading = Heading { schema, names: ColumnNames { ra, dec, ..ColumnNames::default() } };
    Rows { heading, batches: batches.and_then(keep_placed).boxed() }
}
