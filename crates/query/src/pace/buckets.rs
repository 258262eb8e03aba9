//! Dividing an operator's rows into buckets, which lie in memory while there is room, and then on disk.
//!
//! A large sort, grouping or join is done a bucket at a time. A bucket fits a core's cache where the
//! whole would not even fit in memory, and several can be worked on at once.
//! See journal/0450-large-statements-in-buckets.md.

use std::io::Read;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::compute::{concat_batches, take};
use arrow::datatypes::{DataType, SchemaRef};
use arrow::ipc::MetadataVersion;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::common::{NullEquality, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr_common::utils::evaluate_expressions_to_arrays;
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_error::Error;
use skyweave_store::{Scratch, ScratchFile, budget, detach};

use super::cores::{MOST_CHUNK_BYTES, chunk_bytes, chunks, held_bytes, most_bytes, side_by_side};
use super::join::computed;
use super::source::Batches;
use super::widths::Widths;
use crate::{carry, relabel};

/// Rows that are still together after so many divisions share one key, and no hash can part them.
pub(super) const MOST_DIVISIONS: u32 = 3;

/// A column of a block should have about this much, or handling it costs more than its values do.
const BYTES_PER_COLUMN: usize = 4 << 10;

/// With less than this, a block would be mostly overhead. So wide rows are gathered in larger chunks.
const LEAST_BYTES_PER_COLUMN: usize = 512;

/// A file is freed only when all its blocks have been read, so it takes no more than about this.
const FILE_BYTES: usize = 64 << 20;

/// Into how many buckets a chunk with so many `columns` may be divided.
pub(super) fn most_buckets(columns: usize, context: &TaskContext) -> usize {
    (chunk_bytes(context) / BYTES_PER_COLUMN / columns.max(1)).clamp(32, 256)
}

/// Some rows, in the order in which they came.
#[derive(Clone, Default)]
pub(super) struct Bucket {
    pub(super) blocks: Vec<Arc<Block>>,
    pub(super) rows: usize,
    pub(super) bytes: usize,
}

impl Bucket {
    /// Its rows. Each block is freed as it is read, unless a clone has it too.
    pub(super) fn read(self) -> Batches {
        stream::iter(self.blocks).map(|block| block.read()).boxed()
    }
}

/// The rows that one chunk gave to one bucket.
pub(super) struct Block {
    pub(super) rows: usize,
    pub(super) widest_row_bytes: usize,
    bytes: usize,
    place: Place,
}

enum Place {
    Memory(RecordBatch, Arc<MemoryReservation>),
    Disk(Arc<ScratchFile>, usize, Arc<Heading>),
}

/// The columns of one division's blocks, and the start of an Arrow stream that declares them.
type Heading = (SchemaRef, Vec<u8>);

impl Block {
    pub(super) fn read(&self) -> Result<RecordBatch> {
        match &self.place {
            Place::Memory(rows, _) => Ok(rows.clone()),
            Place::Disk(file, number, heading) => {
                let (schema, start) = &**heading;
                let bytes = file.block(*number).map_err(carry)?.unwrap_or_default();
                let rows = StreamReader::try_new(Read::chain(&start[..], &bytes[..]), None)?.next();
                let lost = || carry(Error::internal("a block has no rows"));
                relabel(&rows.ok_or_else(lost)??, schema)
            }
        }
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        if let Place::Memory(_, held) = &self.place {
            held.shrink(self.bytes);
        }
    }
}

/// Whether the statement has a disk. Only a gateway's part of it can, and that has threads too.
pub(super) fn may_divide(context: &TaskContext) -> bool {
    context.session_config().get_extension::<Scratch>().is_some()
}

/// Divides `rows` into `count` buckets. `choose` is given some of them, and how many came before,
/// and says which bucket each belongs to. It is not asked if there is only one.
pub(super) async fn divide(
    rows: Batches,
    schema: SchemaRef,
    count: usize,
    choose: impl Fn(&RecordBatch, usize) -> Result<Vec<u8>> + Send + Sync + 'static,
    context: &Arc<TaskContext>,
) -> Result<Vec<Bucket>> {
    let held = MemoryConsumer::new("buckets").with_can_spill(true).register(context.memory_pool());
    let keeper = Keeper {
        context: context.clone(),
        held: Arc::new(held),
        file: Mutex::default(),
        heading: OnceLock::new(),
    };
    let for_blocks = (count * schema.fields().len() * LEAST_BYTES_PER_COLUMN).min(MOST_CHUNK_BYTES);
    let chunks = chunks(rows, chunk_bytes(context).max(for_blocks));
    let (shared, mut rows_so_far) = (Arc::new((keeper, choose, schema)), 0);
    let job = move |chunk: Vec<RecordBatch>| {
        let (shared, before) = (shared.clone(), rows_so_far);
        rows_so_far += chunk.iter().map(RecordBatch::num_rows).sum::<usize>();
        async move {
            let (keeper, choose, schema) = &*shared;
            let rows = concat_batches(schema, &chunk)?;
            drop(chunk);
            if count == 1 {
                return Ok(vec![keeper.keep(rows)?]);
            }
            let room = rows.num_rows() / count * 5 / 4;
            let mut members = Vec::from_iter((0..count).map(|_| Vec::with_capacity(room)));
            for (row, bucket) in (0..).zip(choose(&rows, before)?) {
                members[usize::from(bucket)].push(row);
            }
            let block = |members: Vec<u32>| match members.len() {
                0 => Ok(None),
                _ => keeper.keep(pick(&rows, members)?),
            };
            members.into_iter().map(block).collect::<Result<Vec<_>>>()
        }
    };
    let mut divided = side_by_side(chunks.map_ok(job), context);
    let mut buckets = Vec::from_iter((0..count).map(|_| Bucket::default()));
    while let Some(blocks) = divided.try_next().await? {
        for (bucket, block) in buckets.iter_mut().zip(blocks) {
            let Some(block) = block else { continue };
            bucket.rows += block.rows;
            bucket.bytes += block.bytes;
            bucket.blocks.push(Arc::new(block));
        }
    }
    Ok(buckets)
}

/// Divides `rows` so that those with equal `keys` are together. They have had so many `divisions`.
pub(super) async fn divide_by_hash(
    rows: Batches,
    schema: SchemaRef,
    (keys, nulls): (Vec<Arc<dyn PhysicalExpr>>, NullEquality),
    (count, divisions): (usize, u32),
    context: &Arc<TaskContext>,
) -> Result<Vec<Bucket>> {
    let bucket = move |hash: u64| (((hash << (16 * divisions) >> 48) * count as u64) >> 16) as u8;
    let choose = move |rows: &RecordBatch, _| {
        Ok(hashes(&keys, nulls, rows)?.into_iter().map(bucket).collect())
    };
    divide(rows, schema, count, choose, context).await
}

/// A hash of each row's `keys`, whose high bits say nothing of its place in an operator's own table.
/// If `nulls` equal nothing, rows that have one need not be together, and get different hashes.
pub(super) fn hashes(
    keys: &[Arc<dyn PhysicalExpr>],
    nulls: NullEquality,
    rows: &RecordBatch,
) -> Result<Vec<u64>> {
    let step = computed(keys, &Widths::of(rows)).rows_per_slice().map_err(carry)?;
    let mut hashes = vec![0; rows.num_rows()];
    for (start, hashes) in (0..).step_by(step).zip(hashes.chunks_mut(step)) {
        let keys = evaluate_expressions_to_arrays(keys, &rows.slice(start, hashes.len()))?;
        create_hashes(&keys, &RandomState::default(), hashes)?;
        if nulls == NullEquality::NullEqualsNothing {
            for valid in keys.iter().filter_map(|key| key.logical_nulls()) {
                (!valid.inner()).set_indices().for_each(|row| hashes[row] = (start + row) as u64);
            }
        }
        hashes.iter_mut().for_each(|hash| *hash = hash.wrapping_mul(GOLDEN_RATIO));
    }
    Ok(hashes)
}

/// Multiplying by this mixes all of a number's bits into its high ones.
pub(super) const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// The rows at these `places`, sharing no memory with the others.
pub(super) fn pick(rows: &RecordBatch, places: Vec<u32>) -> Result<RecordBatch> {
    let places = UInt32Array::from(places);
    let column = |column: &ArrayRef| {
        let (taken, kind) = (take(column, &places, None)?, column.data_type());
        let is_own = kind.is_primitive() || matches!(kind, DataType::Utf8 | DataType::Boolean);
        if is_own { Ok(taken) } else { detach(&taken).map_err(carry) }
    };
    let columns = rows.columns().iter().map(column).collect::<Result<_>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(places.len()));
    Ok(RecordBatch::try_new_with_options(rows.schema(), columns, &options)?)
}

