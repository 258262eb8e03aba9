//! The bound behind the guard. The other checks guess what a statement will cost. This one watches
//! the optimiser at work, and stops it at the next operator once the plan has grown too large, or
//! planning has taken too long, or nobody is waiting for it.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion::Continue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::planner::{
    RelationPlanner, RelationPlannerContext, RelationPlanning,
};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::{ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule};
use datafusion::sql::sqlparser::ast::TableFactor;
use skyweave_error::invalid;
use skyweave_query::carry;

use super::weight::{BYTES_PER_COLUMN, BYTES_PER_OPERATOR, own_bytes};

/// For all the operators that one pass visits, with a subquery counted wherever it has been copied.
const MOST_PLAN_BYTES: usize = 192 << 20;

/// Gives an error once planning must stop. It is asked between the steps of planning.
pub type Checkpoint = Arc<dyn Fn() -> skyweave_error::Result<()> + Send + Sync>;

/// Plans the tables of a `FROM` with another planner, and asks a checkpoint as each is begun and ended.
/// So the first plan of a statement can be stopped between its `SELECT`s.
pub(crate) struct WatchedTables<Planner>(pub(crate) Planner, pub(crate) Checkpoint);

impl<Planner: RelationPlanner> RelationPlanner for WatchedTables<Planner> {
    fn plan_relation(
        &self,
        table: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        (self.1)().map_err(carry)?;
        let planned = self.0.plan_relation(table, context)?;
        (self.1)().map_err(carry)?;
        Ok(planned)
    }
}

impl<Planner: fmt::Debug> fmt::Debug for WatchedTables<Planner> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}

/// The result of the session's rules for `plan`, if they stay within bounds.
pub(crate) fn optimise_within_bounds(
    plan: LogicalPlan,
    session: &SessionState,
    checkpoint: &Checkpoint,
) -> Result<LogicalPlan> {
    let seen_bytes = Arc::new(AtomicUsize::new(0));
    let watch = |rule: &Arc<dyn OptimizerRule + Send + Sync>| {
        let (rule, checkpoint, seen_bytes) = (rule.clone(), checkpoint.clone(), seen_bytes.clone());
        Arc::new(Watched { rule, checkpoint, seen_bytes }) as _
    };
    let rules = Optimizer::with_rules(session.optimizer().rules.iter().map(watch).collect());
    rules.optimize(plan, session, |_, _| seen_bytes.store(0, Relaxed))
}

struct Watched {
    rule: Arc<dyn OptimizerRule + Send + Sync>,
    checkpoint: Checkpoint,
    /// How much of the plan the pass that is under way has visited.
    seen_bytes: Arc<AtomicUsize>,
}

impl OptimizerRule for Watched {
    fn name(&self) -> &str {
        self.rule.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.rule.apply_order()
    }

    fn rewrite(
        &self,
        operator: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        (self.checkpoint)().map_err(carry)?;
        let mut bytes = BYTES_PER_OPERATOR + BYTES_PER_COLUMN * operator.schema().fields().len();
        let mut add = |term: &Expr| {
            bytes += own_bytes(term);
            Ok(Continue)
        };
        operator.apply_expressions(|whole| whole.apply(&mut add))?;
        if self.seen_bytes.fetch_add(bytes, Relaxed) + bytes > MOST_PLAN_BYTES {
            return Err(carry(invalid!(
                "the statement's plan grows past {} MiB; simplify it, or save a part of it first",
                MOST_PLAN_BYTES >> 20
            )));
        }
        self.rule.rewrite(operator, config)
    }
}

impl fmt::Debug for Watched {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.rule.fmt(out)
    }
}

#[cfg(test)]
mod tests {
    use datafusion::execution::SessionStateBuilder;
    use datafusion::logical_expr::{LogicalPlanBuilder, lit, scalar_subquery};
    use skyweave_error::Error;
    use skyweave_query::explain;

    use super::*;

    /// Each level has two copies of the one below, which share their memory until they are rewritten.
    fn doubling(levels: usize) -> LogicalPlan {
        let select = |value: Expr| {
            LogicalPlanBuilder::empty(true).project([value.alias("x")]).unwrap().build().unwrap()
        };
        let innermost = select(lit("x".repeat(1 << 20)).is_null());
        (0..levels).fold(innermost, |inner, _| {
            let copy = scalar_subquery(Arc::new(inner));
            select(copy.clone().or(copy))
        })
    }

    fn optimise(plan: LogicalPlan, checkpoint: Checkpoint) -> skyweave_error::Result<()> {
        let session = SessionStateBuilder::new().build();
        optimise_within_bounds(plan, &session, &checkpoint).map(drop).map_err(explain)
    }

    #[test]
    fn a_plan_that_no_guess_has_refused_is_stopped_by_its_size() {
        assert_eq!(optimise(doubling(2), Arc::new(|| Ok(()))), Ok(()));
        let refusal = optimise(doubling(8), Arc::new(|| Ok(()))).unwrap_err();
        assert!(refusal.to_string().contains("grows past"), "{refusal}");
    }

    #[test]
    fn a_pass_stops_at_the_operator_where_its_checkpoint_fails() {
        let (asked, reason) = (Arc::new(AtomicUsize::new(0)), Error::Cancelled("gone".into()));
        let (counter, given) = (asked.clone(), reason.clone());
        let checkpoint =
            move || if counter.fetch_add(1, Relaxed) < 3 { Ok(()) } else { Err(given.clone()) };
        assert_eq!(optimise(doubling(2), Arc::new(checkpoint)), Err(reason));
        assert_eq!(asked.load(Relaxed), 4);
    }
}
