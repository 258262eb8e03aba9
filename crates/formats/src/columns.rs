//! Matches the columns of a folder's files by name.

use std::collections::HashMap;
use std::fmt::Display;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use skyweave_batch::clashing_units;
use skyweave_error::{Result, invalid};

use crate::input::InputFile;

/// The schema of a table whose files have these, and where each of its columns is in each file.
pub(crate) fn shared(files: &[(&InputFile, SchemaRef)]) -> Result<(SchemaRef, Vec<Vec<usize>>)> {
    let names = |schema: &Schema| -> Vec<_> {
        schema.fields().iter().map(|field| field.name().clone()).collect()
    };
    let (first, first_names) = (files[0].0, names(&files[0].1));
    let mut fields: Vec<Field> =
        files[0].1.fields().iter().map(|field| (**field).clone()).collect();
    let mut all_positions = Vec::new();
    for (file, schema) in files {
        let positions = positions((first, &first_names), (file, &names(schema)))?;
        for (field, &position) in fields.iter_mut().zip(&positions) {
            let other = schema.field(position);
            let differs = |what: &str, ours: &dyn Display, theirs: &dyn Display| {
                invalid!(
                    "the column `{}` is {ours} in {first} but {theirs} in {file}; \
                     give it one {what} in every file of the folder",
                    other.name()
                )
            };
            if let Some([ours, theirs]) = clashing_units(field, other) {
                return Err(differs("unit", &ours, &theirs));
            }
            let (ours, theirs) = (field.data_type(), other.data_type());
            if ours != theirs {
                if loosened(ours) != loosened(theirs) {
                    return Err(differs("type", ours, theirs));
                }
                field.set_data_type(loosened(ours));
            }
            field.set_nullable(field.is_nullable() || other.is_nullable());
        }
        all_positions.push(positions);
    }
    Ok((Arc::new(Schema::new(fields)), all_positions))
}

/// The type without what writers choose freely inside it: nullability, metadata and item names.
fn loosened(data_type: &DataType) -> DataType {
    let child =
        |name: &str, old: &FieldRef| Arc::new(Field::new(name, loosened(old.data_type()), true));
    match data_type {
        DataType::List(item) => DataType::List(child("item", item)),
        DataType::LargeList(item) => DataType::LargeList(child("item", item)),
        DataType::FixedSizeList(item, size) => DataType::FixedSizeList(child("item", item), *size),
        DataType::Struct(fields) => {
            DataType::Struct(fields.iter().map(|field| child(field.name(), field)).collect())
        }
        other => other.clone(),
    }
}

/// Where each of the `first` file's columns is in `file`, which must have those and no others.
pub(crate) fn positions(
    (first, first_names): (&InputFile, &[String]),
    (file, names): (&InputFile, &[String]),
) -> Result<Vec<usize>> {
    let mut unclaimed = HashMap::new();
    for (position, name) in names.iter().enumerate() {
        if unclaimed.insert(name, position).is_some() {
            return Err(invalid!("{file} has two columns named `{name}`; rename one"));
        }
    }
    let missing = |name: &str, with: &InputFile, without: &InputFile| {
        invalid!(
            "{with} has a column `{name}` and {without} does not; \
             give every file of a folder the same columns"
        )
    };
    let positions = first_names
        .iter()
        .map(|name| unclaimed.remove(name).ok_or_else(|| missing(name, first, file)))
        .collect::<Result<_>>()?;
    match unclaimed.keys().min() {
        Some(name) => Err(missing(name, file, first)),
        None => Ok(positions),
    }
}
