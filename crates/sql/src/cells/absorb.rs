//! Moving the operators above a leaf to the nodes, as far as each piece can do its own share.

use std::sync::Arc;

use datafusion::catalog::Session;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::optimize_projections::OptimizeProjections;
use datafusion::optimizer::{Optimizer, OptimizerContext};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::execution_plan::{ChildrenPropertiesMode, ReplaceChildrenOptions};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use datafusion::physical_planner::{DefaultPhysicalPlanner, PhysicalPlanner};
use skyweave_query::Stage;

use super::CellsExec;
use crate::tap::{Keys, TapExec};
use crate::uniqueness::ForgetUniqueness;

type Plan = Arc<dyn ExecutionPlan>;

/// A piece has hardly more rows than this, so taking so many of its best would drop none.
const MOST_BEST_ROWS: usize = 100_000;

/// The operators for an optimised plan, with all that can be done on the nodes in its leaves.
pub(crate) async fn physical_plan(plan: &LogicalPlan, session: &dyn Session) -> Result<Plan> {
    // A match offers every column of both sides, until it is told which are used.
    let pruning = Optimizer::with_rules(vec![
        Arc::new(ForgetUniqueness),
        Arc::new(OptimizeProjections::new()),
    ]);
    let plan = pruning.optimize(plan.clone(), &OptimizerContext::new(), |_, _| {})?;
    let plan = DefaultPhysicalPlanner::default().create_physical_plan(&plan, session).await?;
    let improve = |operator: Plan| {
        Ok(Transformed::yes(match absorb(&operator)? {
            Some(absorbed) => absorbed,
            None => watch(operator)?,
        }))
    };
    plan.transform_up(improve).data()
}

/// What takes the place of `operator`, if it is above a leaf and the nodes can do some of its work.
fn absorb(operator: &Plan) -> Result<Option<Plan>> {
    let [input] = operator.children()[..] else { return Ok(None) };
    let Some(leaf) = input.downcast_ref::<CellsExec>() else { return Ok(None) };
    let aggregate =
        operator.downcast_ref::<AggregateExec>().filter(|of| *of.mode() == AggregateMode::Partial);
    if aggregate.is_some_and(only_counts_rows) && !leaf.has_stage() {
        let mut leaf = leaf.in_place_of(&**operator);
        leaf.is_tally = true;
        return Ok(Some(Arc::new(leaf)));
    }

    let on_piece = || over(operator, vec![leaf.stage.clone()]);
    let first_rows = |rows| Arc::new(LocalLimitExec::new(leaf.stage.clone(), rows)) as Plan;
    // Each piece's first or best rows are only candidates, so the gateway chooses among them again.
    let (stage, mut leaf, again): (_, _, Option<Plan>) =
        if operator.is::<ProjectionExec>() || operator.is::<FilterExec>() || aggregate.is_some() {
            let limit = operator
                .fetch()
                .map(|rows| Arc::new(LocalLimitExec::new(operator.clone(), rows)) as Plan);
            (on_piece()?, leaf.in_place_of(&**operator), limit)
        } else if let Some(rows) = operator.fetch() {
            let stage = match operator.downcast_ref::<GlobalLimitExec>() {
                Some(limit) => first_rows(rows.saturating_add(limit.skip())),
                None if operator.is::<LocalLimitExec>() => first_rows(rows),
                None if operator.is::<SortExec>() && rows <= MOST_BEST_ROWS => on_piece()?,
                None => return Ok(None),
            };
            (stage, leaf.clone(), Some(operator.clone()))
        } else {
            return Ok(None);
        };
    // The encoding has room for 32 bits of a limit. It also knows nothing of subqueries.
    if stage.fetch().is_some_and(|rows| rows > i32::MAX as usize)
        || Stage::new(stage.clone()).is_err()
    {
        return Ok(None);
    }
    leaf.stage = stage;
    let leaf: Plan = Arc::new(leaf);
    again.map_or(Ok(leaf.clone()), |again| over(&again, vec![leaf])).map(Some)
}

fn only_counts_rows(aggregate: &AggregateExec) -> bool {
    let is_constant = |of: &Arc<dyn datafusion::physical_expr::PhysicalExpr>| {
        of.downcast_ref::<Literal>().is_some_and(|constant| !constant.value().is_null())
    };
    let counts_rows = |call: &Arc<AggregateFunctionExpr>| {
        call.fun().name() == "count"
            && !call.is_distinct()
            && call.expressions().iter().all(is_constant)
    };
    aggregate.group_expr().is_true_no_grouping()
        && aggregate.filter_expr().iter().all(Option::is_none)
        && aggregate.aggr_expr().iter().all(counts_rows)
}

/// An operator that stays on the gateway, with what it needs to be a good neighbour there.
fn watch(mut operator: Plan) -> Result<Plan> {
    if operator.is::<WindowAggExec>() || operator.is::<BoundedWindowAggExec>() {
        let input = operator.children()[0].clone();
        return over(&operator, vec![Arc::new(TapExec::reserving(input))]);
    }
    if let Some(join) = operator.downcast_ref::<HashJoinExec>()
        && let Some(leaf) = join.right().downcast_ref::<CellsExec>()
        && drops_unmatched_probes(join)
        && let Some(keys) =
            join.on().iter().find_map(|(built, probing)| Keys::new(built, probing, &leaf.schema()))
    {
        let mut leaf = leaf.clone();
        leaf.keys = Some(keys.clone());
        operator = over(
            &operator,
            vec![Arc::new(TapExec::noting(join.left().clone(), keys)), Arc::new(leaf)],
        )?;
    }
    // A join can make rows for hours from what it already holds, and must stop when it is dropped.
    let is_join = operator.is::<HashJoinExec>()
        || operator.is::<CrossJoinExec>()
        || operator.is::<NestedLoopJoinExec>();
    Ok(if is_join { Arc::new(CooperativeExec::new(operator)) } else { operator })
}

fn drops_unmatched_probes(join: &HashJoinExec) -> bool {
    use JoinType as J;
    matches!(
        join.join_type(),
        J::Inner | J::Left | J::LeftSemi | J::LeftAnti | J::LeftMark | J::RightSemi
    ) && join.null_equality() == NullEquality::NullEqualsNothing
        && join.left().output_partitioning().partition_count() == 1
}

fn over(operator: &Plan, inputs: Vec<Plan>) -> Result<Plan> {
    operator
        .clone()
        .replace_children(inputs, ReplaceChildrenOptions::new(ChildrenPropertiesMode::Recompute))
}