/// Finds a place for each block of one division.
struct Keeper {
    context: Arc<TaskContext>,
    held: Arc<MemoryReservation>,
    file: Mutex<Option<Arc<ScratchFile>>>,
    heading: OnceLock<Arc<Heading>>,
}

impl Keeper {
    fn keep(&self, batch: RecordBatch) -> Result<Option<Block>> {
        let (rows, bytes) = (batch.num_rows(), held_bytes(&batch));
        if rows == 0 {
            return Ok(None);
        }
        let widest_row_bytes = Widths::of(&batch).row_bytes();
        let place = if hold_if_spare(&self.held, bytes, &self.context) {
            Place::Memory(batch, self.held.clone())
        } else {
            let packed = IpcWriteOptions::try_new(8, false, MetadataVersion::V5)?;
            let mut writer =
                StreamWriter::try_new_with_options(Vec::new(), batch.schema_ref(), packed)?;
            let start = std::mem::take(writer.get_mut());
            let heading = self.heading.get_or_init(|| Arc::new((batch.schema(), start))).clone();
            writer.write(&batch)?;
            let file = self.file()?;
            let number = file.append(&writer.into_inner()?).map_err(carry)?;
            Place::Disk(file, number, heading)
        };
        Ok(Some(Block { rows, widest_row_bytes, bytes, place }))
    }

    fn file(&self) -> Result<Arc<ScratchFile>> {
        let mut last = self.file.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(file) = last.as_ref().filter(|file| file.bytes() < FILE_BYTES) {
            return Ok(file.clone());
        }
        let scratch = self.context.session_config().get_extension::<Scratch>();
        let scratch = scratch.ok_or_else(|| carry(Error::internal("buckets have no disk")))?;
        Ok(last.insert(Arc::new(scratch.file().map_err(carry)?)).clone())
    }
}

/// Takes memory for rows that only wait, unless that would leave less than half for work.
pub(super) fn hold_if_spare(held: &MemoryReservation, bytes: usize, context: &TaskContext) -> bool {
    let for_work = (most_bytes(context) / 2).max(16 * chunk_bytes(context));
    context.memory_pool().reserved() + bytes + for_work <= most_bytes(context)
        && !budget::is_short()
        && held.try_grow(bytes).is_ok()
}
