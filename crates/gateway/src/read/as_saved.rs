//! Answering a statement that has several right answers with the one that has been saved.
//!
//! The rows of such a save pass through the gateway in their order, and each segment's point says where
//! it came. So the saved table can give the very rows again, in that order.

use std::sync::Arc;

use arrow::array::{RecordBatch, new_null_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, SchemaRef};
use futures::stream::{self, BoxStream, StreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Catalog, Principal, Segment};
use skyweave_protocol::{Reply, Want};
use skyweave_sky::{Cell, EVERY_KEY};
use skyweave_store::fresh_id;

use super::Reader;

const SEGMENTS_AT_ONCE: usize = 2;

/// A point anywhere on the sky, whose key ends in the `number` of its segment.
pub(crate) fn point_of_segment(number: u32) -> Cell {
    let anywhere = (fresh_id().as_u128() % u128::from(EVERY_KEY.end)) as u64;
    Cell::point(anywhere >> u32::BITS << u32::BITS | u64::from(number))
}

fn number_of(segment: &Segment) -> u32 {
    segment.cell.keys().start as u32
}

impl Reader {
    /// What is wanted of the answer that has this `key` and `schema`, if it has been saved as a table
    /// that the `viewer` may read. That table may have been renamed or dropped since.
    pub(super) async fn as_saved(
        self: &Arc<Self>,
        (key, schema): (&str, &SchemaRef),
        want: Want,
        viewer: Option<&Arc<Principal>>,
    ) -> Result<Option<BoxStream<'static, Result<Reply>>>> {
        let state = self.view.latest().await?.into_state().seen_by(viewer);
        let is_it = |table: &&Catalog| {
            let seen = || state.catalogs.at(table.name_at(table.created), table.created);
            table.layout.is_saved()
                && table.unfiled.contains_key(key)
                && table.layout.schema.fields().len() == schema.fields().len()
                && seen().is_ok()
        };
        let Some(table) = state.catalogs.kept().find(is_it) else { return Ok(None) };
        if want == Want::Count {
            let count = Reply { rows: table.totals().rows, progress: 1.0, ..Reply::default() };
            return Ok(Some(stream::iter([Ok(count)]).boxed()));
        }
        let mut segments = Vec::from_iter(table.segments.iter().cloned());
        segments.sort_unstable_by_key(number_of);
        let (count, lease) = (segments.len(), self.view.roster.lease(&state));
        let (members, layout) = (state.members.clone(), table.layout.clone());
        let reading = Arc::new((self.clone(), members, layout, schema.clone(), lease));
        let read = move |(place, segment): (usize, Segment)| {
            let reading = reading.clone();
            async move {
                let (reader, members, layout, schema, _lease) = &*reading;
                let rows =
                    as_answered(&reader.view.read_whole(members, layout, &segment).await?, schema)?;
                let (progress, count) = ((place + 1) as f64 / count as f64, rows.num_rows() as u64);
                Ok(Reply { batches: vec![rows], rows: count, progress, ..Reply::default() })
            }
        };
        Ok(Some(stream::iter(segments).enumerate().map(read).buffered(SEGMENTS_AT_ONCE).boxed()))
    }
}

/// Some `stored` rows in the types that they had before they were saved.
fn as_answered(stored: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns = stored.columns().iter().zip(schema.fields());
    let columns = columns.map(|(values, field)| match field.data_type() {
        DataType::Null => Ok(new_null_array(&DataType::Null, values.len())),
        kind => cast(values, kind),
    });
    (columns.collect::<Result<_, _>>())
        .and_then(|columns| RecordBatch::try_new(schema.clone(), columns))
        .map_err(Error::internal)
}
