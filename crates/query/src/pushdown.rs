//! The part of a statement that runs where the cells are: tests before matching, and a stage after.
//!
//! Gateways make these, in DataFusion's own encoding. A client cannot send one.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::concat_batches;
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DataFusionError, Result as SqlResult};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::execution::memory_pool::GreedyMemoryPool;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SessionStateDefaults, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::prelude::SessionConfig;
use datafusion_proto::bytes::{physical_plan_from_bytes, physical_plan_to_bytes};
use datafusion_proto::physical_plan::DefaultPhysicalExtensionCodec;
use datafusion_proto::physical_plan::from_proto::parse_physical_expr;
use datafusion_proto::physical_plan::to_proto::serialize_physical_expr;
use datafusion_proto::protobuf::PhysicalExprNode;
use futures::TryStreamExt;
use futures::executor::block_on;
use prost::Message;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, contain};
use skyweave_ledger::IdList;
use skyweave_store::Lazy;
use skyweave_store::batch_bytes;

use crate::fields::FIELD;
use crate::pace::copy;
use crate::{
    NumberFunction, Output, Segments, Side, SkyFunction, aggregates, broke, carry, execute_paced,
    explain,
};

/// A stage works on this much at a time, so that what it computes on the way stays small.
const SLICE_BYTES: usize = 256 << 10;
const SLICE_ROWS: usize = 8192;

/// What a stage's groups and best rows may hold. Past this, it is given half as many rows.
const WORKING_BYTES: usize = 128 << 20;

/// It is also given half as many past this many slices' worth of computing, a second or two.
const MOST_PAUSES: usize = 128;

static CONTEXT: Lazy<Arc<TaskContext>> = Lazy::new(|| {
    let scalars = SessionStateDefaults::default_scalar_functions();
    let scalars = scalars.into_iter().chain(SkyFunction::all()).chain(NumberFunction::all());
    let scalars = scalars.chain([FIELD.clone()]);
    let aggregates = aggregates().into_iter();
    Arc::new(TaskContext::new(
        None,
        String::new(),
        session_config(),
        scalars.map(|function| (function.name().to_owned(), function)).collect(),
        Default::default(),
        aggregates.map(|function| (function.name().to_owned(), function)).collect(),
        Default::default(),
        Arc::default(),
    ))
});

/// How DataFusion runs its operators, on a gateway and on a node alike.
pub fn session_config() -> SessionConfig {
    // The nodes are the parallelism, and each part of a statement takes one core.
    let mut config = SessionConfig::new().with_target_partitions(1);
    // Given many small groups, it would pass rows on as states, and `percentile_cont` then panics.
    // The speed that this shortcut would gain was not measured. Turn it on once DataFusion has
    // mended that: see journal/bugs/grouped_percentile_panics.md.
    config.options_mut().execution.skip_partial_aggregation_probe_rows_threshold = usize::MAX;
    config
}

/// What a statement asks of a query, in place of its columns and conditions.
///
/// As in SQL, the two sides are distinct even if they are one catalog: a row is its own partner.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pushdown {
    /// Rows of a side take part only if they pass.
    pub filters: Vec<(Side, Test)>,
    /// Two rows within the radius are partners only if they pass.
    pub pair_test: Option<Test>,
    /// If there are any, each row of these sides has a radius, and a pair is within the sum of its two.
    pub radii: Vec<(Side, Test)>,
    /// The columns that are built.
    pub outputs: Vec<Output>,
    /// Whether the identities of a pair's rows follow those, and then the key of its right row.
    pub is_for_components: bool,
    /// What is then done to each piece.
    pub stage: Option<Stage>,
}

impl Pushdown {
    /// How much a node has to decode.
    pub(crate) fn encoded_bytes(&self) -> usize {
        let tests =
            self.filters.iter().chain(&self.radii).map(|(_, test)| test).chain(&self.pair_test);
        let stage_bytes = self.stage.as_ref().map_or(0, |stage| stage.0.len());
        let bytes = |test: &Test| test.encoded.len() + test.ids.as_ref().map_or(0, IdList::bytes);
        stage_bytes + tests.map(bytes).sum::<usize>()
    }
}

/// A condition, and the columns that it reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Test {
    pub(crate) inputs: Vec<Output>,
    encoded: Vec<u8>,
    /// If these are set, the condition is instead that its one input is among them.
    #[serde(default)]
    pub(crate) ids: Option<IdList>,
}

impl Test {
    /// Fails unless a node can decode it. `schema` has a field for each of `inputs`.
    pub fn new(test: &Arc<dyn PhysicalExpr>, inputs: Vec<Output>, schema: &Schema) -> Result<Self> {
        let encoded = serialize_physical_expr(test, &DefaultPhysicalExtensionCodec {});
        let test = Self { inputs, encoded: encoded.map_err(explain)?.encode_to_vec(), ids: None };
        test.decode(schema).map(|_| test)
    }

    /// The test that `input` is among some `ids`. A long list costs a node far less so than as an expression.
    pub(crate) fn among(input: Output, ids: IdList) -> Self {
        Self { inputs: vec![input], encoded: Vec::new(), ids: Some(ids) }
    }

