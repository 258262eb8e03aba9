//! Sorting and cutting a table of any size, on all cores and in bounded memory.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::future::{FutureExt, ready};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_batch::{Chunk, Cuts, Intake, Noted, Run, Sharing};
use skyweave_error::{Error, Result, contain};
use skyweave_ledger::{Fingerprint, Holders, Layout, State};
use skyweave_protocol::MOST_ROWS_OF_A_VISIT;
use skyweave_runtime::lane::Lane;
use skyweave_runtime::turns::Asker;
use skyweave_runtime::workers::start;
use skyweave_sky::{Tiling, TilingPolicy};
use skyweave_store::{Footprints, Scratch, SegmentId};

use crate::view::View;
use crate::view::coarse::cells_to_gather;

/// Chunks grow with the table: small ones put every core to work at once, and large ones keep the
/// number of runs that each cell gathers from in the hundreds.
const CHUNK_BYTES: std::ops::RangeInclusive<usize> = (256 << 10)..=(32 << 20);

/// They grow slowly, because a chunk is sorted far sooner while it fits in the processor's cache.
const BYTES_BEFORE_PER_CHUNK_BYTE: usize = 64;

/// At its peak, sorting a chunk holds about this many copies of it. So does reading it back from the
/// disk to copy its margins.
const COPIES_WHILE_SORTING: usize = 3;

/// A whole table of this size is checked and sorted in less time than another thread takes to wake.
/// It stays in memory, for a gateway has few places for batches.
const MOST_BYTES_ON_THIS_THREAD: usize = 128 << 10;

/// A table on its way in, and where it stands in its call and its batch.
pub(crate) struct Incoming {
    pub(crate) intake: Arc<Intake>,
    pub(crate) batches: BoxStream<'static, Result<RecordBatch>>,
    pub(crate) table: usize,
    pub(crate) first_place: u64,
    /// Whether it counts as a visit for as long as it is no larger than one.
    pub(crate) may_be_visit: bool,
    pub(crate) asker: Asker,
}

/// A whole table as sorted runs.
pub(crate) struct Sorted {
    pub(crate) runs: Vec<Run>,
    pub(crate) fingerprint: Fingerprint,
    pub(crate) seen: Noted,
    pub(crate) is_visit: bool,
    pub(crate) lane: Lane,
    pub(crate) layout: Arc<Layout>,
    scratch: Arc<Scratch>,
}

impl Sorted {
    /// The same table, with what `change` makes of each run. That must leave its keys as they are.
    pub(crate) async fn with_runs(
        &self,
        change: impl Fn(&Run) -> Result<Run> + Send + 'static,
    ) -> Result<Self> {
        let Self { runs, fingerprint, seen, is_visit, lane, layout, scratch } = self;
        let (old, room) = (runs.clone(), scratch.clone());
        let each = move || old.iter().map(|run| change(run)?.kept_in(&room)).collect();
        Ok(Self {
            runs: lane.compute(each).await?,
            fingerprint: *fingerprint,
            seen: seen.clone(),
            is_visit: *is_visit,
            lane: lane.clone(),
            layout: layout.clone(),
            scratch: scratch.clone(),
        })
    }
}

/// Sorts the tables of batches and of queries alike.
pub(crate) struct Sorter {
    pub(crate) view: Arc<View>,
    /// Where rows wait that do not fit in memory.
    pub(crate) scratch: Scratch,
}

impl Sorter {
    /// Succeeds if no row of `sorted` that waited on disk was damaged there. Ask after the last use.
    pub(crate) async fn confirm(&self, sorted: &Sorted) -> Result<()> {
        if !sorted.scratch.has_spilled() {
            return Ok(());
        }
        let scratch = sorted.scratch.clone();
        self.view.workers.blocking(move || scratch.confirm()).await
    }

