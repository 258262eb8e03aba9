//! The epochs of a table whose files declare different ones.
//!
//! One epoch for a whole table is a note on its columns. Several need a column, in which each row
//! has that of its own file. It is hidden until it is known that the table needs an epoch.

use std::collections::BTreeSet;
use std::iter::zip;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::datatypes::{Field, Float64Type};
use skyweave_batch::{EPOCH_OF_FILE, column_of_epochs, epoch_of_file};
use skyweave_error::{Result, invalid};

use crate::Table;
use crate::columns::FileColumns;
use crate::derived::Rule;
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
        let field = hidden_field();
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

impl Table {
    /// The same for rows that another library has read from files. It has put the epoch of each row's
    /// file, or a null, in the `column` of doubles, and that is the epoch of the `dated` columns.
    /// A stream is copied, to see whether they differ.
    pub fn with_epochs_from(self, column: &str, dated: &[String]) -> Result<Self> {
        let (table, mut years) = (self.repeatable()?, BTreeSet::new());
        let epochs = table.select(&[column])?;
        for rows in epochs.read()? {
            let rows = rows?;
            let all = rows.column(0).as_primitive_opt::<Float64Type>().into_iter().flatten();
            years.extend(all.map(|year| year.map(f64::to_bits)));
        }
        let note = match Vec::from_iter(years)[..] {
            [] | [None] => None,
            [Some(year)] => Some(f64::from_bits(year).to_string()),
            _ => Some(format!("{IN_COLUMN}{}", epochs.place_in_source(0))),
        };
        let (schema, mut rules) = (table.schema(), Vec::new());
        for (at, field) in schema.fields().iter().enumerate() {
            let (name, mut field) = (field.name(), Field::clone(field));
            let rule = |field, make| (Some(at), Rule { field: Some(field), needs: vec![at], make });
            if name == column {
                let missing = format!("column `{}` {UNDECLARED}", column_of_epochs().name());
                let declared = move |given: &[ArrayRef], _| match given[0].null_count() {
                    0 => Ok(given[0].clone()),
                    _ => Err(invalid!("{missing}")),
                };
                rules.push(rule(hidden_field(), Arc::new(declared)));
            } else if dated.contains(name) {
                field.metadata_mut().remove(EPOCH_OF_FILE);
                field.metadata_mut().extend(note.clone().map(|it| (EPOCH_OF_FILE.into(), it)));
                rules.push(rule(field, Arc::new(|given: &[ArrayRef], _| Ok(given[0].clone()))));
            }
        }
        table.deriving(rules)?.without_hidden_columns()
    }
}

fn hidden_field() -> Field {
    let mut field = column_of_epochs();
    field.metadata_mut().insert(EPOCH_OF_FILE.into(), HIDDEN.into());
    field
}

pub(crate) fn is_hidden(field: &Field) -> bool {
    field.metadata().get(EPOCH_OF_FILE).is_some_and(|note| note == HIDDEN)
}

/// The position of the hidden column that has the epochs of `field`, if there is one.
pub(crate) fn hidden_column_of(field: &Field) -> Option<usize> {
    field.metadata().get(EPOCH_OF_FILE)?.strip_prefix(IN_COLUMN)?.parse().ok()
}
