//! Tables as a caller hands them over.

use std::iter::once;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_batch::{ColumnNames, SETTLED_TYPE, Stated, for_sending, small_parts};
use skyweave_error::{Error, Result, invalid};
use skyweave_formats::{Batches, Table};
use skyweave_ledger::{Layout, Look, MatchList, Part};
use skyweave_protocol::{Heading, Rows};
use tokio::task::spawn_blocking;

use crate::Courier;
use crate::call::SharedProgress;

/// A table, and which of its columns hold ids and positions.
#[derive(Clone, Debug)]
pub struct Input {
    /// The rows.
    pub table: Table,
    /// Any names that are not the usual ones.
    pub names: ColumnNames,
}

impl From<Table> for Input {
    fn from(table: Table) -> Self {
        Self { table, names: ColumnNames::default() }
    }
}

impl Input {
    /// Takes a table of files, whose positions are converted to degrees if they are in another unit.
    /// A HATS catalog gives any names that are left out, and loses the columns of its filing.
    pub fn new(table: Table, names: ColumnNames) -> Result<Self> {
        Self::stated(table, names, Stated::default())
    }

    /// The same, where what is `stated` of the positions overrules what the table says.
    pub fn stated(table: Table, names: ColumnNames, stated: Stated) -> Result<Self> {
        let Self { table, mut names } = Self::without_filing(table, names)?;
        let table = table.with_ids_as_written(&names)?.with_motions_of_each_file(&names)?;
        let schema = table.schema();
        // A catalog that has its position in other columns will then refuse the batch.
        if stated.is_any() {
            names = names.with_position_in(&schema)?;
        }
        Ok(Self { table: table.with_degrees_in(&names.positions(&schema), stated)?, names })
    }

    /// The same with text where CSV only looks like numbers, if a catalog with this `layout` has text there.
    pub(crate) fn with_text_of(&self, layout: &Layout) -> Result<Option<Self>> {
        let stored = |name| layout.schema.field_with_name(name).ok();
        let texts = self.table.padded_columns().into_iter().filter_map(stored);
        let texts = Vec::from_iter(texts.filter(|field| field.data_type().is_string()));
        let as_text = || Ok(Self { table: self.table.joining_text_in(&texts)?, ..self.clone() });
        (!texts.is_empty()).then(as_text).transpose()
    }

    fn without_filing(table: Table, names: ColumnNames) -> Result<Self> {
        let Some(hats) = table.hats() else { return Ok(Self { table, names }) };
        let [id, ra, dec] = hats.roles();
        // LSDB keeps our property even if it has renamed or dropped that column.
        let schema = table.schema();
        let id = id.filter(|id| schema.fields().find(id).is_some());
        let mut names = ColumnNames { id: names.id.or(id), ..names };
        // The properties name a pair, so neither half is taken to go with another column.
        let agrees = |named: &Option<_>, own: &Option<_>| named.is_none() || named == own;
        if agrees(&names.ra, &ra) && agrees(&names.dec, &dec) {
            (names.ra, names.dec) = (ra, dec);
        } else if names.ra.is_none() || names.dec.is_none() {
            let mut found = names.positions(&schema).into_iter().map(|at| schema.field(at).name());
            if let Some(half) =
                found.find(|&name| [&ra, &dec].iter().any(|own| own.as_ref() == Some(name)))
            {
                return Err(invalid!(
                    "'{half}' is half of the HATS catalog's own position; name both ra and dec"
                ));
            }
        }
        let kept: Vec<_> = (schema.fields().iter().map(|field| field.name().as_str()))
            .filter(|&column| !hats.is_filing(column) || names.id.as_deref() == Some(column))
            .collect();
        Ok(Self { table: table.select(&kept)?, names })
    }

    /// What pandas or astropy notes about the table as a whole is not stored, so it is not sent.
    pub(crate) fn heading(&self) -> Heading {
        let schema = Arc::new(Schema::new(self.table.schema().fields().clone()));
        Heading { schema, names: self.names.clone() }
    }

    /// The rows of a batch, under a heading that says which of a text table's types are not guesses.
    pub(crate) fn rows_to_store(&self, progress: &SharedProgress) -> Rows {
        let mut rows = self.rows(progress);
        if self.table.has_guessed_types() {
            let fields = rows.heading.schema.fields().iter().map(|field| Field::clone(field));
            let mut fields = Vec::from_iter(fields);
            for field in fields.iter_mut().filter(|it| self.table.has_settled_type(it.name())) {
                field.metadata_mut().insert(SETTLED_TYPE.into(), String::new());
            }
            rows.heading.schema = Arc::new(Schema::new(fields));
        }
        rows
    }

