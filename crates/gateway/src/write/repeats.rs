//! Telling a repeat by the stored rows, where the fingerprint in the ledger cannot be relied on.
//!
//! A null structure used to be hashed like a structure of nulls, and the ledger does not say which
//! way a key's fingerprint was taken. To accept either would take those two batches for each other
//! again. So before such a batch is called a conflict, the stored rows are hashed afresh.
//! A key that is in use never goes straight to the nodes, so only a relayed batch comes here.

use arrow::datatypes::DataType;
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_batch::{as_layout, stored_fingerprint};
use skyweave_error::Result;
use skyweave_ledger::{Fingerprint, Segment, Shape};
use skyweave_protocol::Ingest;

use super::Writer;
use super::ingest::PLACES_PER_PART;
use crate::view::READS_AT_ONCE;

impl Writer {
    /// Whether the rows that were `noted` under this key have structures, and now hash to what was
    /// `sent`. The key may have gone to other rows since, if the catalog was dropped and made anew.
    pub(super) async fn is_stored_as(
        &self,
        Ingest { catalog, key, part, .. }: &Ingest,
        noted: Fingerprint,
        sent: Fingerprint,
    ) -> Result<bool> {
        let state = self.view.roster.ledger.known();
        let _lease = self.view.roster.lease(&state);
        let state = self.view.keys.recall_batch(state, (catalog, key, &[])).await?;
        let earlier = state.catalogs.earlier(catalog, key, *part)?;
        let Some((version, _)) = earlier.filter(|(_, now)| *now == noted && now.rows == sent.rows)
        else {
            return Ok(false);
        };
        let Some((owner, mut segments)) = state.catalogs.segments_under(catalog, key) else {
            return Ok(false);
        };
        // No batch that was hashed in the old way is in a log segment.
        if segments.iter().any(|segment| segment.log.is_some()) {
            return Ok(false);
        }
        // Every batch that was hashed in the old way has the catalog's first columns.
        let layout = owner.shapes.get(Shape::default(), owner.layout);
        if state.catalogs.earlier_layout(catalog, key, *part) != Some(layout) {
            return Ok(false);
        }
        let fields = layout.schema.flattened_fields();
        if !fields.iter().any(|field| matches!(field.data_type(), DataType::Struct(_))) {
            return Ok(false);
        }
        segments.retain(|segment| segment.home_rows > 0);
        let first_place = part.map_or(0, |part| u64::from(part.index) * PLACES_PER_PART);
        let hash = |segment: Segment| {
            let (layout, members) = (layout.clone(), state.members.clone());
            let places = first_place..first_place + PLACES_PER_PART;
            let written = owner.shapes.get(segment.shape, owner.layout).clone();
            let columns = owner.shapes.places(segment.shape);
            async move {
                let rows = self.view.read_whole(&members, &written, &segment).await?;
                let hash = move || {
                    let rows = as_layout(rows.columns(), &segment, columns.as_deref(), &layout)?;
                    stored_fingerprint(&rows, segment.cell, &layout, version, places)
                };
                self.view.workers.lane(false).compute(hash).await
            }
        };
        let hashes = stream::iter(segments).map(hash).buffer_unordered(READS_AT_ONCE);
        let stored: Fingerprint = hashes.try_collect::<Vec<_>>().await?.into_iter().sum();
        Ok(stored == sent)
    }
}
