//! Sorting and cutting a visit on the sender's own cores, just as a gateway would.

use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::try_join_all;
use skyweave_batch::{Chunk, Cuts, Intake, Purpose, Run, Sharing};
use skyweave_error::{Result, invalid};
use skyweave_ledger::{Fingerprint, Layout};
use skyweave_protocol::Rows;
use skyweave_runtime::Workers;
use skyweave_sky::Tiling;
use skyweave_store::Scratch;

/// Sorting fewer takes less time than waking a thread and merging its run afterwards.
const LEAST_ROWS_PER_CHUNK: usize = 16_384;

/// Each segment is gathered from two pieces of every chunk, and a crowded field has hundreds of segments.
const MOST_CHUNKS: usize = 4;

/// A visit is in the sender's memory three times over. A gateway can put a larger one on disk.
const MOST_BYTES: usize = 128 << 20;

/// A whole visit as sorted runs.
pub(super) struct Sorted {
    runs: Vec<Run>,
    layout: Arc<Layout>,
    pub(super) fingerprint: Fingerprint,
}

impl Sorted {
    /// Checks and sorts a table of about `row_count` rows, for the catalog that has `layout`.
    /// Gives nothing if the table is too large.
    pub(super) async fn new(
        Rows { heading, mut batches }: Rows,
        row_count: usize,
        layout: &Arc<Layout>,
        may_evolve: bool,
        workers: &Workers,
    ) -> Result<Option<Self>> {
        let purpose = Purpose::append(layout, may_evolve);
        let intake = Intake::new(&heading.schema, &heading.names, purpose)?;
        if intake.layout != *layout {
            return Err(invalid!("the visit changes the catalog's columns; send it to a gateway"));
        }
        let chunk_rows =
            row_count.div_ceil(workers.cores().min(MOST_CHUNKS)).max(LEAST_ROWS_PER_CHUNK);
        let (mut chunks, mut rows, mut bytes) = (Vec::new(), 0, 0);
        while let Some(mut batch) = batches.try_next().await? {
            bytes += intake.weigh(&batch)?;
            if bytes > MOST_BYTES {
                return Ok(None);
            }
            while batch.num_rows() > 0 {
                let (first_row, room) = (rows as u64, chunk_rows - rows % chunk_rows);
                let mut chunk = (chunks.pop_if(|_| room < chunk_rows)).unwrap_or(Chunk {
                    batches: Vec::new(),
                    table: 0,
                    first_row,
                    first_place: 0,
                });
                let taken = room.min(batch.num_rows());
                chunk.batches.push(batch.slice(0, taken));
                chunks.push(chunk);
                (batch, rows) = (batch.slice(taken, batch.num_rows() - taken), rows + taken);
            }
        }
        let intake = Arc::new(intake);
        let sort = |chunk| {
            let intake = intake.clone();
            workers.blocking(move || intake.sort(chunk))
        };
        let (runs, fingerprints): (Vec<_>, Vec<_>) =
            try_join_all(chunks.into_iter().map(sort)).await?.into_iter().unzip();
        intake.finish().and_then(|()| intake.check_ranges())?;
        Ok(Some(Self { runs, layout: layout.clone(), fingerprint: fingerprints.into_iter().sum() }))
    }

    /// The recipes of its segments in `tiling`.
    pub(super) async fn cut(&self, tiling: &Tiling, workers: &Workers) -> Result<Cuts> {
        let share = |run: &Run| {
            let (run, tiling, margin) = (run.clone(), tiling.clone(), self.layout.margin);
            workers.blocking(move || Sharing::new(&run, &tiling, margin, &Scratch::in_memory()))
        };
        Ok(Cuts::new(try_join_all(self.runs.iter().map(share)).await?, usize::MAX))
    }
}
