//! Merging the states of many groups, a bucket at a time.
//!
//! One table of millions of groups misses the cache at every row, and DataFusion spills it by
//! sorting. But if few groups come again and again, one table holds far less than buckets of all
//! their rows would. So the rows wait in memory until a sample of their keys shows which it is.
//! States that are lists, as of a `median` or a `DISTINCT`, do not shrink when they are merged. Many
//! of those are divided however few their groups are.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::NullEquality::NullEqualsNull;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::{ExecutionPlan, InputOrderMode};
use futures::stream::{self, StreamExt, TryStreamExt};

use super::buckets::{
    Bucket, MOST_DIVISIONS, divide_by_hash, hashes, hold_if_spare, may_divide, most_buckets,
};
use super::cores::{chunk_bytes, chunks, held_bytes, in_turn};
use super::source::{Batches, begun, source};
use super::{Plan, over};

/// About what a table takes for each group, besides its key and its state.
const TABLE_BYTES_PER_GROUP: usize = 32;

/// DataFusion holds each item of some such lists as a value of its own, which is so much larger.
const GROWTH_OF_LISTS: usize = 20;

/// One key in so many is watched, with all of its rows.
const KEYS_PER_SAMPLE: u64 = 256;

/// With more rows than this for each group, one table is kept. Less will do if memory has run out.
const ROWS_PER_GROUP: usize = 8;
const ROWS_PER_GROUP_TO_SPARE_THE_DISK: usize = 2;

/// What gives the rows of `merge`, the second half of an aggregate, from those of `input`.
/// There is none if it has no groups, or need not hold them all.
pub(super) fn in_buckets(
    merge: &AggregateExec,
    input: &Plan,
    context: &Arc<TaskContext>,
) -> Option<Plan> {
    let keys = merge.group_expr().input_exprs();
    let holds_all = *merge.input_order_mode() == InputOrderMode::Linear
        && merge.properties().output_ordering().is_none()
        && merge.limit_options().is_none();
    if !may_divide(context) || keys.is_empty() || !merge.group_expr().is_single() || !holds_all {
        return None;
    }
    let (operator, input, context) = (Arc::new(merge.clone()), input.clone(), context.clone());
    let is_list = |state: &FieldRef| matches!(state.data_type(), DataType::List(_));
    let has_lists = input.schema().fields().iter().skip(keys.len()).any(is_list);
    let merger = Arc::new(Merger { operator, input, keys, has_lists, context });
    Some(source(merge.properties().clone(), move |partition| {
        let rows = merger.input.execute(partition, merger.context.clone())?;
        Ok(merger.clone().merged(rows.boxed(), 0))
    }))
}

/// What gives the rows of `half`, if it is the first half of groups that have a `DISTINCT` aggregate.
///
/// Such an operator passes its states on when memory runs out, but keeps its emptied table of values,
/// and then fails. So each chunk of `input` gets an operator of its own.
pub(super) fn in_chunks(
    half: &AggregateExec,
    input: &Plan,
    context: &Arc<TaskContext>,
) -> Option<Plan> {
    let has_table_of_values = *half.mode() == AggregateMode::Partial
        && !half.group_expr().is_empty()
        && half.properties().output_ordering().is_none()
        && half.aggr_expr().iter().any(|aggregate| aggregate.is_distinct());
    if !may_divide(context) || !has_table_of_values {
        return None;
    }
    let (operator, input, context) = (Arc::new(half.clone()), input.clone(), context.clone());
    Some(source(half.properties().clone(), move |partition| {
        let rows =
            chunks(input.execute(partition, context.clone())?.boxed(), chunk_bytes(&context));
        let (operator, input, context) = (operator.clone(), input.clone(), context.clone());
        let states = move |chunk: Result<Vec<_>>| {
            let chunk = begun(&input, stream::iter(chunk?).map(Ok).boxed());
            over(operator.clone(), vec![chunk])?.execute(0, context.clone())
        };
        Ok(rows.map(states).try_flatten().boxed())
    }))
}

struct Merger {
    operator: Plan,
    input: Plan,
    keys: Vec<Arc<dyn PhysicalExpr>>,
    has_lists: bool,
    context: Arc<TaskContext>,
}

impl Merger {
    /// The groups of `rows`, which have had so many `divisions`.
    fn merged(self: Arc<Self>, rows: Batches, divisions: u32) -> Batches {
        let merging = async move {
            let (rows, are_many) = match divisions {
                MOST_DIVISIONS => (rows, false),
                _ => self.has_many_groups(rows).await?,
            };
            if !are_many {
                let whole = over(self.operator.clone(), vec![begun(&self.input, rows)])?;
                return Ok(whole.execute(0, self.context.clone())?.boxed());
            }
            let (schema, keys) = (self.input.schema(), (self.keys.clone(), NullEqualsNull));
            let count = most_buckets(schema.fields().len(), &self.context);
            let buckets =
                divide_by_hash(rows, schema, keys, (count, divisions), &self.context).await?;
            let part = |bucket: Bucket| {
                let is_small = self.is_small(bucket.rows, bucket.bytes);
                let divisions = if is_small { MOST_DIVISIONS } else { divisions + 1 };
                (is_small, self.clone().merged(bucket.read(), divisions))
            };
            let parts = buckets.into_iter().filter(|bucket| bucket.rows > 0).map(part);
            Result::<_>::Ok(in_turn(parts.collect(), &self.context))
        };
        stream::once(merging).try_flatten().boxed()
    }

    fn is_small(&self, rows: usize, bytes: usize) -> bool {
        let bytes = if self.has_lists { bytes * GROWTH_OF_LISTS } else { bytes };
        bytes + rows * TABLE_BYTES_PER_GROUP <= 3 * chunk_bytes(&self.context)
    }

    /// The same rows, and whether they are better divided.
    async fn has_many_groups(&self, rows: Batches) -> Result<(Batches, bool)> {
        let held = MemoryConsumer::new("rows to be grouped").with_can_spill(true);
        let held = held.register(self.context.memory_pool());
        let (mut rest, mut waiting, mut rows, mut bytes) = (rows.fuse(), Vec::new(), 0, 0);
        let mut sampled_keys = HashSet::new();
        let are_many = loop {
            let Some(batch) = rest.try_next().await? else { break !self.is_small(rows, bytes) };
            let hashes = hashes(&self.keys, NullEqualsNull, &batch)?.into_iter();
            sampled_keys.extend(hashes.filter(|hash| hash % KEYS_PER_SAMPLE == 0));
            let more_bytes = held_bytes(&batch);
            let has_room = hold_if_spare(&held, more_bytes, &self.context);
            (rows, bytes) = (rows + batch.num_rows(), bytes + more_bytes);
            waiting.push((batch, if has_room { more_bytes } else { 0 }));
            let groups = sampled_keys.len() * KEYS_PER_SAMPLE as usize;
            if !self.is_small(rows, bytes) && (!has_room || rows > groups * ROWS_PER_GROUP) {
                break self.has_lists || rows <= groups * ROWS_PER_GROUP_TO_SPARE_THE_DISK;
            }
        };
        let release = move |(batch, bytes)| {
            held.shrink(bytes);
            Ok(batch)
        };
        Ok((stream::iter(waiting).map(release).chain(rest).boxed(), are_many))
    }
}
