//! A table with some columns computed from others, or with some rows left out, as it is read.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{Field, Schema, SchemaRef};
use skyweave_error::{Error, Result};

use crate::batch::{Batches, assemble};
use crate::columns::FileColumns;
use crate::source::{Doubt, Selection, Source};

/// Makes a column's values in these rows from those of the columns that it needs.
type Make = dyn Fn(&[ArrayRef], Range<u64>) -> Result<ArrayRef> + Send + Sync;

/// How one column is computed.
pub(crate) struct Rule {
    /// If there is none, the column is like the first that it needs.
    pub(crate) field: Option<Field>,
    pub(crate) needs: Vec<usize>,
    pub(crate) make: Arc<Make>,
}

impl Rule {
    /// Gives the column at `place` the labels of `field`, and leaves its values as they are.
    pub(crate) fn relabelling(place: usize, field: Field) -> (Option<usize>, Self) {
        let make = Arc::new(|given: &[ArrayRef], _| Ok(given[0].clone()));
        (Some(place), Self { field: Some(field), needs: vec![place], make })
    }
}

pub(crate) struct Derived {
    source: Arc<dyn Source>,
    schema: SchemaRef,
    rules: Arc<BTreeMap<usize, Rule>>,
}

impl Derived {
    /// Each of the `rules` replaces the column at its place, or adds one after the source's own.
    pub(crate) fn new(source: Arc<dyn Source>, rules: Arc<BTreeMap<usize, Rule>>) -> Self {
        let given = source.schema();
        let mut fields = given.fields().to_vec();
        for (&column, rule) in rules.iter() {
            let alike = || given.field(rule.needs[0]).clone();
            let field = Arc::new(rule.field.clone().unwrap_or_else(alike).with_nullable(true));
            match fields.get_mut(column) {
                Some(replaced) => *replaced = field,
                None => fields.push(field),
            }
        }
        Self { source, schema: Arc::new(Schema::new(fields)), rules }
    }
}

/// The rows of the `wanted` columns, which are each read once, and those columns in their order.
fn read_each_once(source: &dyn Source, mut wanted: Vec<usize>) -> Result<(Batches, Vec<usize>)> {
    wanted.sort_unstable();
    wanted.dedup();
    Ok((source.read(Selection::of(&source.schema(), wanted.clone())?)?, wanted))
}

/// The `wanted` columns of a `batch` that has those that were `read`.
fn pick(batch: &RecordBatch, read: &[usize], wanted: &[usize]) -> Result<RecordBatch> {
    let places = wanted.iter().map(|column| read.partition_point(|other| other < column));
    batch.project(&Vec::from_iter(places)).map_err(Error::internal)
}

impl Source for Derived {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn rows(&self) -> Option<u64> {
        self.source.rows()
    }

    fn read(&self, Selection { columns, schema }: Selection) -> Result<Batches> {
        let (source, rules, mut next_row) = (self.source.clone(), self.rules.clone(), 0);
        let needs = |at: &usize| rules.get(at).map_or(vec![*at], |rule| rule.needs.clone());
        let (batches, read) = read_each_once(&*source, columns.iter().flat_map(needs).collect())?;
        Ok(Box::new(batches.map(move |batch| {
            let batch = batch?;
            let rows = next_row..next_row + batch.num_rows() as u64;
            next_row = rows.end;
            let make = |column: &usize| match rules.get(column) {
                Some(rule) => {
                    (rule.make)(pick(&batch, &read, &rule.needs)?.columns(), rows.clone())
                        .map_err(|error| error.locate_row(|_, row| Some(place_of(&*source, row))))
                }
                None => Ok(pick(&batch, &read, &[*column])?.column(0).clone()),
            };
            assemble(&schema, columns.iter().map(make).collect::<Result<_>>()?, batch.num_rows())
        })))
    }

    fn only_files(&self, is_wanted: &dyn Fn(&Path) -> bool) -> Option<Arc<dyn Source>> {
        // Other rules may count the rows, which would then get other numbers.
        self.rules.iter().all(|(&place, rule)| rule.needs == [place]).then_some(())?;
        Some(Arc::new(Self::new(self.source.only_files(is_wanted)?, self.rules.clone())))
    }

    fn files(&self) -> &[FileColumns] {
        self.source.files()
    }

    fn locate(&self, row: u64) -> Option<String> {
        self.source.locate(row)
    }

    fn is_repeatable(&self) -> bool {
        self.source.is_repeatable()
    }

    fn with_text_in(&self, names: &[&str]) -> Option<Result<Arc<dyn Source>>> {
        let wrap = |source| Arc::new(Self::new(source, self.rules.clone())) as _;
        Some(self.source.with_text_in(names)?.map(wrap))
    }

    fn doubt_about(&self, name: &str) -> Option<Doubt> {
        self.source.doubt_about(name)
    }
}

fn place_of(source: &dyn Source, row: u64) -> String {
    source.locate(row).unwrap_or_else(|| format!("row {row}"))
}

/// Says which rows are kept, from the columns that it needs.
pub(crate) type Keep = dyn Fn(&RecordBatch) -> Result<BooleanArray> + Send + Sync;

/// Some of the rows of a source that can be read again.
#[derive(Clone)]
pub(crate) struct Kept {
    pub(crate) source: Arc<dyn Source>,
    pub(crate) needs: Vec<usize>,
    pub(crate) keep: Arc<Keep>,
    pub(crate) rows: Option<u64>,
}

impl Kept {
    /// All the rows of these `columns`, and which of them are kept.
    fn judge(
        &self,
        columns: Vec<usize>,
    ) -> Result<impl Iterator<Item = Result<(RecordBatch, BooleanArray)>> + use<>> {
        let Self { needs, keep, .. } = self.clone();
        let (batches, read) = read_each_once(&*self.source, [&*columns, &needs].concat())?;
        Ok(batches.map(move |batch| {
            let batch = batch?;
            Ok((pick(&batch, &read, &columns)?, keep(&pick(&batch, &read, &needs)?)?))
        }))
    }
}

impl Source for Kept {
    fn schema(&self) -> SchemaRef {
        self.source.schema()
    }

    fn rows(&self) -> Option<u64> {
        self.rows
    }

    fn read(&self, selection: Selection) -> Result<Batches> {
        let filter = |(batch, kept)| filter_record_batch(&batch, &kept).map_err(Error::internal);
        Ok(Box::new(self.judge(selection.columns)?.map(move |judged| judged.and_then(filter))))
    }

    fn locate(&self, mut row: u64) -> Option<String> {
        let mut first = 0;
        for (batch, kept) in self.judge(Vec::new()).ok()?.map_while(Result::ok) {
            if let Some(found) = kept.values().set_indices().nth(row as usize) {
                return Some(place_of(&*self.source, first + found as u64));
            }
            row -= kept.true_count() as u64;
            first += batch.num_rows() as u64;
        }
        None
    }

    fn with_text_in(&self, names: &[&str]) -> Option<Result<Arc<dyn Source>>> {
        let wrap = |source| Arc::new(Self { source, ..self.clone() }) as _;
        Some(self.source.with_text_in(names)?.map(wrap))
    }

    fn doubt_about(&self, name: &str) -> Option<Doubt> {
        self.source.doubt_about(name)
    }
}