    /// Checks and sorts every row.
    pub(crate) async fn sort(&self, incoming: Incoming, scratch: &Scratch) -> Result<Sorted> {
        let (layout, scratch) = (incoming.intake.layout.clone(), Arc::new(scratch.share()));
        let (share, may_be_visit) = (scratch.clone(), incoming.may_be_visit);
        let whole = incoming.intake.clone();
        let (asker, width) = (incoming.asker.clone(), incoming.intake.layout.key());
        let is_embedded = self.view.is_embedded();
        let sort = move |intake: &Intake, chunk, is_tiny| {
            let (run, fingerprint) = intake.sort(chunk)?;
            // A caller in this process may change its arrays as soon as it has given up.
            let run = if is_embedded { run.detached()? } else { run };
            Ok((if is_tiny { run } else { run.kept_in(&share)? }, fingerprint))
        };
        let (runs, fingerprints): (Vec<_>, Vec<_>) =
            self.each_chunk(incoming, sort).await?.into_iter().unzip();
        whole.check_ranges()?;
        let fingerprint: Fingerprint = fingerprints.into_iter().sum();
        let is_visit = may_be_visit && fingerprint.rows <= MOST_ROWS_OF_A_VISIT;
        let lane = self.view.workers.lane(is_visit).on_behalf_of(&asker);
        let seen = Noted::of_all(width, runs.iter().map(|run| &*run.seen));
        Ok(Sorted { runs, fingerprint, seen, is_visit, lane, layout, scratch })
    }

    /// So many `rows` that the gateway has made itself, as one `run` with this `layout`.
    pub(crate) fn as_sorted(&self, run: Run, rows: u64, layout: Layout) -> Sorted {
        let (is_visit, scratch) = (rows <= MOST_ROWS_OF_A_VISIT, Arc::new(self.scratch.share()));
        let (fingerprint, seen) =
            (Fingerprint { rows, ..Fingerprint::default() }, Noted::default());
        let (lane, layout) = (self.view.workers.lane(is_visit), Arc::new(layout));
        Sorted { runs: vec![run], fingerprint, seen, is_visit, lane, layout, scratch }
    }

    /// Checks every row, and keeps only the fingerprint.
    pub(crate) async fn fingerprint(&self, incoming: Incoming) -> Result<Fingerprint> {
        let fingerprint = |intake: &Intake, chunk, _| intake.fingerprint(chunk);
        Ok(self.each_chunk(incoming, fingerprint).await?.into_iter().sum())
    }

    /// Refines `tiling` for the table's rows, and plans its segments.
    pub(crate) async fn cut(
        &self,
        sorted: &Sorted,
        state: &State,
        tiling: &Tiling,
    ) -> Result<Arc<Cuts>> {
        let (policy, runs) = (self.view.tiling_policy(state), sorted.runs.clone());
        let (state, tiling, lane) = (state.clone(), tiling.clone(), &sorted.lane);
        let is_visit = sorted.is_visit;
        let refine = move || {
            let new_rows = |cell| runs.iter().map(|run| run.rows_in(cell)).sum();
            let stored_rows = |cell| match is_visit {
                true => state.estimate_rows(cell),
                false => state.catalogs.iter().map(|of| of.weight_for_a_load(cell)).sum(),
            };
            Ok(policy.refine(&tiling, new_rows, stored_rows))
        };
        self.cut_by(sorted, &lane.compute(refine).await?, policy).await
    }

    /// The same rows in [coarse](crate::view::coarse) segments, if any of the `fine` ones are worth it.
    pub(crate) async fn cut_coarsely(
        &self,
        sorted: &Sorted,
        state: &State,
        fine: &Arc<Cuts>,
    ) -> Result<Option<Arc<Cuts>>> {
        let (fine, tiling) = (fine.clone(), state.tiling.clone());
        let coarsen = move || {
            let cells = || fine.cuts.iter().map(|cut| cut.cell);
            let name = |number| SegmentId { number, ..SegmentId::LOWEST };
            let segments =
                (0..).zip(&fine.cuts).map(|(at, cut)| cut.as_segment(name(at), Holders::new()));
            let wide = cells_to_gather((&segments.collect(), usize::MAX), &tiling, cells());
            let mut coarse = Tiling::default();
            for cell in cells() {
                coarse.refine_to(cell.ancestors().find(|of| wide.contains(of)).unwrap_or(cell));
            }
            Ok((!wide.is_empty()).then_some(coarse))
        };
        let Some(coarse) = sorted.lane.compute(coarsen).await? else { return Ok(None) };
        self.cut_by(sorted, &coarse, self.view.tiling_policy(state)).await.map(Some)
    }

