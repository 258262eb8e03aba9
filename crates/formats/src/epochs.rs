//! The epochs of a table whose files declare different ones.
//!
//! One epoch for a whole table is a note on its columns. Several need a column, in which each row
//! has that of its own file. It is hidden until it is known that the table needs an epoch.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::Float64Array;
use arrow::datatypes::Field;
use skyweave_batch::{EPOCH_OF_FILE, column_of_epochs, epoch_of_file};

use crate::columns::FileColumns;
use crate::recipe::{Column, Recipe};

/// In place of a year, the note on a column has this and the position of its hidden column.
const IN_COLUMN: &str = "in column ";

/// The note on a hidden column.
const HIDDEN: &str = "itself";

const UNDECLARED: &str = "cannot be made, for other files of the table declare their epoch and \
    this one does not; give epoch for them all, or send this file by itself";

/// Adds the hidden columns to the `files`, and to the `fields` that they share.
pub(crate) fn add_hidden(files: &mut [FileColumns], fields: &mut Vec<Field>) {
    let (mut kinds, shown) = (Vec::new(), fields.len());
    for (column, field) in fields.iter_mut().enumerate() {
        let epochs = files.iter().map(|file| epoch_of_file(&file.columns[column].field));
        if epochs.clone().any(|epoch| epoch != epoch_of_file(field)) {
            let epochs = Vec::from_iter(epochs);
            let kind = kinds.iter().position(|known| *known == epochs).unwrap_or(kinds.len());
            kinds.extend((kind == kinds.len()).then_some(epochs));
            let note = format!("{IN_COLUMN}{}", shown + kind);
            field.metadata_mut().insert(EPOCH_OF_FILE.into(), note);
        }
    }
    for epochs in kinds {
        let mut field = column_of_epochs();
        field.metadata_mut().insert(EPOCH_OF_FILE.into(), HIDDEN.into());
        for (file, epoch) in zip(&mut *files, epochs) {
            let recipe = match epoch {
                Some(year) => Recipe::Constant(Arc::new(Float64Array::from(vec![year]))),
                None => Recipe::Refused(UNDECLARED.into()),
            };
            file.columns.push(Column { field: field.clone(), recipe });
        }
        fields.push(field);
    }
}

pub(crate) fn is_hidden(field: &Field) -> bool {
    field.metadata().get(EPOCH_OF_FILE).is_some_and(|note| note == HIDDEN)
}

/// The position of the hidden column that has the epochs of `field`, if there is one.
pub(crate) fn hidden_column_of(field: &Field) -> Option<usize> {
    field.metadata().get(EPOCH_OF_FILE)?.strip_prefix(IN_COLUMN)?.parse().ok()
}
