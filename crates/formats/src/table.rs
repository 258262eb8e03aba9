//! Rows that a caller hands over, whether in files, in memory or in a stream.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch, RecordBatchReader};
use arrow::datatypes::{DataType, Field, SchemaRef};
use parking_lot::Mutex;
use skyweave_batch::{ColumnNames, NUMBERS_AND_WORDS, PADDED_TO, Stated};
use skyweave_error::{Error, Result, invalid};
use skyweave_sky::Cell;

use crate::batch::{Batches, bounded};
use crate::columns::check_unit_is_shared;
use crate::degrees::InDegrees;
use crate::derived::{Derived, Kept, Rule};
use crate::hats::{HatsCatalog, cell_of_partition};
use crate::input::InputFile;
use crate::notes::AsNoted;
use crate::one_order::InOneOrder;
use crate::source::{Doubt, Generated, Memory, Selection, Source, Stream};
use crate::{Opening, epochs, files, kind, lent, spool};

/// Rows that a caller hands over: files, batches in memory, or a stream. Cheap to clone.
#[derive(Clone)]
pub struct Table {
    pub(crate) source: Arc<dyn Source>,
    selection: Selection,
    hats: Option<Arc<HatsCatalog>>,
    origin: Arc<Origin>,
    is_lent: bool,
}

/// Where a table's rows are read from. It is empty for a table that is not in files.
#[derive(Default)]
struct Origin {
    /// The file or the folder that was named, with its links resolved.
    place: Option<PathBuf>,
    files: Vec<InputFile>,
    has_guessed_types: bool,
    /// The columns that the caller has said are text.
    as_text: Vec<String>,
}

