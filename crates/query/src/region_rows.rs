//! The rows in which a set keeps its regions.
//!
//! A set is an ordinary catalog whose ids are the regions' names. So it has versions, owners and back-ups,
//! an upsert replaces a region, and a withdrawal removes one. A region that is too large for one row has
//! several. A row's position is near its region, and decides only where it is stored.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, Float64Array, RecordBatch, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Layout, REGION_COLUMN};
use skyweave_sky::{Area, Position, RegionSetBuilder};

use crate::{Binding, Query, Source, Task};

/// A name is copied into every row of an answer.
const LONGEST_NAME_BYTES: usize = 256;

/// A gateway holds this much of one set at most, for one credible level.
pub const MOST_SET_BYTES: usize = 256 << 20;

fn check_name(name: &str) -> Result<()> {
    if !(1..=LONGEST_NAME_BYTES).contains(&name.len()) {
        return Err(invalid!(
            "a region is called '{name:.40}'; give it a name of 1 to {LONGEST_NAME_BYTES} bytes"
        ));
    }
    Ok(())
}

/// The rows that store the region called `name`. Their ids and positions are in `name`, `ra` and `dec`.
pub fn rows_of_region(name: &str, area: &Area) -> Result<RecordBatch> {
    check_name(name)?;
    let pieces = area.in_pieces();
    let places = Vec::from_iter(pieces.iter().map(Area::landmark));
    let bytes =
        pieces.iter().map(|piece| skyweave_encoding::to_bytes(piece).map_err(Error::internal));
    let bytes: Vec<_> = bytes.collect::<Result<_>>()?;
    let repeated = |text| Arc::new(StringArray::from(vec![text; pieces.len()])) as ArrayRef;
    let degrees = |half: fn(Position) -> f64| {
        Arc::new(Float64Array::from_iter_values(places.iter().copied().map(half))) as ArrayRef
    };
    let in_degrees = |name| {
        Field::new(name, DataType::Float64, true)
            .with_metadata([("unit".into(), "deg".into())].into())
    };
    let (fields, columns): (Vec<_>, Vec<_>) = [
        (Field::new("name", DataType::Utf8, true), repeated(name)),
        (in_degrees("ra"), degrees(Position::ra_deg)),
        (in_degrees("dec"), degrees(Position::dec_deg)),
        (
            Field::new("kind", DataType::Utf8, true),
            repeated(if matches!(area, Area::Map(_)) { "map" } else { "plain" }),
        ),
        (
            Field::new(REGION_COLUMN, DataType::Binary, true),
            Arc::new(BinaryArray::from_iter_values(bytes)),
        ),
    ]
    .into_iter()
    .unzip();
    RecordBatch::try_new(Arc::new(Schema::new(fields)), columns).map_err(Error::internal)
}

impl Task {
    /// A search for the regions of the set called `name`, whose answer is for [`add_regions`].
    pub fn reading_regions(name: &str, layout: &Arc<Layout>) -> Result<Self> {
        let columns = vec![layout.schema.field(layout.id).name().clone(), REGION_COLUMN.into()];
        let query = Query { columns, ..Query::search(Source::Catalog(name.into())) };
        Self::new(Binding::of_search(query, layout))
    }
}

/// Adds the regions in some `rows` of a set. Whoever may write to that could have stored any bytes.
pub fn add_regions(set: &mut RegionSetBuilder, rows: &RecordBatch) -> Result<()> {
    let column = |at, kind| cast(rows.column(at), &kind).map_err(Error::internal);
    let (names, regions) = (column(0, DataType::Utf8)?, column(1, DataType::Binary)?);
    for (name, bytes) in names.as_string::<i32>().iter().zip(regions.as_binary::<i32>()) {
        let name = name.unwrap_or_default();
        check_name(name)?;
        let area = skyweave_encoding::from_bytes(bytes.unwrap_or_default()).map_err(|_| {
            invalid!("the row '{name}' does not hold a region; put it again, or withdraw it")
        })?;
        set.add(name, area);
        if set.bytes() > MOST_SET_BYTES {
            return Err(invalid!(
                "its regions take over {} MiB at this level; ask for a lower one, or divide them among several sets",
                MOST_SET_BYTES >> 20
            ));
        }
    }
    Ok(())
}
