//! An operator whose rows come from a closure, so that any stream can stand in for an input.

use std::fmt;
use std::sync::{Arc, Mutex};

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::stream::BoxStream;
use skyweave_error::Error;

use super::Plan;
use crate::carry;

pub(super) type Batches = BoxStream<'static, Result<RecordBatch>>;

struct SourceExec {
    properties: Arc<PlanProperties>,
    partition: Box<dyn Fn(usize) -> Result<Batches> + Send + Sync>,
}

/// An operator with these properties, which gives for each partition what the closure does.
pub(super) fn source(
    properties: Arc<PlanProperties>,
    partition: impl Fn(usize) -> Result<Batches> + Send + Sync + 'static,
) -> Plan {
    Arc::new(SourceExec { properties, partition: Box::new(partition) })
}

/// An operator with the properties of `input`, which has one partition and has been begun already.
pub(super) fn begun(input: &Plan, batches: Batches) -> Plan {
    once(input.properties().clone(), batches)
}

/// An operator with these properties, whose rows can be read only once.
pub(super) fn once(properties: Arc<PlanProperties>, batches: Batches) -> Plan {
    let batches = Mutex::new(Some(batches));
    source(properties, move |_| {
        let batches = batches.lock().ok().and_then(|mut batches| batches.take());
        batches.ok_or_else(|| carry(Error::internal("an operator's input was read twice")))
    })
}

impl ExecutionPlan for SourceExec {
    fn name(&self) -> &str {
        "SourceExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Plan>) -> Result<Plan> {
        Ok(self)
    }

    fn execute(&self, partition: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), (self.partition)(partition)?)))
    }
}

impl fmt::Debug for SourceExec {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(self.name())
    }
}

impl DisplayAs for SourceExec {
    fn fmt_as(&self, _: DisplayFormatType, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(self.name())
    }
}
