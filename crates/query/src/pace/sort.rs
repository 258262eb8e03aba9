//! A sort of any size, on all of the statement's threads.
//!
//! Once all the rows have come, a sample of them gives the bounds of some buckets of about equal
//! size. Each bucket is then sorted alone, so nothing has to be merged. Keys are compared in Arrow's
//! row format, as DataFusion's merge does. Equal keys stay in the order in which they came, so a
//! bound can fall among them, and even a bucket whose keys are all equal can be divided.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::{SortOptions, concat_batches};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr_common::utils::evaluate_expressions_to_arrays;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::stream::{self, StreamExt, TryStreamExt};

use super::Plan;
use super::buckets::{Bucket, GOLDEN_RATIO, divide, may_divide, most_buckets, pick};
use super::cores::{chunk_bytes, holding, in_turn, read, side_by_side};
use super::gate::FREE_BYTES;
use super::source::{Batches, source};

/// With so many, few buckets are half as large again as they should be.
const SAMPLES_PER_BUCKET: usize = 16;

/// What is sorted is one number for each row: so many bytes of its key, and then its place.
const KEY_BYTES_AT_ONCE: usize = 12;

/// What gives the rows of `sort` from those of `input`, unless that is better left to DataFusion.
pub(super) fn in_buckets(
    sort: &SortExec,
    input: &Plan,
    context: &Arc<TaskContext>,
) -> Result<Option<Plan>> {
    if !may_divide(context) || sort.fetch().is_some() {
        return Ok(None);
    }
    // A key that is no column becomes one, so that it is computed only once.
    let given = input.schema();
    let (mut fields, mut keys, mut computed) = (given.fields().to_vec(), Vec::new(), Vec::new());
    for key in sort.expr() {
        // As rows, the values of other types can take far more memory than they do in a column.
        let kind = key.expr.data_type(&given)?;
        if !kind.is_primitive() && !matches!(kind, DataType::Utf8 | DataType::Boolean) {
            return Ok(None);
        }
        let column = key.expr.downcast_ref::<Column>();
        keys.push((column.map_or(fields.len(), Column::index), key.options));
        if column.is_none() {
            fields.push(Arc::new(Field::new("key", kind, true)));
            computed.push(key.expr.clone());
        }
    }
    let schema = Arc::new(Schema::new(fields));
    let sorter = Arc::new(Sorter { given, schema, keys, context: context.clone() });
    let input = input.clone();
    Ok(Some(source(sort.properties().clone(), move |partition| {
        let (schema, computed) = (sorter.schema.clone(), computed.clone());
        let with_keys = move |rows: Result<RecordBatch>| {
            let rows = rows?;
            let keys = evaluate_expressions_to_arrays(&computed, &rows)?;
            Ok(RecordBatch::try_new(schema.clone(), [rows.columns(), &keys].concat())?)
        };
        let rows = input.execute(partition, sorter.context.clone())?.map(with_keys).boxed();
        Ok(stream::once(sorter.clone().sort(rows)).try_flatten().boxed())
    })))
}

struct Sorter {
    /// The columns that come and go.
    given: SchemaRef,
    /// Those, and then the computed keys.
    schema: SchemaRef,
    keys: Vec<(usize, SortOptions)>,
    context: Arc<TaskContext>,
}

/// A row's key, and how many rows came before it.
type Bound = (Vec<u8>, usize);

impl Sorter {
    async fn sort(self: Arc<Self>, rows: Batches) -> Result<Batches> {
        // A few rows need neither the pool nor the disk.
        let (first, rest) = read(rows, FREE_BYTES / 16).await?;
        let Some(rest) = rest else { return self.sort_at_once(first) };
        let rows = stream::iter(first).map(Ok).chain(rest).boxed();
        let all =
            divide(rows, self.schema.clone(), 1, |_, _| Ok(Vec::new()), &self.context).await?;
        Ok(stream::iter(all).flat_map(move |all| self.clone().sorted(all)).boxed())
    }