    async fn cut_by(
        &self,
        sorted: &Sorted,
        tiling: &Tiling,
        policy: TilingPolicy,
    ) -> Result<Arc<Cuts>> {
        let lane = &sorted.lane;
        let share = |run: Run| {
            let (tiling, margin, scratch) =
                (tiling.clone(), sorted.layout.margin, sorted.scratch.clone());
            async move {
                let memory = lane.reserve(COPIES_WHILE_SORTING * run.spilled_bytes()).await?;
                let share = move || Sharing::new(&run, &tiling, margin, &scratch);
                lane.compute(move || share().inspect(|_| drop(memory))).await
            }
        };
        let sharings = stream::iter(sorted.runs.clone()).map(share);
        let sharings = sharings.buffered(2 * self.view.workers.cores()).try_collect().await?;
        // A cell that is just full enough not to split still fits in one segment, margin and all.
        let most_rows = (policy.rows_per_cell + policy.rows_per_cell / 2) as usize;
        lane.compute(move || Ok(Arc::new(Cuts::new(sharings, most_rows)))).await
    }

    /// The results of `work` on each chunk, in order, so that an error is about the first bad chunk.
    /// It is told if the chunk is all of a tiny batch, and must then not wait for a disk.
    async fn each_chunk<T: Send + 'static>(
        &self,
        incoming: Incoming,
        work: impl Fn(&Intake, Chunk, bool) -> Result<T> + Clone + Send + Sync + 'static,
    ) -> Result<Vec<T>> {
        let (intake, may_be_visit) = (incoming.intake.clone(), incoming.may_be_visit);
        let asker = incoming.asker.clone();
        let begin = |(chunk, bytes): (Chunk, usize)| {
            let lane =
                self.view.workers.lane(may_be_visit && chunk.first_row < MOST_ROWS_OF_A_VISIT);
            let (lane, intake, work) = (lane.on_behalf_of(&asker), intake.clone(), work.clone());
            async move {
                if may_be_visit && chunk.first_row == 0 && bytes <= MOST_BYTES_ON_THIS_THREAD {
                    let done = contain(|| Ok::<_, Error>(work(&intake, chunk, true)));
                    return Ok(ready(done.map_err(Error::internal)?).left_future());
                }
                let memory = lane.reserve(COPIES_WHILE_SORTING * bytes).await?;
                let work = move || work(&intake, chunk, false).inspect(|_| drop(memory));
                Ok(start(async move { lane.compute(work).await }).right_future())
            }
        };
        let results = chunks(incoming)
            .and_then(begin)
            .try_buffered(2 * self.view.workers.cores())
            .try_collect()
            .await?;
        intake.finish().map(|()| results)
    }
}

/// The table in chunks, each with its size.
///
/// A batch of one row may keep a whole message in memory, and then counts for that.
fn chunks(incoming: Incoming) -> BoxStream<'static, Result<(Chunk, usize)>> {
    let Incoming { intake, batches, table, first_place, .. } = incoming;
    let mut footprints = Footprints::default();
    let mut weigh = move |batch: RecordBatch| {
        let (own_bytes, is_empty) = (intake.weigh(&batch)?, batch.num_rows() == 0);
        let kept_bytes = if is_empty { 0 } else { footprints.added_by(&batch) };
        Ok((batch, own_bytes.max(kept_bytes.min(*CHUNK_BYTES.end()))))
    };
    let batches = batches.and_then(move |batch| ready(weigh(batch)));
    let next = move |(mut batches, first_row, bytes_before): (
        stream::Fuse<BoxStream<'static, _>>,
        u64,
        usize,
    )| async move {
        let enough = (bytes_before / BYTES_BEFORE_PER_CHUNK_BYTE)
            .clamp(*CHUNK_BYTES.start(), *CHUNK_BYTES.end());
        let mut chunk = Chunk { batches: Vec::new(), table, first_row, first_place };
        let (mut rows, mut bytes) = (0, 0);
        while bytes < enough
            && let Some((batch, batch_bytes)) = batches.try_next().await?
        {
            rows += RecordBatch::num_rows(&batch) as u64;
            bytes += batch_bytes;
            chunk.batches.push(batch);
        }
        Ok((rows > 0)
            .then_some(((chunk, bytes), (batches, first_row + rows, bytes_before + bytes))))
    };
    stream::try_unfold(
        (batches.try_filter(|(batch, _)| ready(batch.num_rows() > 0)).boxed().fuse(), 0, 0),
        next,
    )
    .boxed()
}