    /// The rows as a stream, which reads nothing until it is polled.
    pub(crate) fn rows(&self, progress: &SharedProgress) -> Rows {
        self.rows_of_size(false, progress)
    }

    /// The same, where a row `may_be_large` if it has come from a gateway.
    pub(crate) fn rows_of_size(&self, may_be_large: bool, progress: &SharedProgress) -> Rows {
        let (table, progress) = (self.table.clone(), progress.clone());
        // A thread would cost more than reading such a table does, and a crowd of them would start many.
        let is_quick =
            table.is_in_memory() && table.rows().is_some_and(|rows| rows < Courier::LEAST_ROWS);
        let next = move |batches: Option<Batches>| {
            let table = table.clone();
            let read = move || {
                let mut batches =
                    batches.map_or_else(|| read_for_sending(table, may_be_large), Ok)?;
                Ok(batches.next().transpose()?.map(|batch| (batch, Some(batches))))
            };
            async move {
                if is_quick {
                    read()
                } else {
                    spawn_blocking(read).await.map_err(Error::internal)?
                }
            }
        };
        let batches =
            stream::try_unfold(None, next).inspect_ok(move |batch| progress.sent(batch.num_rows()));
        Rows { heading: self.heading(), batches: batches.boxed() }
    }
}

/// The table's rows in batches that each make a small message.
fn read_for_sending(table: Table, may_be_large: bool) -> Result<Batches> {
    let (batches, mut next_row) = (table.read()?, 0);
    let parts = batches.flat_map(move |batch| -> Batches {
        let batch = match batch {
            Ok(row) if may_be_large && row.num_rows() == 1 => {
                return Box::new(once(for_sending(&row)));
            }
            Ok(batch) => batch,
            Err(error) => return Box::new(once(Err(error))),
        };
        let (mut row, table) = (next_row, table.clone());
        next_row += batch.num_rows() as u64;
        Box::new(small_parts(batch).map(move |part| {
            let part = part.map_err(|error| error.within(table.locate(row)))?;
            row += part.num_rows() as u64;
            for_sending(&part)
        }))
    });
    Ok(Box::new(parts))
}

/// Puts the file and row, or the line, into an error about a row of one of `inputs`.
pub(crate) fn locate<T>(result: Result<T>, inputs: &[Input]) -> Result<T> {
    result
        .map_err(|error| error.locate_row(|table, row| Some(inputs.get(table)?.table.locate(row))))
}

/// Rows to store in a catalog, all or none.
#[derive(Clone, Debug)]
pub struct Batch {
    /// The catalog, which its first batch creates.
    pub catalog: String,
    /// The rows.
    pub input: Input,
    /// Sending the same rows with the same key again adds nothing. If none is given, one is made.
    pub key: Option<String>,
    /// The key that [`Sky::keyed_by_rows`](crate::Sky::keyed_by_rows) has made for it, and its look
    /// for the rows.
    pub key_of_rows: Option<(String, Arc<Look>)>,
    /// The tables that the receipt is to have.
    pub matches: MatchList,
    /// Set if these rows are one part of a bulk load, all of whose parts have the same key.
    pub part: Option<Part>,
    /// Whether the rows may add columns to the catalog, leave some out, or widen their types.
    pub may_evolve: bool,
    /// The keys of the batches to retract, in the version that first shows this one.
    pub replaces: Vec<String>,
    /// If set, each row joins an object or else founds one.
    pub associate: Option<skyweave_ledger::Association>,
    /// Whether the earlier rows that have any of its ids are withdrawn in the same version.
    pub upserts: bool,
    /// Set if this look found none of its rows. It is then a `Conflict` if the catalog has ever had any.
    pub only_new_after: Option<Arc<Look>>,
}

impl Batch {
    /// A whole batch with no key and no matches.
    pub fn new(catalog: &str, input: impl Into<Input>) -> Self {
        Self {
            catalog: catalog.to_owned(),
            input: input.into(),
            key: None,
            key_of_rows: None,
            matches: MatchList::default(),
            part: None,
            may_evolve: false,
            associate: None,
            upserts: false,
            only_new_after: None,
            replaces: Vec::new(),
        }
    }
}
