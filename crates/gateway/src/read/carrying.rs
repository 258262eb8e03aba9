//! Bringing uploaded rows and stored rows together, in bounded memory.
//!
//! Uploaded segments travel to the node with the units that name them. But a wide radius or a pile
//! can make one unit name a whole upload, and a nearest neighbour must see all of it at once. Such
//! units are answered here instead: the upload stays in its files, and the stored segments come to it.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use arrow::array::RecordBatch;
use skyweave_batch::LARGEST_SEGMENT_BYTES;
use skyweave_error::Result;
use skyweave_query::{Piece, Unit, slices_of};
use skyweave_runtime::peers::read_from;
use skyweave_runtime::shelf::{Fetched, Kept, Shelf};
use skyweave_store::{SegmentId, nameless};

use super::Reader;
use super::dispatch::Job;

/// No request takes more of an upload to a node. A full cell of ids and positions fits.
const MOST_CARRIED_BYTES: usize = 32 << 20;

/// The uploaded segments that some units name.
pub(crate) struct Uploaded {
    segments: HashMap<SegmentId, Arc<Kept>>,
    bytes: usize,
    has_stored_rows: bool,
}

impl Uploaded {
    pub(crate) fn named_by(units: &[Unit], job: &Job) -> Self {
        let named = slices_of(units).map(|(_, slice)| slice.segment);
        let segments: HashMap<_, _> = named
            .filter_map(|segment| Some((segment, job.uploads.get(&segment)?.clone())))
            .collect();
        let bytes = segments.values().map(|kept| kept.rows.bytes()).sum();
        let has_stored_rows = slices_of(units).any(|(_, slice)| !slice.holders.is_empty());
        Self { segments, bytes, has_stored_rows }
    }

    /// Whether the units go to a node, and these segments with them.
    pub(crate) fn travels(&self) -> bool {
        self.has_stored_rows && self.bytes <= MOST_CARRIED_BYTES
    }

    /// How much is in memory on its way to a node, or on its way from one.
    pub(crate) fn moving_bytes(&self) -> usize {
        match (self.travels(), self.has_stored_rows) {
            (true, _) => self.bytes,
            (false, true) => LARGEST_SEGMENT_BYTES,
            (false, false) => 0,
        }
    }
}

impl Reader {
    /// The segments as a request carries them.
    pub(crate) async fn load(&self, uploaded: Uploaded) -> Result<HashMap<SegmentId, RecordBatch>> {
        let segments = uploaded.segments;
        let is_any_spilled = segments.values().any(|kept| kept.rows.is_spilled());
        let load = move || segments.iter().map(|(id, kept)| Ok((*id, kept.rows.load()?))).collect();
        if is_any_spilled { self.view.workers.blocking(load).await } else { load() }
    }

    /// The piece for `units`, made on this gateway.
    pub(crate) async fn answer_here(
        &self,
        job: &Job,
        units: Vec<Unit>,
        uploaded: Uploaded,
    ) -> Result<Piece> {
        let whole =
            |(id, kept): (_, Arc<Kept>)| (id, ((0..kept.rows.num_columns()).collect(), kept));
        let mut segments: Fetched = uploaded.segments.into_iter().map(whole).collect();
        let (task, scratch) = (&job.plan.task, self.sorter.scratch.charged_to(job.ticket.clone()));
        let slices: Vec<_> = slices_of(&units).collect();
        for (side, slice) in slices {
            let Entry::Vacant(lacking) = segments.entry(slice.segment) else { continue };
            let holders =
                slice.holders.iter().map(|of| self.view.roster.peer(&job.members, of.node));
            let (holders, columns) =
                (holders.collect::<Result<_>>()?, task.columns_of(side, slice));
            let rows =
                nameless(read_from(holders, &(slice.segment, Some(columns.clone()))).await?)?;
            let share = scratch.share();
            lacking.insert((
                columns,
                self.view.workers.blocking(move || Kept::new(rows, share)).await?,
            ));
        }
        let lane = self.lane_of(job);
        Shelf::new(None, HashMap::new(), segments).answer(lane, task.clone(), units).await
    }
}
