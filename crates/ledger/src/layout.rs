//! What a catalog's columns are, and how wide its margin is.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use serde::{Deserialize, Serialize};
use skyweave_sky::Radius;

use crate::{Versions, schema_bytes};

/// The columns of a catalog, fixed by its first batch.
///
/// A segment has these columns and then two more: each row's key, and its place in its batch.
/// One that was merged from several batches has a third: each row's version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    /// The columns that the catalog's users see.
    #[serde(with = "schema_bytes")]
    pub schema: SchemaRef,
    /// Which column holds the ids: `Int64`, `UInt64` or `Utf8`.
    pub id: usize,
    /// Which column holds right ascension, as `Float64`.
    pub ra: usize,
    /// Which column holds declination, as `Float64`.
    pub dec: usize,
    /// Every segment has all of its batch's rows that are this near its cell.
    pub margin: Radius,
}

impl Layout {
    /// Which column of a segment holds the keys.
    pub fn key(&self) -> usize {
        self.schema.fields().len()
    }

    /// Which column of a segment holds each row's place in its batch.
    pub fn place(&self) -> usize {
        self.key() + 1
    }

    /// Which column of a segment of mixed versions holds each row's.
    pub fn version(&self) -> usize {
        self.key() + 2
    }

    /// The columns of a segment of one version.
    pub fn segment_schema(&self) -> SchemaRef {
        let added =
            ["_key", "_place"].map(|name| Arc::new(Field::new(name, DataType::UInt64, false)));
        Arc::new(Schema::new(self.schema.fields().iter().cloned().chain(added).collect::<Vec<_>>()))
    }

    /// The columns of a segment that has rows of `versions`.
    pub fn schema_of(&self, versions: Versions) -> SchemaRef {
        let mut fields = self.segment_schema().fields().to_vec();
        if versions.is_mixed() {
            fields.push(Arc::new(Field::new("_version", DataType::UInt64, false)));
        }
        Arc::new(Schema::new(fields))
    }

    /// The names of the users' columns, for a message.
    pub fn column_names(&self) -> String {
        self.schema
            .fields()
            .iter()
            .map(|field| field.name().as_str())
            .collect::<Vec<_>>()
            .join(", ")
    }
}
