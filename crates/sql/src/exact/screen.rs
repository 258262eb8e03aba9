//! Hiding what DataFusion thinks it knows of some operators' rows from the operators above them.
//!
//! It takes a constant to be one still where an outer join has put nulls, and loses track of one in
//! other joins and unions. It moves a sort under a limit, and forgets the offset. It drops a
//! sort that only an offset relies on, unless it is told that the order is needed.
//!
//! It also runs all the sides of a union at once, each as if it had the memory to itself. So if
//! several of them hold rows, their screen reads one side after another.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::config::ConfigOptions;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{Distribution, EquivalenceProperties, Partitioning, PhysicalExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::output_requirements::OutputRequirementExec;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::scalar_subquery::ScalarSubqueryExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::stream::{self, StreamExt, TryStreamExt};

type Plan = Arc<dyn ExecutionPlan>;

#[derive(Debug)]
pub(crate) struct PutScreens;

impl PhysicalOptimizerRule for PutScreens {
    fn name(&self) -> &str {
        "put_screens"
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        screen(plan, false)
    }
}

/// `is_read` unless the rows go straight into the answer, or are only counted off.
fn screen(operator: Plan, is_read: bool) -> Result<Plan> {
    let reads = |input: &Plan| {
        let is_top = operator.is::<ProjectionExec>() && !is_read;
        !(is_top || operator.is::<GlobalLimitExec>() && input.is::<SortExec>())
    };
    let below = |input: Plan| screen(input.clone(), reads(&input)).map(Transformed::yes);
    let mut operator = operator.clone().map_children(below).data()?;
    if operator.is::<GlobalLimitExec>() {
        operator = operator.map_children(require_order).data()?;
    }
    let is_in_turn = operator.is::<UnionExec>()
        && operator.children().into_iter().filter(|side| holds_rows(side)).count() > 1;
    Ok(match is_in_turn || is_read && misleads(&operator) {
        true => Arc::new(ScreenExec::new(operator, is_in_turn)),
        false => operator,
    })
}

/// Whether `plan` has a sort, groups, a window, or an aggregate that keeps a list of its values, as a
/// median does. A join makes do with whatever memory is left.
fn holds_rows(plan: &Plan) -> bool {
    let holds = |operator: &Plan| {
        if let Some(groups) = operator.downcast_ref::<AggregateExec>() {
            let states = groups.aggr_expr().iter().flat_map(|call| call.state_fields());
            let has_list = states.flatten().any(|it| matches!(it.data_type(), DataType::List(_)));
            return Ok(has_list || !groups.group_expr().is_empty());
        }
        Ok(operator.is::<SortExec>()
            || operator.is::<WindowAggExec>()
            || operator.is::<BoundedWindowAggExec>())
    };
    plan.exists(holds).unwrap_or(true)
}

/// The rows that are counted off, with a demand for their order above the sort that gives it.
fn require_order(rows: Plan) -> Result<Transformed<Plan>> {
    match rows.downcast_ref::<SortExec>() {
        Some(sort) if sort.fetch().is_none() => {
            let order = Some(sort.expr().clone().into());
            let demand =
                OutputRequirementExec::new(rows, order, Distribution::SinglePartition, None);
            Ok(Transformed::yes(Arc::new(demand)))
        }
        None if rows.is::<ProjectionExec>() => rows.map_children(require_order),
        _ => Ok(Transformed::no(rows)),
    }
}

fn misleads(operator: &Plan) -> bool {
    // These are the joins, and the unions.
    operator.children().len() > 1 && !operator.is::<ScalarSubqueryExec>()
        || operator.fetch().is_some()
        || operator.is::<GlobalLimitExec>()
        || operator.is::<WindowAggExec>()
        || operator.is::<BoundedWindowAggExec>()
}

/// The rows of its input, with no promise of their order or their values.
#[derive(Debug)]
struct ScreenExec {
    input: Plan,
    /// Whether it has one partition, in which those of its input follow each other.
    is_in_turn: bool,
    properties: Arc<PlanProperties>,
}

impl ScreenExec {
    fn new(input: Plan, is_in_turn: bool) -> Self {
        let known = input.properties();
        let partitions = if is_in_turn { 1 } else { known.partitioning.partition_count() };
        let properties = PlanProperties::new(
            EquivalenceProperties::new(input.schema()),
            Partitioning::UnknownPartitioning(partitions),
            known.emission_type,
            known.boundedness,
        );
        Self { input, is_in_turn, properties: Arc::new(properties) }
    }
}

impl ExecutionPlan for ScreenExec {
    fn name(&self) -> &str {
        "ScreenExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut inputs: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Self::new(inputs.swap_remove(0), self.is_in_turn)))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        if !self.is_in_turn {
            return self.input.execute(partition, context);
        }
        let input = self.input.clone();
        let partitions = stream::iter(0..input.properties().partitioning.partition_count());
        let rows = partitions.map(move |number| input.execute(number, context.clone()));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), rows.try_flatten())))
    }
}

impl DisplayAs for ScreenExec {
    fn fmt_as(&self, _: DisplayFormatType, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            out,
            "ScreenExec: assume no order{}",
            if self.is_in_turn { ", one side at a time" } else { "" }
        )
    }
}
