//! The path of a restore: place, stage, and then one entry, as for a batch that is already cut.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Catalog, Contents, Entry, Layout, Segment, State, Version};
use skyweave_protocol::{SegmentRows, Shipment};
use skyweave_sky::{Cell, Tiling, TilingPolicy};
use skyweave_store::{SegmentId, batch_bytes, fresh_id};

use super::Writer;
use crate::replication::staging::{GROUP_BYTES, Group, Staging};
use crate::sharing::stalls::unless_stalled;
use crate::view::READS_AT_ONCE;

/// The segments that are yet to come, by their names in the back-up, and their columns.
type Awaited = HashMap<SegmentId, (Segment, Columns)>;

/// What many segments of a catalog have in common.
#[derive(Clone)]
struct Columns {
    schema: SchemaRef,
    /// What each of them takes in memory besides its values.
    overhead_bytes: usize,
}

impl Writer {
    pub(crate) async fn take_shipment(
        self: &Arc<Self>,
        Shipment { contents, leaps, segments, .. }: Shipment,
    ) -> Result<Version> {
        let state = self.view.latest().await?;
        if !state.awaits_restore(contents.origin)? {
            self.check_restored(&contents, &state).await?;
            return Ok(contents.origin.version);
        }
        let staging = Staging::new(self.view.roster.lease(&state), state.position);

        // With names of its own, an attempt that fails can be discarded without harming another.
        let (mut awaited, mut shared) = (Awaited::new(), BTreeMap::new());
        for ((catalog, segment), number) in contents.segments().zip(0..) {
            let renamed = Segment { id: staging.id.segment(number), ..segment.clone() };
            let layout = catalog.layout_stored(segment);
            let columns = shared
                .entry((Arc::as_ptr(layout).addr(), segment.has_version_column()))
                .or_insert_with(|| Columns {
                    schema: layout.schema_of(segment.has_version_column()),
                    overhead_bytes: catalog.layout.overhead_bytes(),
                });
            if awaited.insert(segment.id, (renamed, columns.clone())).is_some() {
                return Err(invalid!("the back-up has segment {} twice; use another", segment.id));
            }
        }
        let packings =
            contents.segments().map(|(of, segment)| of.layout_stored(segment).compressed());
        let packings = Vec::from_iter(packings);
        staging.pack_with(move |number| packings.get(number as usize).copied().unwrap_or_default());
        let state = self.place(&contents, state.into_state()).await?;
        let segments = unless_stalled(segments, self.view.settings.limits.idle);
        let groups = groups(segments, awaited).map_ok(|(bytes, group)| (bytes, || Ok(group)));
        let mut staged = self.stager.stage_groups(&staging, groups.boxed(), &state, false).await?;

        staged.sort_unstable_by_key(|segment| segment.id);
        let contents = contents.map_segments(|number, _| staged[number].clone());
        let (_, chance) = fresh_id().as_u64_pair();
        let leaps = leaps.with_restore(contents.origin.version, unix_time(), chance);
        let (epoch, since) = (staging.lease.epoch, staging.since);
        let entry = Entry::Restore { contents, leaps, epoch, since };
        let version = self.stager.propose(&staging, entry).await?.0.version;
        tracing::info!(version = version.0, "restored");
        Ok(version)
    }

    /// Succeeds if all of a back-up that was restored here earlier can still be read.
    async fn check_restored(&self, contents: &Contents, state: &State) -> Result<()> {
        let recalled = self.view.keys.recall_totals(state.clone(), contents.origin.version).await?;
        recalled.check_still_has(contents)?;
        let _lease = self.view.roster.lease(state);
        let mut reads = Vec::new();
        for catalog in state.catalogs.kept() {
            for segment in
                catalog.stored().filter(|of| of.versions.oldest <= contents.origin.version)
            {
                reads.push((catalog.layout_stored(segment).clone(), segment.clone()));
            }
        }
        let read = |(layout, segment): (Arc<Layout>, Segment)| async move {
            self.view.read_whole(&state.members, &layout, &segment).await.map(drop)
        };
        let read_all = stream::iter(reads).map(Ok).try_for_each_concurrent(READS_AT_ONCE, read);
        read_all.await.map_err(|error: Error| {
            Error::unavailable(format!(
                "this back-up was restored here earlier, but cannot all be read now ({error}); if its copies are lost, restore it into a new store or cluster"
            ))
        })
    }

