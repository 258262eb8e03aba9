//! The columns in which an answer is saved.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{Field, Schema};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::Layout;

use crate::check_heading;
use crate::layout::column_type;

/// The layout in which an answer with the `given` columns is saved.
pub fn saved_layout(given: &Schema) -> Result<Layout> {
    if given.fields().is_empty() {
        return Err(invalid!("the answer has no column; select one at least"));
    }
    check_heading(given)?;
    let mut names = HashSet::new();
    let stored = |field: &Arc<Field>| {
        let name = field.name();
        if !names.insert(name.clone()) {
            return Err(invalid!("the answer has two columns called '{name}'; rename one with AS"));
        }
        let stored = Field::new(name, column_type(field, false, false)?, true);
        Ok(stored.with_metadata(field.metadata().clone()))
    };
    let fields = given.fields().iter().map(stored).collect::<Result<Vec<_>>>()?;
    Ok(Layout::saved(Arc::new(Schema::new(fields))))
}

/// Rows of an answer, in the types of its [`saved_layout`].
pub fn conform(rows: &RecordBatch, layout: &Layout) -> Result<RecordBatch> {
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    let columns = rows.columns().iter().zip(layout.schema.fields());
    let columns = columns.map(|(of, field)| cast_with_options(of, field.data_type(), &strictly));
    (columns.collect::<Result<_, _>>())
        .and_then(|columns| RecordBatch::try_new(layout.schema.clone(), columns))
        .map_err(Error::internal)
}
