//! What astropy, pandas and VOParquet note in the metadata of an Arrow schema: units, masks, frames
//! and an index. They are read in a Parquet file and in a table that is already in memory alike.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema, SchemaRef};
use skyweave_batch::Remarks;
use skyweave_error::{Result, invalid};

use crate::astropy::{self, UNSOUND_HEADER};
use crate::batch::Batches;
use crate::columns::{Making, loosened};
use crate::pandas::RangeIndex;
use crate::recipe::Column;
use crate::source::{Selection, Source};
use crate::{ecsv, votable};

const ASTROPY_HEADER: &str = "table_meta_yaml";
const VOTABLE_HEADER: &str = "IVOA.VOTable-Parquet.content";

/// Only astropy puts this in the VOTable of a VOParquet file.
const ASTROPY_SIGN: &str = "Parquet-local-XML";

/// What the notes of a schema make of its columns.
pub(crate) struct Noted {
    /// The columns that must be decoded: those of the schema, and then the index if there is one.
    pub(crate) decoded: SchemaRef,
    pub(crate) range_index: Option<RangeIndex>,
    pub(crate) columns: Vec<Column>,
}

impl Noted {
    /// Reads the notes of the table called `name`, which has so many `rows` if that is known.
    pub(crate) fn new(stored: &Schema, rows: Option<u64>, name: &str) -> Result<Self> {
        let (header, document) =
            (stored.metadata().get(ASTROPY_HEADER), stored.metadata().get(VOTABLE_HEADER));
        let described = match document {
            Some(document) => described(stored, document).map_err(|error| error.within(name))?,
            None => stored.clone(),
        };
        let mut columns = match header.map(|yaml| ecsv::Header::parse(yaml)) {
            None => Column::all_stored(&described),
            Some(Some(header)) => astropy::columns(&described, &header),
            Some(None) => return Err(invalid!("{name} {UNSOUND_HEADER}")),
        };
        if header.is_some() || document.is_some_and(|text| text.contains(ASTROPY_SIGN)) {
            columns = columns.into_iter().map(Column::with_blanks_as_nulls).collect();
        }
        remarks_in(stored).mark_table(columns.iter_mut().map(|column| &mut column.field));
        let (mut decoded, range_index) = (stored.fields().to_vec(), RangeIndex::find(stored));
        if let Some(index) = &range_index {
            columns.insert(0, index.column(decoded.len(), rows));
            decoded.push(Arc::new(index.field.clone()));
        }
        Ok(Self { decoded: Arc::new(Schema::new(decoded)), range_index, columns })
    }
}

/// What the other notes of a schema speak of. Those in JSON describe its columns for some library, but
/// pandas keeps a table's free `attrs` so.
fn remarks_in(stored: &Schema) -> Remarks {
    let mut remarks = Remarks::default();
    for (key, text) in stored.metadata() {
        let is_declared = [ASTROPY_HEADER, VOTABLE_HEADER, "ARROW:schema"].contains(&&**key)
            || key.starts_with("table::");
        if key == "pandas" {
            let notes = serde_json::from_str::<serde_json::Value>(text).unwrap_or_default();
            remarks.hear(&notes["attributes"].to_string());
        } else if key == "PANDAS_ATTRS" || !(is_declared || text.starts_with('{')) {
            remarks.hear(&format!("{key}: {text}"));
        }
    }
    remarks
}

/// The columns that astropy or VOParquet has noted in a schema, whether or not it still has them.
pub fn noted_columns(stored: &Schema) -> Vec<Field> {
    let note = |key| stored.metadata().get(key);
    let header = note(ASTROPY_HEADER).and_then(|yaml| ecsv::Header::parse(yaml));
    let document = note(VOTABLE_HEADER)
        .and_then(|document| votable::Reader::declared_schema(document.as_bytes()).ok());
    let described = document.iter().flat_map(|schema| schema.fields()).map(|it| (**it).clone());
    described.chain(header.into_iter().flat_map(|header| header.fields)).collect()
}