    /// How many chunks the rows of `bucket` make, with the numbers that are sorted in their place.
    fn chunks_in(&self, bucket: &Bucket) -> usize {
        weight_bytes(bucket).div_ceil(chunk_bytes(&self.context))
    }

    fn is_small(&self, bucket: &Bucket) -> bool {
        self.chunks_in(bucket) <= 4
    }

    fn sorted(self: Arc<Self>, bucket: Bucket) -> Batches {
        let sorting = async move {
            let held = MemoryConsumer::new("a sort").register(self.context.memory_pool());
            let bytes = (2 * weight_bytes(&bucket)).saturating_sub(FREE_BYTES);
            if bucket.rows < 2 || (self.is_small(&bucket) && held.try_grow(bytes).is_ok()) {
                return Ok(holding(self.sort_at_once(bucket.read().try_collect().await?)?, held));
            }
            let bounds = self.clone().bounds(&bucket).await?;
            let (count, sorter) = (bounds.len() + 1, self.clone());
            let choose =
                move |rows: &RecordBatch, before| Ok(between(&bounds, &sorter.keys(rows)?, before));
            let parts =
                divide(bucket.read(), self.schema.clone(), count, choose, &self.context).await?;
            let part = |part| (self.is_small(&part), self.clone().sorted(part));
            Result::<_>::Ok(in_turn(parts.into_iter().map(part).collect(), &self.context))
        };
        stream::once(sorting).try_flatten().boxed()
    }

    /// The first row of each part of `bucket` but the first part. There is at least one.
    async fn bounds(self: Arc<Self>, bucket: &Bucket) -> Result<Vec<Bound>> {
        let parts = most_buckets(self.schema.fields().len(), &self.context);
        let parts = parts.min(2 * self.chunks_in(bucket));
        let widest = bucket.blocks.iter().map(|block| block.widest_row_bytes).fold(1, usize::max);
        let affordable = (chunk_bytes(&self.context) / widest).max(2);
        let count = (parts * SAMPLES_PER_BUCKET).min(affordable).min(bucket.rows);
        // One row from each stretch. Even steps could fall in with a pattern in the rows.
        let place = |number: usize| {
            let [start, end] = [number, number + 1].map(|number| number * bucket.rows / count);
            start + ((number as u64).wrapping_mul(GOLDEN_RATIO) >> 32) as usize % (end - start)
        };
        let places = Vec::from_iter((0..count).map(place));
        let (mut jobs, mut end) = (Vec::new(), 0);
        for block in &bucket.blocks {
            let start = end;
            end += block.rows;
            let [first, last] = [start, end].map(|edge| places.partition_point(|&row| row < edge));
            let (places, block, sorter) =
                (places[first..last].to_vec(), block.clone(), self.clone());
            jobs.extend((first < last).then_some(Ok(async move {
                let within = places.iter().map(|place| (place - start) as u32).collect();
                let keys = sorter.keys(&pick(&block.read()?, within)?)?;
                Ok(Vec::from_iter(keys.iter().map(|key| key.data().to_vec()).zip(places)))
            })));
        }
        let mut sample = side_by_side(stream::iter(jobs), &self.context).try_concat().await?;
        sample.sort_unstable();
        let parts = parts.min(count);
        Ok((1..parts).map(|part| sample[part * count / parts].clone()).collect())
    }

    fn keys(&self, rows: &RecordBatch) -> Result<Rows> {
        let key = |&(place, options): &(usize, _)| {
            let column = rows.column(place).clone();
            (SortField::new_with_options(column.data_type().clone(), options), column)
        };
        let (fields, columns): (Vec<_>, Vec<_>) = self.keys.iter().map(key).unzip();
        Ok(RowConverter::new(fields)?.convert_columns(&columns)?)
    }

