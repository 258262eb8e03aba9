//! What a catalog's columns are, and how wide its margin is.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use serde::{Deserialize, Serialize};
use skyweave_error::{Result, invalid};
use skyweave_sky::{Quantity, Radius};
use skyweave_store::{Packing, Roles};

use crate::{Motion, schema_bytes};

/// The column in which a set of regions has their shapes.
pub const REGION_COLUMN: &str = "skyweave_region";

/// The columns of a catalog at some version, or of some of its segments.
///
/// A segment has these columns and then two more: each row's key, and its place in its batch.
/// One that was merged from several batches has a third: each row's version. A log segment has
/// the number of each row's batch there instead.
///
/// A [saved result](Layout::saved) is kept as a catalog of one batch, with no ids or positions.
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
    /// Which columns say how the rows move.
    pub motion: Motion,
}

impl Layout {
    /// The layout of a saved result. No column has a role, and its segments have no more than these.
    ///
    /// Its rows are nowhere on the sky. Each segment is filed under a [point](skyweave_sky::Cell::point),
    /// only so that it has nodes: those of the cell that the point is in.
    pub fn saved(schema: SchemaRef) -> Self {
        let none = schema.fields().len();
        Self {
            schema,
            id: none,
            ra: none,
            dec: none,
            margin: Radius::ZERO,
            motion: Motion::default(),
        }
    }

    /// Whether this is the layout of a saved result. A catalog's roles are three different columns.
    pub fn is_saved(&self) -> bool {
        self.ra == self.dec
    }

    /// Whether its rows are named regions.
    pub fn is_set_of_regions(&self) -> bool {
        let has_shapes = |field: &Field| *field.data_type() == DataType::Binary;
        !self.is_saved()
            && *self.schema.field(self.id).data_type() == DataType::Utf8
            && self.schema.fields().find(REGION_COLUMN).is_some_and(|(_, field)| has_shapes(field))
    }

    /// Succeeds unless this is a saved result, which is called `name`.
    pub fn check_has_positions(&self, name: &str) -> Result<()> {
        if self.is_saved() {
            return Err(invalid!(
                "'{name}' is a saved result, whose rows have no place on the sky; ask it in SQL, or ingest it as a catalog"
            ));
        }
        Ok(())
    }

    /// The names of the columns of id, RA and declination, unless this is a saved result.
    pub fn role_names(&self) -> Option<[&str; 3]> {
        let name = |column| self.schema.field(column).name().as_str();
        (!self.is_saved()).then(|| [self.id, self.ra, self.dec].map(name))
    }

    /// The names of the [columns of its epochs, motions and errors](Motion::columns).
    pub fn motion_names(&self) -> BTreeMap<Quantity, &str> {
        let name = |column: usize| self.schema.field(column).name().as_str();
        self.motion.columns.iter().map(|(&quantity, &column)| (quantity, name(column))).collect()
    }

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

    /// How to store a segment of this layout that is going to be kept.
    pub fn compressed(&self) -> Packing {
        let roles = Roles { id: self.id, ra: self.ra, dec: self.dec, key: self.key() };
        Packing::Compressed((!self.is_saved()).then_some(roles))
    }

    /// The columns of a segment of one version.
    pub fn segment_schema(&self) -> SchemaRef {
        if self.is_saved() {
            return self.schema.clone();
        }
        let added =
            ["_key", "_place"].map(|name| Arc::new(Field::new(name, DataType::UInt64, false)));
        Arc::new(Schema::new(self.schema.fields().iter().cloned().chain(added).collect::<Vec<_>>()))
    }

    /// The columns of a segment which, if it `has_version_column`, has rows of several batches.
    pub fn schema_of(&self, has_version_column: bool) -> SchemaRef {
        let mut fields = self.segment_schema().fields().to_vec();
        if has_version_column {
            fields.push(Arc::new(Field::new("_version", DataType::UInt64, false)));
        }
        Arc::new(Schema::new(fields))
    }

    /// About how much memory a segment takes besides its values, however few rows it has.
    pub fn overhead_bytes(&self) -> usize {
        /// Arrow's array and its buffers, or the headings of a column in a file or a message.
        const BYTES_PER_COLUMN: usize = 600;
        const ADDED_COLUMNS: usize = 3;
        (self.schema.flattened_fields().len() + ADDED_COLUMNS) * BYTES_PER_COLUMN
    }

    /// Whether the columns have the same names and types as those of `other`, in any order.
    pub(crate) fn has_names_and_types_of(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|layout| {
            let fields = layout.schema.fields().iter();
            BTreeMap::from_iter(fields.map(|field| (field.name(), field.data_type())))
        });
        ours == theirs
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
