//! A `GROUP BY ALL` must have a key that uses the row, if it has any keys.
//!
//! DataFusion would group by a constant, and then a count of no rows would have no row. Only the
//! syntax shows the `ALL`, and only the plan shows whether a subquery uses the row.

use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::{Expr as Term, LogicalPlan};
use datafusion::sql::sqlparser::ast::{GroupByExpr, Select, SelectItem, Statement, Visitor};
use skyweave_error::invalid;
use skyweave_query::carry;
use skyweave_query::walk::Visit;

use crate::exact::OwnParts;

/// Whether the statement's plan must pass [`check_keys_use_the_row`].
pub(crate) fn may_group_all_by_constants(statement: &Statement) -> bool {
    statement.visit(&mut Selects).is_break()
}

/// Refuses a plan in which something is grouped by constants alone.
pub(crate) fn check_keys_use_the_row(plan: &LogicalPlan) -> Result<()> {
    let check = |operator: &LogicalPlan| {
        if let LogicalPlan::Aggregate(groups) = operator
            && !groups.group_expr.is_empty()
            && !groups.group_expr.iter().any(|key| uses_row(key, groups.input.schema()))
        {
            return Err(carry(invalid!(
                "there is no GROUP BY ALL beside a constant; list the keys"
            )));
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(check).map(drop)
}

/// A column of a query further out is a constant here.
fn uses_row(key: &Term, row: &DFSchema) -> bool {
    let is_of_row =
        |outer: &Term| matches!(outer, Term::OuterReferenceColumn(_, it) if row.has_column(it));
    let uses = |part: &Term| match part {
        Term::ScalarSubquery(subquery)
        | Term::Exists(Exists { subquery, .. })
        | Term::InSubquery(InSubquery { subquery, .. })
        | Term::SetComparison(SetComparison { subquery, .. }) => {
            Ok(subquery.outer_ref_columns.iter().any(is_of_row))
        }
        _ => Ok(matches!(part, Term::Column(_))),
    };
    key.exists(uses).unwrap_or(false)
}

/// Breaks off at a `GROUP BY ALL` that has keys, but no plain column in them.
struct Selects;

impl Visitor for Selects {
    type Break = ();

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        let is_all = matches!(select.group_by, GroupByExpr::All(_));
        if is_all && has_keys_but_no_column(&select.projection) { Break(()) } else { Continue(()) }
    }
}

/// Whether all that is selected beside the aggregates is such as `1 + 1`, or a subquery.
fn has_keys_but_no_column(selected: &[SelectItem]) -> bool {
    let mut keys = selected.iter().filter_map(|item| {
        let is_star = matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
        let parts = OwnParts::of(item);
        (!parts.takes_many_rows()).then_some(is_star || parts.has_column)
    });
    keys.next() == Some(false) && keys.all(|has_column| !has_column)
}
