//! Follows a column of a plan back to the table from which it comes.

use std::collections::HashSet;

use arrow::datatypes::Field;
use datafusion::common::Column;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, TableScan};
use skyweave_ledger::Layout;
use skyweave_query::unusual_motions;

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
fn is_stored_position(plan: &LogicalPlan, column: &Column) -> bool {
    comes_from(plan, column, &|table, name| stored_position(table).iter().any(|it| it == name))
}

/// The names of the columns of `table` that are a catalog's own position.
pub(crate) fn stored_position(table: &TableScan) -> Vec<String> {
    stored_names(table, |layout| vec![layout.ra, layout.dec])
}

/// The same for its proper motions, if their names would not show that.
pub(crate) fn stored_motions(table: &TableScan) -> Vec<String> {
    stored_names(table, unusual_motions)
}

fn stored_names(table: &TableScan, columns: impl Fn(&Layout) -> Vec<usize>) -> Vec<String> {
    let Some(scan) = Scan::of(table).filter(|scan| scan.matching.is_none()) else {
        return Vec::new();
    };
    let layout = &scan.layouts[0];
    let fields = columns(layout).into_iter().filter_map(|at| layout.schema.fields().get(at));
    fields.map(|field| field.name().clone()).collect()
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

/// The labels of `column`, which is one of those of `plan`.
fn labelled(plan: &LogicalPlan, column: &Column) -> Option<Field> {
    let mut field = Field::clone(plan.schema().field(plan.schema().maybe_index_of_column(column)?));
    // An earlier release may have stored a catalog's degrees under a name such as `RArad`.
    if is_stored_position(plan, column) {
        field.metadata_mut().insert("unit".into(), "deg".into());
    }
    Some(field)
}

/// The labels of `value`, if it is a column that `operator` is given.
pub(crate) fn own_labels(value: &Expr, operator: &LogicalPlan) -> Option<Field> {
    let column = bare_column(value)?;
    operator.inputs().into_iter().find_map(|input| labelled(input, column))
}

/// What gives each column of `groups`, with its place among their expressions. A key that is written
/// twice is one column.
pub(crate) fn columns_of(groups: &Aggregate) -> impl Iterator<Item = (usize, &Expr)> {
    let (mut seen, keys) = (HashSet::new(), groups.group_expr.len());
    let values = groups.group_expr.iter().chain(&groups.aggr_expr).enumerate();
    values.filter(move |&(place, value)| place >= keys || seen.insert(value))
}
