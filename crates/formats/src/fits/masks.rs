//! Columns of booleans that show astropy the nulls which it overlooks.
//!
//! The standard compares TNULL with the stored integer, and astropy with the one that TZERO makes of
//! it, so no TNULL suits both. astropy does heed a mask that its own comments name, as Skyweave does.

use arrow::datatypes::{DataType, Field, Schema};
use serde_json::json;

use super::header::Cards;

/// How much of the text astropy puts in one comment.
const COMMENT_BYTES: usize = 70;

pub(super) fn mask_of(field: &Field) -> Field {
    Field::new(format!("{}.mask", field.name()), DataType::Boolean, true)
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
