//! Spreading an operator's work over the threads of its statement, a chunk of rows to each.
//!
//! Results are taken in the order in which the work was given out, so no answer depends on which
//! thread was quicker. Dropping a stream of them stops the work.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::runtime::SpawnedTask;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit};
use futures::future::ready;
use futures::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use skyweave_store::batch_bytes;
use tokio::runtime::Handle;

use super::source::Batches;

/// A chunk of this size is some milliseconds of work, and about fits a core's cache.
pub(super) const MOST_CHUNK_BYTES: usize = 4 << 20;
const LEAST_CHUNK_BYTES: usize = 128 << 10;

/// A thread has a chunk, a copy of it, and what it makes of them.
const CHUNKS_PER_THREAD: usize = 3;

/// What an array takes, even if it is empty.
const BYTES_PER_ARRAY: usize = 128;

/// The most memory that the statement may have.
pub(super) fn most_bytes(context: &TaskContext) -> usize {
    match context.memory_pool().memory_limit() {
        MemoryLimit::Finite(bytes) => bytes,
        _ => usize::MAX,
    }
}

/// How much one thread works on at once.
pub(super) fn chunk_bytes(context: &TaskContext) -> usize {
    (most_bytes(context) / 64).clamp(LEAST_CHUNK_BYTES, MOST_CHUNK_BYTES)
}

/// The memory that `rows` take. They count for something even if they have no columns.
pub(super) fn held_bytes(rows: &RecordBatch) -> usize {
    batch_bytes(rows).max(rows.num_rows()) + BYTES_PER_ARRAY * rows.num_columns()
}

/// The next batches of `rows`, until they have so many `bytes`, and the rest if there may be any.
pub(super) async fn read(
    mut rows: Batches,
    bytes: usize,
) -> Result<(Vec<RecordBatch>, Option<Batches>)> {
    let (mut batches, mut read_bytes) = (Vec::new(), 0);
    while read_bytes < bytes {
        let Some(batch) = rows.try_next().await? else { return Ok((batches, None)) };
        read_bytes += held_bytes(&batch);
        batches.push(batch);
    }
    Ok((batches, Some(rows)))
}

/// The same rows, gathered into chunks of about so many `bytes`.
pub(super) fn chunks(rows: Batches, bytes: usize) -> BoxStream<'static, Result<Vec<RecordBatch>>> {
    let next = move |rest| async move {
        let Some(rest) = rest else { return Ok(None) };
        read(rest, bytes).await.map(Some)
    };
    stream::try_unfold(Some(rows), next).try_filter(|chunk| ready(!chunk.is_empty())).boxed()
}

/// The results of the `jobs`. As many run at once as there are threads, and memory for their chunks.
pub(super) fn side_by_side<T: Send + 'static>(
    jobs: impl Stream<Item = Result<impl Future<Output = Result<T>> + Send + 'static>> + Send + 'static,
    context: &TaskContext,
) -> BoxStream<'static, Result<T>> {
    let held = MemoryConsumer::new("more threads").with_can_spill(true);
    let held = held.register(context.memory_pool());
    let affordable = most_bytes(context) / 8 / (CHUNKS_PER_THREAD * MOST_CHUNK_BYTES);
    let threads = Handle::current().metrics().num_workers().min(affordable);
    let bytes = CHUNKS_PER_THREAD * chunk_bytes(context);
    let more = (1..threads).take_while(|_| held.try_grow(bytes).is_ok()).count();
    let run = |job| async move {
        let joined = SpawnedTask::spawn(job).join_unwind().await;
        joined.map_err(|cause| DataFusionError::ExecutionJoin(Box::new(cause)))?
    };
    holding(jobs.map_ok(run).try_buffered(1 + more), held)
}

/// The rows of one part after another. The small ones, marked `true`, are begun ahead of their turn.
/// A large one has the memory and the threads to itself.
pub(super) fn in_turn(parts: Vec<(bool, Batches)>, context: &Arc<TaskContext>) -> Batches {
    let ahead_bytes = 2 * chunk_bytes(context);
    let begin = move |(is_small, rows)| Ok(read(rows, if is_small { ahead_bytes } else { 0 }));
    let parts = side_by_side(stream::iter(parts).map(begin), context);
    let whole = |(first, rest)| stream::iter(first).map(Ok).chain(stream::iter(rest).flatten());
    parts.map_ok(whole).try_flatten().boxed()
}

/// The same items. What is `held` is dropped as soon as they end.
pub(super) fn holding<T: Send + 'static>(
    items: impl Stream<Item = T> + Send + 'static,
    held: impl Send + 'static,
) -> BoxStream<'static, T> {
    items.chain(stream::iter([held]).filter_map(|_| ready(None))).boxed()
}