    /// Gives nodes to the cells that this cluster would have cut the rows by.
    async fn place(&self, contents: &Contents, state: State) -> Result<State> {
        let (contents, policy) = (contents.clone(), self.view.tiling_policy(&state));
        let live = contents.catalogs.iter().filter(|catalog| catalog.dropped.is_none());
        let policy = policy.beside(live.map(|catalog| catalog.layout.margin));
        let plan = move || {
            check_margins_fit(&contents, &state.tiling)?;
            Ok(cells_to_place(&contents, state.tiling, policy))
        };
        let cells = self.view.workers.lane(false).compute(plan).await?;
        self.view.roster.record(&Entry::Place(cells)).await
    }
}

#[expect(clippy::disallowed_methods, reason = "it only numbers new versions, and may be wrong")]
fn unix_time() -> Duration {
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

/// Fails if `tiling` has cells that are too small for a catalog's margin, and smaller than the
/// back-up's own. Cells never join again, and a catalog keeps its margin for ever.
fn check_margins_fit(contents: &Contents, tiling: &Tiling) -> Result<()> {
    let mut own = Tiling::default();
    contents
        .catalogs
        .iter()
        .flat_map(Catalog::cut_segments)
        .for_each(|segment| own.refine_to(segment.cell));
    for catalog in
        contents.catalogs.iter().filter(|it| it.dropped.is_none() && !it.layout.is_saved())
    {
        let [here, there] =
            [tiling, &own].map(|cells| cells.fitting_margin(catalog.layout.margin).angle());
        if here < there {
            return Err(Error::conflict(format!(
                "nothing was restored, for an earlier restore or batch that failed has left cells here that are too small for the margin of catalog '{}'; restore into a new store or cluster",
                catalog.name
            )));
        }
    }
    Ok(())
}

/// The cells that the segments lie in once `policy` has split them, and about how full each is.
fn cells_to_place(
    contents: &Contents,
    mut tiling: Tiling,
    policy: TilingPolicy,
) -> Vec<(Cell, u64)> {
    let mut bytes_cut_for: BTreeMap<Cell, u64> = BTreeMap::new();
    for segment in contents.catalogs.iter().flat_map(Catalog::cut_segments) {
        tiling.refine_to(segment.cell);
        *bytes_cut_for.entry(segment.cell).or_default() += segment.bytes;
    }
    let rows = |cell| contents.catalogs.iter().map(|of| of.weight_for_a_load(cell)).sum();
    let tiling = policy.refine(&tiling, rows, |_| 0);
    let mut cells: BTreeMap<Cell, u64> = BTreeMap::new();
    for (whole, bytes) in bytes_cut_for {
        for part in tiling.cells_in(whole) {
            *cells.entry(part).or_default() += bytes >> (2 * (part.order() - whole.order()));
        }
    }
    cells.into_iter().collect()
}

/// The segments in groups, with their bytes. It fails unless just those come that are `awaited`.
fn groups(segments: SegmentRows, awaited: Awaited) -> BoxStream<'static, Result<(usize, Group)>> {
    let next = |(mut segments, mut awaited): (stream::Fuse<SegmentRows>, Awaited)| async move {
        let (mut bytes, mut group) = (0, Group::new());
        while bytes < GROUP_BYTES
            && let Some((id, rows)) = segments.try_next().await?
        {
            let fits = |(segment, columns): &(Segment, Columns)| {
                rows.num_rows() == segment.rows() as usize && *rows.schema_ref() == columns.schema
            };
            let (segment, columns) = awaited.remove(&id).filter(fits).ok_or_else(|| {
                invalid!("segment {id} is not as the back-up's manifest says; use another back-up")
            })?;
            bytes += batch_bytes(&rows) + columns.overhead_bytes;
            // Each came with a copy of the schema, which may be larger than its rows.
            let rows = RecordBatch::try_new(columns.schema, rows.into_parts().1)
                .map_err(Error::internal)?;
            group.push((segment, rows));
        }
        match awaited.keys().min().filter(|_| group.is_empty()) {
            Some(id) => Err(invalid!("the back-up came without segment {id}; use another")),
            None => Ok((!group.is_empty()).then_some(((bytes, group), (segments, awaited)))),
        }
    };
    stream::try_unfold((segments.fuse(), awaited), next).boxed()
}
