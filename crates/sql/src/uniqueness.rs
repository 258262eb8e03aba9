//! Making DataFusion forget which columns it takes to be unique.
//!
//! It notes the keys of each `GROUP BY`. If a join repeats those rows and they are grouped again by
//! more keys, it takes the first keys to be unique still. On that belief it adds keys to groups,
//! drops keys from groups and orders, leaves out a `DISTINCT`, or tells a window's peers apart.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{FunctionalDependencies, Result};
use datafusion::logical_expr::planner::{
    PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning,
};
use datafusion::logical_expr::{
    Aggregate, Distinct, DistinctOn, Expr, Join, LogicalPlan, Projection, SubqueryAlias, Union,
    Window,
};
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};
use datafusion::sql::sqlparser::ast::{Ident, TableAlias, TableFactor};

use crate::exact::{fence_off, forget_using, show_usual_names};

/// The rules that would act on it. Any rule may work it out anew, so it is forgotten before each.
const BELIEVERS: [&str; 3] =
    ["replace_distinct_aggregate", "eliminate_duplicated_expr", "optimize_projections"];

/// Forgets, both as each table of a `FROM` is planned and as a rule of the optimiser.
#[derive(Debug)]
pub(crate) struct ForgetUniqueness;

impl ForgetUniqueness {
    pub(crate) fn insert_into(rules: &mut Vec<Arc<dyn OptimizerRule + Send + Sync>>) {
        for place in (0..rules.len()).rev() {
            if BELIEVERS.contains(&rules[place].name()) {
                rules.insert(place, Arc::new(Self));
            }
        }
    }
}

impl OptimizerRule for ForgetUniqueness {
    fn name(&self) -> &str {
        "forget_uniqueness"
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        _: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        plan.transform_up_with_subqueries(|operator| match operator {
            // DataFusion's rule for this would learn from one DISTINCT, and leave out the next.
            LogicalPlan::Distinct(Distinct::All(input)) => {
                let keys = input.schema().columns().into_iter().map(Expr::Column).collect();
                forget(LogicalPlan::Aggregate(Aggregate::try_new(input, keys, Vec::new())?))
            }
            other => forget(other),
        })
    }
}

impl RelationPlanner for ForgetUniqueness {
    fn plan_relation(
        &self,
        mut table: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        let (TableFactor::Table { alias, .. } | TableFactor::Derived { alias, .. }) = &mut table
        else {
            return Ok(RelationPlanning::Original(Box::new(table)));
        };
        // Asking for the ordinary plan calls this again. An alias that no text can give says so.
        let name = Ident { quote_style: Some('\0'), ..Ident::new("") };
        if alias.take_if(|alias| alias.name == name).is_some() {
            return Ok(RelationPlanning::Original(Box::new(table)));
        }
        let written =
            alias.replace(TableAlias { explicit: false, name, columns: Vec::new(), at: None });
        let forget_both = |operator| forget(forget_using(operator));
        let plan = context.plan(table)?.transform_up_with_subqueries(forget_both).data()?;
        let plan = show_usual_names(plan)?;
        let plan = if written.is_none() { fence_off(plan)? } else { plan };
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, written))))
    }
}

fn forget(mut operator: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    use LogicalPlan as P;
    if let P::Projection(Projection { schema, .. })
    | P::Aggregate(Aggregate { schema, .. })
    | P::Window(Window { schema, .. })
    | P::Join(Join { schema, .. })
    | P::Union(Union { schema, .. })
    | P::SubqueryAlias(SubqueryAlias { schema, .. })
    | P::Distinct(Distinct::On(DistinctOn { schema, .. })) = &mut operator
        && !schema.functional_dependencies().is_empty()
    {
        let none = FunctionalDependencies::empty();
        *schema = Arc::new((**schema).clone().with_functional_dependencies(none)?);
    }
    Ok(Transformed::yes(operator))
}