    pub(crate) fn decode(&self, schema: &Schema) -> Result<Arc<dyn PhysicalExpr>> {
        let node = PhysicalExprNode::decode(&self.encoded[..]).map_err(Error::internal)?;
        parse_physical_expr(&node, &CONTEXT, schema, &DefaultPhysicalExtensionCodec {})
            .map_err(explain)
    }
}

/// A chain of DataFusion's operators, whose one leaf stands for the rows of a piece.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stage(Vec<u8>);

impl Stage {
    /// Fails unless a node can decode it.
    pub fn new(plan: Arc<dyn ExecutionPlan>) -> Result<Self> {
        let stage = Self(physical_plan_to_bytes(plan).map_err(explain)?.into());
        stage.schema().map(|_| stage)
    }

    pub(crate) fn schema(&self) -> Result<SchemaRef> {
        Ok(physical_plan_from_bytes(&self.0, &CONTEXT).map_err(explain)?.schema())
    }

    /// What the stage makes of `rows`, on this thread, unless that is more than `most_bytes`, or
    /// takes too much memory or time on the way.
    pub(crate) fn run(
        &self,
        rows: &RecordBatch,
        most_bytes: usize,
        segments: &dyn Segments,
    ) -> Result<Option<RecordBatch>> {
        // Tokio would have the operators yield now and then, to a scheduler that is not running.
        let mut run = pin!(tokio::task::unconstrained(self.try_run(rows, most_bytes)));
        let mut pauses = 0;
        let watch = poll_fn(|context| {
            segments.check_wanted().map_err(carry)?;
            pauses += 1;
            if pauses > MOST_PAUSES { Poll::Ready(Ok(None)) } else { run.as_mut().poll(context) }
        });
        let outcome = contain(|| Ok::<_, Error>(block_on(watch))).map_err(|_| broke())?;
        outcome.or_else(|failure| match failure.find_root() {
            DataFusionError::ResourcesExhausted(_) => Ok(None),
            _ => Err(explain(failure)),
        })
    }

    async fn try_run(
        &self,
        rows: &RecordBatch,
        most_bytes: usize,
    ) -> SqlResult<Option<RecordBatch>> {
        let step = (SLICE_BYTES * rows.num_rows() / batch_bytes(rows).max(1)).clamp(1, SLICE_ROWS);
        // Operators keep state, such as the worst of the best rows so far, so each run has its own.
        let plan = physical_plan_from_bytes(&self.0, &CONTEXT)?;
        let keeps_slices = plan.exists(|operator| Ok(operator.is::<SortExec>()))?;
        let feed = |operator: Arc<dyn ExecutionPlan>| {
            if !operator.children().is_empty() {
                return Ok(Transformed::no(operator));
            }
            let rows = relabel(rows, &operator.schema())?;
            let slice = |start| rows.slice(start, step.min(rows.num_rows() - start));
            let slices = (0..rows.num_rows()).step_by(step).map(slice);
            let slices = slices.map(|slice| if keeps_slices { copy(&slice) } else { Ok(slice) });
            let slices = slices.collect::<SqlResult<_>>()?;
            let source = MemorySourceConfig::try_new_exec(&[slices], rows.schema(), None)?;
            Ok(Transformed::yes(source as _))
        };
        let plan = plan.transform_up(feed)?.data;
        let (mut batches, mut bytes) = (Vec::new(), 0);
        let runtime = RuntimeEnv {
            memory_pool: Arc::new(GreedyMemoryPool::new(WORKING_BYTES)),
            ..RuntimeEnv::clone(&CONTEXT.runtime_env())
        };
        let context = TaskContext::default()
            .with_session_config(config_for(&plan)?)
            .with_runtime(Arc::new(runtime));
        let mut made = execute_paced(plan.clone(), &Arc::new(context))?;
        while let Some(batch) = made.try_next().await? {
            bytes += batch_bytes(&batch);
            if bytes > most_bytes {
                return Ok(None);
            }
            batches.push(batch);
        }
        Ok(Some(concat_batches(&plan.schema(), &batches)?))
    }
}

/// The settings for one run of a stage. One that only drops repeated rows gives that up if its first
/// rows have hardly any, for the gateway drops them anyway.
fn config_for(stage: &Arc<dyn ExecutionPlan>) -> SqlResult<SessionConfig> {
    let has_states = |operator: &Arc<dyn ExecutionPlan>| {
        Ok(operator.downcast_ref::<AggregateExec>().is_some_and(|it| !it.aggr_expr().is_empty()))
    };
    let mut config = CONTEXT.session_config().clone();
    if !stage.exists(has_states)? {
        let execution = &mut config.options_mut().execution;
        execution.skip_partial_aggregation_probe_rows_threshold = 1 << 14;
        execution.skip_partial_aggregation_probe_ratio_threshold = 0.99;
    }
    Ok(config)
}

/// The same columns under the names, nullability and metadata of `schema`.
pub fn relabel(rows: &RecordBatch, schema: &SchemaRef) -> SqlResult<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows.num_rows()));
    Ok(RecordBatch::try_new_with_options(schema.clone(), rows.columns().to_vec(), &options)?)
}
