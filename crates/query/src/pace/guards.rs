//! Making the terms of a statement's conditions [guard each other](crate::guarding), as a search's do.

use std::cell::Cell;
use std::fmt::{self, Display, Formatter};
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{FieldRef, Schema};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Result, exec_err};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::{FilterExec, FilterExecBuilder};
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::{
    HashJoinExec, NestedLoopJoinExec, NestedLoopJoinExecBuilder,
};

use super::Plan;
use super::source::source;
use crate::guarding::Tested;

/// An operator cannot be stopped within a slice, so no more terms than this are tried again for one.
const MOST_TRIES: usize = 256;

/// The same filter with guards. Its properties still say what its terms make constant.
pub(super) fn in_filter(filter: FilterExec, context: &Arc<TaskContext>) -> Result<Plan> {
    let Some(test) = guarded(filter.predicate()) else { return Ok(Arc::new(filter)) };
    let (properties, context) = (filter.properties().clone(), context.clone());
    let filter = FilterExecBuilder::from(&filter).with_predicate(test).build()?;
    Ok(source(properties, move |partition| {
        Ok(Box::pin(filter.execute(partition, context.clone())?))
    }))
}

/// The same `join`, with guards in its test of pairs.
pub(super) fn in_join(join: Plan) -> Result<Plan> {
    let with_guards = |filter: Option<&JoinFilter>| {
        let (test, filter) = (guarded(filter?.expression())?, filter?);
        Some(JoinFilter::new(test, filter.column_indices().to_vec(), filter.schema().clone()))
    };
    if let Some(hash) = join.downcast_ref::<HashJoinExec>()
        && let filter @ Some(_) = with_guards(hash.filter())
    {
        return hash.builder().with_filter(filter).build_exec();
    }
    if let Some(nested) = join.downcast_ref::<NestedLoopJoinExec>()
        && let filter @ Some(_) = with_guards(nested.filter())
    {
        return Ok(Arc::new(NestedLoopJoinExecBuilder::from(nested).with_filter(filter).build()?));
    }
    Ok(join)
}

/// None if `test` has only one term.
fn guarded(test: &Arc<dyn PhysicalExpr>) -> Option<Arc<dyn PhysicalExpr>> {
    // The planner puts this round a join's test, and it changes no value.
    if let Some(call) = test.downcast_ref::<ScalarFunctionExpr>()
        && call.name() == "unless_stopped"
    {
        return test.clone().with_new_children(vec![guarded(call.args().first()?)?]).ok();
    }
    let joins_terms = |part: &Arc<dyn PhysicalExpr>| {
        Ok(part.downcast_ref::<BinaryExpr>().is_some_and(|it| it.op().is_logic_operator()))
    };
    test.exists(joins_terms).ok()?.then(|| Arc::new(Guarded(test.clone())) as _)
}

/// True for the rows for which the test inside it is.
#[derive(Debug, Eq)]
struct Guarded(Arc<dyn PhysicalExpr>);

impl PhysicalExpr for Guarded {
    fn evaluate(&self, rows: &RecordBatch) -> Result<ColumnarValue> {
        self.0.evaluate(rows).or_else(|failure| {
            let tries = Cell::new(0);
            let check_wanted = &|| match tries.replace(tries.get() + 1) {
                ..MOST_TRIES => Ok(()),
                _ => exec_err!("too many terms fail"),
            };
            let all = BooleanBuffer::new_set(rows.num_rows());
            let passing =
                Tested { rows, check_wanted }.guarded(&self.0, true, all).or(Err(failure))?;
            Ok(ColumnarValue::Array(Arc::new(BooleanArray::new(passing, None))))
        })
    }

    fn return_field(&self, schema: &Schema) -> Result<FieldRef> {
        self.0.return_field(schema)
    }

    fn children(&self) -> Vec<&Arc<dyn PhysicalExpr>> {
        vec![&self.0]
    }

    fn with_new_children(
        self: Arc<Self>,
        children: Vec<Arc<dyn PhysicalExpr>>,
    ) -> Result<Arc<dyn PhysicalExpr>> {
        Ok(children.into_iter().next().map_or(self, |test| Arc::new(Self(test))))
    }

    fn fmt_sql(&self, out: &mut Formatter<'_>) -> fmt::Result {
        self.0.fmt_sql(out)
    }
}

impl Display for Guarded {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}

impl PartialEq for Guarded {
    fn eq(&self, other: &Self) -> bool {
        self.0.eq(&other.0)
    }
}

impl Hash for Guarded {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}