    fn sort_at_once(&self, batches: Vec<RecordBatch>) -> Result<Batches> {
        let rows = concat_batches(&self.schema, &batches)?;
        drop(batches);
        let order = order_of(&self.keys(&rows)?);
        let rows = rows.project(&Vec::from_iter(0..self.given.fields().len()))?;
        let rows = crate::relabel(&rows, &self.given)?;
        let batches = order.chunks(self.context.session_config().batch_size());
        Ok(stream::iter(Vec::from_iter(batches.map(|places| pick(&rows, places.to_vec())))).boxed())
    }
}

fn weight_bytes(bucket: &Bucket) -> usize {
    bucket.bytes + bucket.rows * size_of::<u128>()
}

/// The 16 bytes of `key` from `start` on, with zeros after its end.
fn digits(key: &[u8], start: usize) -> u128 {
    let rest = key.get(start..).unwrap_or_default();
    if let Some(all) = rest.first_chunk() {
        return u128::from_be_bytes(*all);
    }
    // Two loads that overlap are several times quicker than a copy of unknown length.
    if let Some((first, last)) = rest.first_chunk().zip(rest.last_chunk()) {
        let [first, last] = [first, last].map(|half| u128::from(u64::from_be_bytes(*half)));
        return first << 64 | last << (8 * (16 - rest.len()));
    }
    rest.iter().zip(1..).map(|(&byte, place)| u128::from(byte) << (128 - 8 * place)).sum()
}

/// For each of the `keys`, how many `bounds` it has reached. So many rows came `before` them.
fn between(bounds: &[Bound], keys: &Rows, before: usize) -> Vec<u8> {
    let mut edges = [u128::MAX; 256];
    edges.iter_mut().zip(bounds).for_each(|(edge, (key, _))| *edge = digits(key, 0));
    let beginnings = Vec::from_iter(keys.iter().map(|key| digits(key.data(), 0)));
    // Each step of a binary search is taken for many rows at once, which leaves no branch to guess.
    let mut reached = vec![0_u8; beginnings.len()];
    for (reached, beginnings) in reached.chunks_mut(512).zip(beginnings.chunks(512)) {
        for step in [128, 64, 32, 16, 8, 4, 2, 1] {
            for (reached, beginning) in reached.iter_mut().zip(beginnings) {
                *reached += step * u8::from(edges[usize::from(*reached + (step - 1))] < *beginning);
            }
        }
    }
    for (row, (reached, beginning)) in reached.iter_mut().zip(beginnings).enumerate() {
        let first = usize::from(*reached);
        if edges[first] == beginning {
            let own = (keys.row(row).data(), before + row);
            *reached += bounds[first..].partition_point(|it| (&it.0[..], it.1) <= own) as u8;
        }
    }
    reached
}

/// The places of the `keys`, from the least to the greatest. No key begins with another one.
fn order_of(keys: &Rows) -> Vec<u32> {
    let key = |entry: u128| keys.row(entry as u32 as usize).data();
    let mut entries = Vec::from_iter(0..keys.num_rows() as u128);
    // Stretches of the entries, each with the number of bytes in which its keys are known to agree.
    let mut tied = vec![(0..entries.len(), 0)];
    while let Some((stretch, agreed)) = tied.pop() {
        let (mut start, entries) = (stretch.start, &mut entries[stretch]);
        for entry in entries.iter_mut() {
            *entry = digits(key(*entry), agreed) >> 32 << 32 | u128::from(*entry as u32);
        }
        entries.sort_unstable();
        let agreed = agreed + KEY_BYTES_AT_ONCE;
        for equal in entries.chunk_by(|one, other| one >> 32 == other >> 32) {
            if equal.len() > 1 && key(equal[0]).len() > agreed {
                tied.push((start..start + equal.len(), agreed));
            }
            start += equal.len();
        }
    }
    entries.into_iter().map(|entry| entry as u32).collect()
}
