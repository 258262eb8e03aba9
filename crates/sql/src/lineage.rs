//! Follows a column of a plan back to the table from which it comes unchanged.

use datafusion::common::Column;
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan};

use crate::cells::Scan;

/// The column that `value` is, whatever type or name it has been given.
pub(crate) fn bare_column(value: &Expr) -> Option<&Column> {
    match value {
        Expr::Column(column) => Some(column),
        Expr::Cast(cast) => bare_column(&cast.expr),
        Expr::Alias(alias) => bare_column(&alias.expr),
        _ => None,
    }
}

/// Whether a column of `plan` is half of a catalog's own position, and so is in degrees.
pub(crate) fn is_stored_position(plan: &LogicalPlan, column: &Column) -> bool {
    comes_from(plan, column, &|table, name| {
        Scan::of(table).filter(|scan| scan.matching.is_none()).is_some_and(|scan| {
            let layout = &scan.layouts[0];
            layout.schema.index_of(name).is_ok_and(|at| at == layout.ra || at == layout.dec)
        })
    })
}

fn comes_from(
    plan: &LogicalPlan,
    column: &Column,
    is_wanted: &dyn Fn(&TableScan, &str) -> bool,
) -> bool {
    let Some(place) = plan.schema().maybe_index_of_column(column) else { return false };
    let at_same_place = |input: &LogicalPlan| {
        comes_from(input, &Column::from(input.schema().qualified_field(place)), is_wanted)
    };
    match plan {
        LogicalPlan::TableScan(table) => is_wanted(table, &column.name),
        LogicalPlan::Projection(of) => {
            bare_column(&of.expr[place]).is_some_and(|own| comes_from(&of.input, own, is_wanted))
        }
        LogicalPlan::SubqueryAlias(alias) => at_same_place(&alias.input),
        LogicalPlan::Union(union) => union.inputs.iter().all(|input| at_same_place(input)),
        _ => plan.inputs().into_iter().any(|input| comes_from(input, column, is_wanted)),
    }
}
