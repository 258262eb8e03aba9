//! A `GROUP BY ALL` must have a key that uses the row, if it has any keys.
//!
//! DataFusion would group by a constant, and then a count of no rows would have no row. Only the
//! syntax shows the `ALL`, and only the plan shows whether a subquery uses the row.

use std::convert::Infallible;
use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::{Expr as Term, LogicalPlan};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, GroupByExpr, Select, SelectItem, Statement, Value, Visitor, VisitorMut,
};
use skyweave_error::invalid;
use skyweave_query::carry;
use skyweave_query::walk::{Visit, VisitMut};

use crate::exact::OwnParts;

const MARK: &str = "(the rows of a GROUP BY ALL)";

/// If the statement may group all by constants, a copy whose plan must pass [`check_keys_use_the_row`].
/// It has a mark in the `WHERE` of each such `SELECT`, and so is not one to run.
pub(crate) fn with_doubtful_groups_marked(statement: &Statement) -> Option<Statement> {
    statement.visit(&mut Selects).is_break().then(|| {
        let mut marked = statement.clone();
        let Continue(()) = VisitMut::visit(&mut marked, &mut Marking);
        marked
    })
}

/// Refuses a plan in which marked rows are grouped by constants alone.
pub(crate) fn check_keys_use_the_row(plan: &LogicalPlan) -> Result<()> {
    let check = |operator: &LogicalPlan| {
        if let LogicalPlan::Aggregate(groups) = operator
            && is_marked(&groups.input)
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

fn is_marked(rows: &LogicalPlan) -> bool {
    let is_mark = |part: &Term| Ok(part.as_literal().and_then(|it| it.try_as_str()?) == Some(MARK));
    matches!(rows, LogicalPlan::Filter(filter) if filter.predicate.exists(is_mark).unwrap_or(true))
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

/// Breaks off at a `SELECT` that [is doubtful](is_doubtful).
struct Selects;

impl Visitor for Selects {
    type Break = ();

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        if is_doubtful(select) { Break(()) } else { Continue(()) }
    }
}

struct Marking;

impl VisitorMut for Marking {
    type Break = Infallible;

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        if is_doubtful(select) {
            let mark = Expr::IsNull(Box::new(Expr::value(Value::SingleQuotedString(MARK.into()))));
            select.selection = Some(match select.selection.take() {
                Some(own) => Expr::BinaryOp {
                    left: Box::new(Expr::Nested(Box::new(own))),
                    op: BinaryOperator::And,
                    right: Box::new(mark),
                },
                None => mark,
            });
        }
        Continue(())
    }
}

/// Whether it has a `GROUP BY ALL` whose keys are all such as `1 + 1`, or subqueries.
fn is_doubtful(select: &Select) -> bool {
    if !matches!(select.group_by, GroupByExpr::All(_)) {
        return false;
    }
    let mut keys = select.projection.iter().filter_map(|item| {
        let is_star = matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
        let parts = OwnParts::of(item);
        (!parts.takes_many_rows()).then_some(is_star || parts.has_column)
    });
    keys.next() == Some(false) && keys.all(|has_column| !has_column)
}