impl Table {
    /// A file, or the files under a folder or of a shell's pattern in the order of their paths, on
    /// a disk or at `s3://bucket/key`, or one file or HATS catalog on the web.
    /// A server must never call this with a user's path. Names
    /// that start with `.` or `_` are skipped, as are documents and checksums. Any other file of an
    /// unknown kind is refused. Columns are matched by name, and a folder `band=g` adds one.
    ///
    /// This reads the headers or footers of files, but the whole of CSV files to find their types.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        Self::open_until(path, Opening::default(), &Arc::default())
    }

    /// The same, with some choices. It stops reading and fails once another thread sets `is_abandoned`.
    pub fn open_until(
        path: impl AsRef<Path>,
        opening: Opening,
        is_abandoned: &Arc<AtomicBool>,
    ) -> Result<Self> {
        let opening = Arc::new(opening);
        let watch = |file: InputFile| file.opened(&opening, is_abandoned);
        let (hats, (source, files)) = match HatsCatalog::find(path.as_ref())?.map(Arc::new) {
            Some(hats) => (Some(hats.clone()), hats.open(watch)?),
            None => {
                let files = Vec::from_iter(files::find(path.as_ref())?.into_iter().map(watch));
                let source = kind::open(files.clone())?;
                (HatsCatalog::around(&files)?.map(Arc::new), (source, files))
            }
        };
        let (place, as_text) = (path.as_ref().canonicalize().ok(), opening.as_text.clone());
        let has_guessed_types = source.with_text_in(&[]).is_some();
        let origin = Arc::new(Origin { place, files, has_guessed_types, as_text });
        let table = Self { hats, origin, ..Self::whole(source) };
        let table = table.without_hidden_columns()?;
        let as_text = Vec::from_iter(opening.as_text.iter().map(String::as_str));
        table.select(&as_text)?;
        table.with_text_in(&as_text)?.with_nulls(&opening.nulls)
    }

    pub(crate) fn without_hidden_columns(self) -> Result<Self> {
        let (all, mut shown) = (self.source.schema(), self.selection.columns.clone());
        shown.retain(|&at| !epochs::is_hidden(all.field(at)));
        Ok(Self { selection: Selection::of(&all, shown)?, ..self })
    }

    pub(crate) fn place_in_source(&self, column: usize) -> usize {
        self.selection.columns[column]
    }

    /// Batches in memory. One that doesn't fit `schema` is an error when it is read.
    pub fn from_batches(schema: SchemaRef, batches: Vec<RecordBatch>) -> Self {
        Self::whole(Arc::new(Memory { schema, batches }))
    }

    /// A stream, which this table and its clones can read only once between them.
    pub fn from_stream(reader: Box<dyn RecordBatchReader + Send>) -> Self {
        Self::whole(Arc::new(Stream { schema: reader.schema(), reader: Mutex::new(Some(reader)) }))
    }

    /// Rows that `generate` makes afresh for each reading, and must make the same each time.
    pub fn generated(
        schema: SchemaRef,
        rows: Option<u64>,
        generate: impl Fn() -> Batches + Send + Sync + 'static,
    ) -> Self {
        Self::whole(Arc::new(Generated { schema, rows, generate }))
    }

    /// All of a `source` that reads this one `file`.
    pub(crate) fn of_file(source: Arc<dyn Source>, file: InputFile) -> Self {
        let origin = Arc::new(Origin { files: vec![file], ..Origin::default() });
        Self { origin, ..Self::whole(source) }
    }

    pub(crate) fn whole(source: Arc<dyn Source>) -> Self {
        let schema = source.schema();
        let columns = (0..schema.fields().len()).collect();
        Self {
            source,
            selection: Selection { columns, schema },
            hats: None,
            origin: Arc::default(),
            is_lent: false,
        }
    }

    /// A table that is not in files, with the meaning that its Parquet file would have. That heeds the
    /// units, masks, frames and index that astropy or pandas has noted in the schema's metadata.
    pub fn as_noted(&self) -> Result<Self> {
        Ok(Self { is_lent: self.is_lent, ..Self::whole(AsNoted::wrap(self.source.clone())?) })
    }

    /// Whether its rows are read from files.
    pub fn is_in_files(&self) -> bool {
        !self.origin.files.is_empty()
    }

    /// Whether its rows are read from more than one file.
    pub fn is_in_several_files(&self) -> bool {
        self.origin.files.len() > 1 || self.hats().is_some_and(HatsCatalog::is_distant)
    }

    /// Whether its rows are plain batches in memory, so that reading them waits for nothing.
    pub fn is_in_memory(&self) -> bool {
        self.source.is_in_memory()
    }

    /// Whether it can be read more than once.
    pub fn is_repeatable(&self) -> bool {
        self.source.is_repeatable()
    }

    /// A table that can be read any number of times: this one, or else a copy of its stream, in
    /// memory up to 64 MiB and beyond that in an unlinked temporary file.
    pub fn repeatable(self) -> Result<Self> {
        if self.source.is_repeatable() {
            return Ok(self);
        }
        // A catalog may still need the copy's stored columns.
        if let Some(given) = self.without_notes() {
            return Self::whole(spool::keep(given.schema(), given.read()?)?).as_noted();
        }
        Ok(Self::whole(spool::keep(self.schema(), self.read()?)?))
    }

    /// The same table with its positions in their own unit, if that is not degrees.
    pub fn unconverted(&self) -> Option<Self> {
        let source = self.source.unconverted().filter(|of| of.is_repeatable())?;
        let selection = Selection::of(&source.schema(), self.selection.columns.clone()).ok()?;
        Some(Self { source, selection, ..self.clone() })
    }

    fn without_notes(&self) -> Option<Self> {
        let is_whole =
            self.selection.columns.iter().copied().eq(0..self.source.schema().fields().len());
        let given = self.source.without_notes().filter(|_| is_whole)?;
        Some(Self { is_lent: self.is_lent, ..Self::whole(given) })
    }

    /// A table in memory with the very columns that astropy stored, such as `mag.mask` or `time.jd1`,
    /// if its notes make others of them. Its masks, units and frames still hold.
    pub fn with_stored_columns(&self) -> Option<Self> {
        self.without_notes()?;
        let source = self.source.with_stored_columns()?;
        let table = Self { is_lent: self.is_lent, ..Self::whole(source) };
        table.with_nulls(&[]).ok()
    }

    /// Marks the rows as lying in memory that the caller may edit once its call has returned.
    /// A stream cannot be lent, because its memory may change as soon as it gives the next batch.
    pub fn lent(self) -> Self {
        Self { is_lent: true, ..self }
    }

    /// A [repeatable](Self::repeatable) table that can be kept after the call has returned. If the
    /// rows are [lent](Self::lent), the selected columns are copied.
    pub fn lasting(self) -> Result<Self> {
        if !self.is_lent {
            return self.repeatable();
        }
        let copies = self.read()?.map(|batch| lent::copy_of_lent(&batch?));
        Ok(Self::from_batches(self.schema(), copies.collect::<Result<_>>()?))
    }

    /// Only these columns, in this order. The others are never decoded.
    pub fn select(&self, columns: &[&str]) -> Result<Self> {
        let Selection { columns: present, schema } = &self.selection;
        let find = |name: &&str| {
            schema.index_of(name).map_err(|_| {
                let names: Vec<_> = schema.fields().iter().map(|f| f.name().as_str()).collect();
                invalid!("there is no column `{name}`; choose from {}", names.join(", "))
            })
        };
        let chosen = columns.iter().map(find).collect::<Result<Vec<_>>>()?;
        let selection = Selection {
            columns: chosen.iter().map(|&position| present[position]).collect(),
            schema: Arc::new(schema.project(&chosen).map_err(Error::internal)?),
        };
        Ok(Self { selection, ..self.clone() })
    }

    /// The same table, in which each of the `rules` replaces one of its columns or else adds one.
    pub(crate) fn deriving(&self, rules: Vec<(Option<usize>, Rule)>) -> Result<Self> {
        if rules.is_empty() {
            return Ok(self.clone());
        }
        let (mut columns, mut placed) = (self.selection.columns.clone(), BTreeMap::new());
        let mut free_places = self.source.schema().fields().len()..;
        for (replaced, mut rule) in rules {
            rule.needs.iter_mut().for_each(|column| *column = columns[*column]);
            if replaced.is_none() {
                columns.extend(free_places.next());
            }
            placed.insert(columns[replaced.unwrap_or(columns.len() - 1)], rule);
        }
        let source = Arc::new(Derived::new(self.source.clone(), Arc::new(placed)));
        Ok(Self { selection: Selection::of(&source.schema(), columns)?, source, ..self.clone() })
    }

    /// Only the rows that `keep` chooses by these `columns`, of which there are so many `rows` if
    /// that is known. The table must be one that can be read again.
    pub fn keeping(
        &self,
        columns: &[&str],
        rows: Option<u64>,
        keep: impl Fn(&RecordBatch) -> Result<BooleanArray> + Send + Sync + 'static,
    ) -> Result<Self> {
        let (source, needs) = (self.source.clone(), self.select(columns)?.selection.columns);
        Ok(Self {
            source: Arc::new(Kept { source, needs, keep: Arc::new(keep), rows }),
            ..self.clone()
        })
    }

    /// The same HATS catalog, which may leave out each partition whose cell is not wanted.
    pub fn only_partitions(&self, is_wanted: impl Fn(Cell) -> bool) -> Self {
        let fewer = self.source.only_files(&|path| cell_of_partition(path).is_none_or(&is_wanted));
        fewer.map_or_else(|| self.clone(), |source| Self { source, ..self.clone() })
    }

    /// Opens whatever files have been left unopened so far, so that a fault in them is found now.
    pub fn open_files(&self) -> Result<()> {
        self.select(&[])?.read().map(drop)
    }

    /// The same rows in an order that depends only on their values.
    pub fn in_one_order(self) -> Result<Self> {
        let table = self.repeatable()?;
        Ok(Self { source: Arc::new(InOneOrder(table.source)), ..table })
    }

    /// The same table, with each of these columns converted to degrees if it is in another unit of
    /// angle. A column in a unit that is not known is left as it is. What is `stated` overrules
    /// what the table declares, and needs the columns to be RA and declination, in that order.
    pub fn with_degrees_in(&self, columns: &[usize], stated: Stated) -> Result<Self> {
        let is_open = stated.unit.is_none() && self.is_in_files();
        let table = if is_open { self.with_remarked_units_judged(columns)? } else { self.clone() };
        let columns: Vec<_> = columns.iter().map(|&at| table.selection.columns[at]).collect();
        let source = Arc::new(InDegrees::new(table.source.clone(), &columns, stated)?);
        let selection = Selection::of(&source.schema(), table.selection.columns.clone())?;
        Ok(Self { source, selection, ..table })
    }

    /// The same table, in which the motions and errors that `names` leads to mean in each file what
    /// they would mean if it came alone. Each row gets its own file's epoch, if it needs one.
    pub fn with_motions_of_each_file(self, names: &ColumnNames) -> Result<Self> {
        let schema = self.schema();
        if self.source.files().len() > 1 {
            for column in names.motion.converted_columns(&schema) {
                check_unit_is_shared(self.source.files(), self.selection.columns[column])?;
            }
        }
        let is_needed = names.motion.lacks_epoch(&schema, None);
        Ok(self.with_epochs_of_files(names).filter(|_| is_needed).unwrap_or(self))
    }

    /// The same table with a column of epochs, if its files declare different ones for their positions.
    pub fn with_epochs_of_files(&self, names: &ColumnNames) -> Option<Self> {
        let (mut table, schema) = (self.clone(), self.schema());
        let mut hidden = schema.fields().iter().filter_map(|it| epochs::hidden_column_of(it));
        let any = hidden.next()?;
        // A later batch need not name its position, if all its columns have the same epochs.
        let column = match names.positions(&schema).first() {
            Some(&ra) => epochs::hidden_column_of(schema.field(ra))?,
            None => hidden.all(|other| other == any).then_some(any)?,
        };
        let (place, field) = (schema.fields().len(), Some(skyweave_batch::column_of_epochs()));
        table.selection.columns.push(column);
        let make = Arc::new(|given: &[ArrayRef], _| Ok(given[0].clone()));
        table.deriving(vec![(Some(place), Rule { field, needs: vec![place], make })]).ok()
    }

    /// The same table, but if it is CSV, these columns are read as text whatever they look like.
    pub fn with_text_in(&self, names: &[&str]) -> Result<Self> {
        let Some(source) = self.source.with_text_in(names).transpose()? else {
            return Ok(self.clone());
        };
        let selection = Selection::of(&source.schema(), self.selection.columns.clone())?;
        Ok(Self { source, selection, ..self.clone() })
    }

    /// The same table for a catalog that has these `columns` of text, where this has some numbers.
    /// They are marked as mixed, unless they may be more of the catalog's codes.
    pub fn joining_text_in(&self, columns: &[&Field]) -> Result<Self> {
        let names = Vec::from_iter(columns.iter().map(|field| field.name().as_str()));
        let table = self.with_text_in(&names)?;
        let schema = table.schema();
        let own = self.schema();
        let is_mixed = |stored: &&&Field| {
            let has_numbers = own
                .field_with_name(stored.name())
                .is_ok_and(|field| *field.data_type() != DataType::Boolean);
            (has_numbers && !stored.metadata().contains_key(PADDED_TO))
                || self.source.doubt_about(stored.name()) == Some(Doubt::Strays)
        };
        let marked = columns.iter().filter(is_mixed).filter_map(|stored| {
            let (place, field) = schema.column_with_name(stored.name())?;
            let mut field = field.clone();
            field.metadata_mut().insert(NUMBERS_AND_WORDS.into(), String::new());
            Some(Rule::relabelling(place, field))
        });
        table.deriving(marked.collect())
    }

    /// The same table, but if it is CSV, the ids that `names` leads to keep their signs, and if they
    /// are named, their zeros and their points too.
    pub fn with_ids_as_written(self, names: &ColumnNames) -> Result<Self> {
        let schema = self.schema();
        let loses_digits = |name: &&String| {
            self.source.doubt_about(name).is_some_and(|doubt| doubt != Doubt::Placeholders)
                || schema.field_with_name(name).is_ok_and(|field| field.data_type().is_floating())
        };
        let loses_plus = |name: &&String| self.source.doubt_about(name) == Some(Doubt::Plus);
        let changed = match &names.id {
            Some(named) => Some(named).filter(loses_digits),
            None if self.is_in_files() => {
                names.guessed_id(&schema).map(|id| schema.field(id).name()).filter(loses_plus)
            }
            None => None,
        };
        match changed {
            Some(name) => self.with_text_in(&[name]),
            None => Ok(self),
        }
    }

    /// The columns of a CSV table that look like numbers, but must be read as text to keep their spelling.
    pub fn padded_columns(&self) -> Vec<&str> {
        let names = self.selection.schema.fields().iter().map(|field| field.name().as_str());
        names
            .filter(|name| {
                self.source
                    .doubt_about(name)
                    .is_some_and(|it| !matches!(it, Doubt::Mixed | Doubt::Codes))
            })
            .collect()
    }

    /// Whether its files declare no types, so that those were guessed from the values.
    pub fn has_guessed_types(&self) -> bool {
        self.origin.has_guessed_types
    }

    /// Whether a column of such a table must keep its type all the same. The caller may have said that it
    /// is text. And a store may turn guessed integers into text, which would not bring back their `+`.
    pub fn has_settled_type(&self, name: &str) -> bool {
        self.origin.as_text.iter().any(|text| text == name)
            || self.source.doubt_about(name) == Some(Doubt::Plus)
    }

    /// Refuses an `output` that would replace one of this table's files, under any name or link, or
    /// any other file in its folder.
    pub fn check_not_overwritten_by(&self, output: &Path) -> Result<()> {
        let (Ok(found), Ok(resolved)) = (output.metadata(), output.canonicalize()) else {
            return Ok(());
        };
        let Origin { place, files, .. } = &*self.origin;
        let file = files.iter().find(|file| file.is(&found)).map(|file| &file.path);
        match file.or(place.as_ref().filter(|place| resolved.starts_with(place))) {
            Some(input) => Err(invalid!(
                "writing {} would overwrite the input {}; choose another name",
                output.display(),
                input.display()
            )),
            None => Ok(()),
        }
    }

    /// What the table says about itself, if it is a HATS catalog, a part of one, or a collection's main one.
    pub fn hats(&self) -> Option<&HatsCatalog> {
        self.hats.as_deref()
    }

    /// The schema of every batch that [`read`](Self::read) yields.
    pub fn schema(&self) -> SchemaRef {
        self.selection.schema.clone()
    }

    /// The exact number of rows, unless only reading them would tell.
    pub fn rows(&self) -> Option<u64> {
        self.source.rows()
    }

    /// The rows in order, in batches of 1 to 65,536 rows and at most 8 MiB, unless one row is
    /// larger. Files are decoded ahead on threads that end when the iterator is dropped.
    pub fn read(&self) -> Result<Batches> {
        Ok(Box::new(bounded(self.source.read(self.selection.clone())?)))
    }

    /// Where a row is, for an error message: `row 17 of part-03.parquet`, `line 19 of a.csv` or
    /// just `row 17`. Rows count from 0 and lines from 1. This may read part of a file again.
    pub fn locate(&self, row: u64) -> String {
        self.source.locate(row).unwrap_or_else(|| format!("row {row}"))
    }
}

impl fmt::Debug for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut table = formatter.debug_struct("Table");
        table.field("columns", &self.selection).field("rows", &self.rows()).finish()
    }
}