/// The `stored` columns, with the units, frames and descriptions that a VOTable without rows gives
/// them. The standard matches the two by position, but columns may have been moved since.
fn described(stored: &Schema, document: &str) -> Result<Schema> {
    let declared = votable::Reader::declared_schema(document.as_bytes())?;
    let is_as_long = declared.fields().len() == stored.fields().len();
    let fields = stored.fields().iter().enumerate().map(|(position, field)| {
        let in_place = declared.fields().get(position).map(AsRef::as_ref).filter(|_| is_as_long);
        let in_place = in_place.filter(|twin: &&Field| stored.index_of(twin.name()).is_err());
        let twin = declared.field_with_name(field.name()).ok().or(in_place);
        let metadata = twin.into_iter().flat_map(|twin| twin.metadata().clone());
        (**field).clone().with_metadata(metadata.chain(field.metadata().clone()).collect())
    });
    Ok(Schema::new(fields.collect::<Vec<_>>()))
}

/// Rows in memory or in a stream, read as their Parquet file would be.
pub(crate) struct AsNoted {
    source: Arc<dyn Source>,
    decoded: SchemaRef,
    columns: Vec<Column>,
    schema: SchemaRef,
}

const NAME: &str = "the table";

impl AsNoted {
    /// `source` itself, if it has no notes that matter.
    pub(crate) fn wrap(source: Arc<dyn Source>) -> Result<Arc<dyn Source>> {
        let stored = source.schema();
        let has = |key| stored.metadata().contains_key(key);
        if !has(ASTROPY_HEADER)
            && !has(VOTABLE_HEADER)
            && RangeIndex::find(&stored).is_none()
            && remarks_in(&stored).is_empty()
        {
            return Ok(source);
        }
        // The notes outlive a sort, so no number of rows shows that a range still fits them.
        let Noted { decoded, columns, .. } = Noted::new(&stored, None, NAME)?;
        Ok(Self::of(source, decoded, columns))
    }

    fn of(source: Arc<dyn Source>, decoded: SchemaRef, columns: Vec<Column>) -> Arc<dyn Source> {
        let fields: Vec<_> = columns.iter().map(|column| column.field.clone()).collect();
        Arc::new(Self { source, decoded, columns, schema: Arc::new(Schema::new(fields)) })
    }
}

impl Source for AsNoted {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn rows(&self) -> Option<u64> {
        self.source.rows()
    }

    fn read(&self, selection: Selection) -> Result<Batches> {
        let making = Making::new(NAME, &self.decoded, &self.columns, &selection)?;
        let needs = Selection::of(&self.source.schema(), making.stored.columns.clone())?;
        Ok(Box::new(self.source.read(needs)?.map(move |batch: Result<RecordBatch>| {
            batch.and_then(|batch| making.make(batch.columns(), batch.num_rows()))
        })))
    }

    fn is_repeatable(&self) -> bool {
        self.source.is_repeatable()
    }

    fn with_stored_columns(&self) -> Option<Arc<dyn Source>> {
        // The stored columns would show neither a coordinate's other frame, nor pandas' index.
        let mut numbers = self.columns.iter().filter(|it| it.field.data_type().is_numeric());
        numbers.try_for_each(|column| column.list_needs(&mut Vec::new())).ok()?;
        let stored = self.source.schema();
        let (mut columns, declared) = (Column::all_stored(&stored), noted_columns(&stored));
        for Column { field, .. } in &mut columns {
            let mut known = self.columns.iter().map(|column| &column.field).chain(&declared);
            let namesake = known.find(|known| known.name() == field.name());
            field.metadata_mut().extend(namesake.into_iter().flat_map(|it| it.metadata().clone()));
        }
        let columns = columns.into_iter().map(Column::with_blanks_as_nulls).collect();
        Some(Self::of(self.source.clone(), stored, columns))
    }

    fn without_notes(&self) -> Option<Arc<dyn Source>> {
        let columns = |schema: SchemaRef| {
            let fields = schema.fields().iter();
            Vec::from_iter(fields.map(|field| (field.name().clone(), loosened(field.data_type()))))
        };
        (columns(self.schema()) != columns(self.source.schema())).then(|| self.source.clone())
    }
}
