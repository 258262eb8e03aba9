//! Columns of booleans that show astropy the nulls which it overlooks.
//!
//! The standard compares TNULL with the stored integer, and astropy with the one that TZERO makes of
//! it, so no TNULL suits both. astropy does heed a mask that its own comments name, as Skyweave does.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, FixedSizeListArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{DataType, Field, Schema};
use serde_json::json;

use super::header::Cards;

/// How much of the text astropy puts in one comment.
const COMMENT_BYTES: usize = 70;

pub(super) fn mask_of(field: &Field) -> Field {
    Field::new(format!("{}.mask", field.name()), mask_type(field.data_type()), true)
}

fn mask_type(kind: &DataType) -> DataType {
    match kind {
        DataType::FixedSizeList(item, length) => {
            DataType::new_fixed_size_list(mask_type(item.data_type()), *length, true)
        }
        _ => DataType::Boolean,
    }
}

/// The mask of these `values`, given which are null in the arrays that are `outside` them.
pub(super) fn flags(values: &ArrayRef, outside: Option<&NullBuffer>) -> ArrayRef {
    let nulls = NullBuffer::union(outside, values.logical_nulls().as_ref());
    let Some(arrays) = values.as_fixed_size_list_opt() else {
        let none = || BooleanBuffer::new_unset(values.len());
        return Arc::new(BooleanArray::from(nulls.map_or_else(none, |nulls| !nulls.inner())));
    };
    let length = arrays.value_length();
    let items = flags(arrays.values(), nulls.map(|nulls| nulls.expand(length as usize)).as_ref());
    let item = Arc::new(Field::new_list_field(items.data_type().clone(), true));
    Arc::new(FixedSizeListArray::new(item, length, items, None))
}

/// Whether a column of this type has integers, or arrays of them that have one shape.
pub(super) fn may_have_mask(kind: &DataType) -> bool {
    match kind {
        DataType::FixedSizeList(item, 1..) => may_have_mask(item.data_type()),
        _ => kind.is_integer(),
    }
}

/// Says that the `masked` columns of `schema` have [masks](mask_of), which follow its own columns.
pub(super) fn declare(schema: &Schema, masked: &[usize], cards: &mut Cards) {
    let masks = masked.iter().map(|&column| mask_of(schema.field(column)).name().clone());
    let names = schema.fields().iter().map(|field| field.name().clone()).chain(masks);
    // Readers want a type for each column here, but take it from TFORM.
    let columns = Vec::from_iter(names.map(|name| json!({"name": name, "datatype": "string"})));
    let entry = |&column: &usize| {
        let field = schema.field(column);
        let stored = |name| format!("!astropy.table.SerializedColumn {}", json!({"name": name}));
        format!(
            "{}: {{__class__: astropy.table.column.MaskedColumn, data: {}, mask: {}}}",
            json!(field.name()),
            stored(field.name().clone()),
            stored(mask_of(field).name().clone())
        )
    };
    let entries = Vec::from_iter(masked.iter().map(entry)).join(", ");
    let yaml = format!(
        "{{datatype: {}, meta: {{__serialized_columns__: {{{entries}}}}}}}",
        json!(columns)
    );
    let lines = Vec::from_iter(yaml.as_bytes().chunks(COMMENT_BYTES).map(String::from_utf8_lossy));
    cards.comment("--BEGIN-ASTROPY-SERIALIZED-COLUMNS--");
    lines.join("\\\n").lines().for_each(|line| cards.comment(line));
    cards.comment("--END-ASTROPY-SERIALIZED-COLUMNS--");
}
