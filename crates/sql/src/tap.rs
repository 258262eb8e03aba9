//! An operator that passes rows on unchanged, and notes their keys or answers for their memory.

use std::fmt;
use std::sync::{Arc, OnceLock};

use arrow::array::{Array, RecordBatch};
use arrow::datatypes::Schema;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{in_list, lit};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::stream::{self, TryStreamExt};
use skyweave_store::batch_bytes;

/// The keys travel with every request to a node, which decodes them each time.
const MOST_KEYS: usize = 10_000;
const MOST_KEY_BYTES: usize = 2 << 20;

/// The keys on the side of a join that is read first. The other side need send no rows but theirs.
#[derive(Debug)]
pub(crate) struct Keys {
    built: Arc<dyn PhysicalExpr>,
    probing: Arc<dyn PhysicalExpr>,
    /// Set only once all have been seen, and only if they are few.
    all: OnceLock<Vec<ScalarValue>>,
}

impl Keys {
    /// None unless the keys are of a type whose equality has no surprises.
    pub(crate) fn new(
        built: &Arc<dyn PhysicalExpr>,
        probing: &Arc<dyn PhysicalExpr>,
        probed: &Schema,
    ) -> Option<Arc<Self>> {
        probing.data_type(probed).ok().filter(|of| of.is_integer() || of.is_string())?;
        Some(Arc::new(Self {
            built: built.clone(),
            probing: probing.clone(),
            all: OnceLock::new(),
        }))
    }

    /// The key of a probing row.
    pub(crate) fn probing(&self) -> &Arc<dyn PhysicalExpr> {
        &self.probing
    }

    /// Whether `key`, of a row that has the `probed` columns, is one of the keys, if they are known.
    pub(crate) fn test(
        &self,
        key: Arc<dyn PhysicalExpr>,
        probed: &Schema,
    ) -> Option<Arc<dyn PhysicalExpr>> {
        match &self.all.get()?[..] {
            [] => Some(lit(false)),
            keys => in_list(key, keys.iter().cloned().map(lit).collect(), &false, probed).ok(),
        }
    }

    /// `seen` and the keys of `batch`, unless those are too many.
    fn add(&self, mut seen: Vec<ScalarValue>, batch: &RecordBatch) -> Option<Vec<ScalarValue>> {
        let keys = self.built.evaluate(batch).ok()?.into_array(batch.num_rows()).ok()?;
        for row in (0..keys.len()).filter(|&row| keys.is_valid(row)).take(MOST_KEYS + 1) {
            seen.push(ScalarValue::try_from_array(&keys, row).ok()?);
        }
        (seen.len() <= MOST_KEYS && ScalarValue::size_of_vec(&seen) <= MOST_KEY_BYTES)
            .then_some(seen)
    }
}

#[derive(Debug)]
pub(crate) struct TapExec {
    input: Arc<dyn ExecutionPlan>,
    /// If there are none to note, it reserves memory instead.
    keys: Option<Arc<Keys>>,
}

impl TapExec {
    pub(crate) fn noting(input: Arc<dyn ExecutionPlan>, keys: Arc<Keys>) -> Self {
        Self { input, keys: Some(keys) }
    }

    /// For a window function, which may hold all of its input and reserves none of it.
    pub(crate) fn reserving(input: Arc<dyn ExecutionPlan>) -> Self {
        Self { input, keys: None }
    }
}

impl ExecutionPlan for TapExec {
    fn name(&self) -> &str {
        "TapExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        mut inputs: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(Self { input: inputs.swap_remove(0), keys: self.keys.clone() }))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let input = self.input.execute(partition, context.clone())?;
        let Some(keys) = self.keys.clone() else {
            let held = MemoryConsumer::new("window").register(context.memory_pool());
            let batches = input.and_then(move |batch| {
                std::future::ready(held.try_grow(batch_bytes(&batch)).map(|()| batch))
            });
            return Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)));
        };
        let batches = stream::try_unfold(
            (input, keys, Some(Vec::new())),
            |(mut input, keys, seen)| async move {
                let Some(batch) = input.try_next().await? else {
                    _ = seen.map(|seen| keys.all.set(seen));
                    return Ok(None);
                };
                let seen = seen.and_then(|seen| keys.add(seen, &batch));
                Ok(Some((batch, (input, keys, seen))))
            },
        );
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

impl DisplayAs for TapExec {
    fn fmt_as(&self, _: DisplayFormatType, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.keys {
            Some(keys) => write!(out, "TapExec: note the keys in {}", keys.built),
            None => write!(out, "TapExec: reserve memory"),
        }
    }
}
