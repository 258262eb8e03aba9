//! Follows a column of a plan back to the table from which it comes.

use std::collections::HashSet;

use arrow::datatypes::Field;
use datafusion::common::Column;
use datafusion::logical_expr::{Aggregate, Distinct, Expr, LogicalPlan, TableScan};
use skyweave_query::keeps_unit;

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
    let Some(scan) = Scan::of(table).filter(|scan| scan.matching.is_none()) else {
        return Vec::new();
    };
    let layout = &scan.layouts[0];
    let fields =
        [layout.ra, layout.dec].into_iter().filter_map(|at| layout.schema.fields().get(at));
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

/// The labels of the column whose unit `value` has, if `operator` gets it from that column by way of
/// functions such as `avg`. Of several columns, this follows the first.
pub(crate) fn labels_behind(value: &Expr, operator: &LogicalPlan) -> Option<Field> {
    let is_variable = |value: &&Expr| value.as_literal().is_none();
    let argument = match value {
        Expr::Cast(cast) => return labels_behind(&cast.expr, operator),
        Expr::Alias(alias) => return labels_behind(&alias.expr, operator),
        Expr::ScalarSubquery(inner) => {
            let column = Column::from(inner.subquery.schema().qualified_field(0));
            return labels_behind_place(&inner.subquery, 0)
                .or_else(|| labelled(&inner.subquery, &column));
        }
        Expr::Column(column) => {
            return operator.inputs().into_iter().find_map(|input| {
                labels_behind_place(input, input.schema().maybe_index_of_column(column)?)
            });
        }
        Expr::ScalarFunction(call) if keeps_unit(call.name()) => call.args.iter().find(is_variable),
        Expr::AggregateFunction(call) if keeps_unit(call.func.name()) => call.params.args.first(),
        Expr::WindowFunction(call) if keeps_unit(call.fun.name()) => call.params.args.first(),
        Expr::Case(case) => {
            let thens = case.when_then_expr.iter().map(|(_, then)| then);
            thens.chain(&case.else_expr).map(Box::as_ref).find(is_variable)
        }
        _ => None,
    }?;
    labels_behind(argument, operator).or_else(|| own_labels(argument, operator))
}

/// The labels of `value`, if it is a column that `operator` is given.
pub(crate) fn own_labels(value: &Expr, operator: &LogicalPlan) -> Option<Field> {
    let column = bare_column(value)?;
    operator.inputs().into_iter().find_map(|input| labelled(input, column))
}

fn labels_behind_place(plan: &LogicalPlan, place: usize) -> Option<Field> {
    let computed = match plan {
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            return plan.inputs().into_iter().find_map(|input| labels_behind_place(input, place));
        }
        LogicalPlan::Projection(rows) => rows.expr.get(place),
        LogicalPlan::Aggregate(rows) => columns_of(rows).nth(place).map(|(_, value)| value),
        LogicalPlan::Distinct(Distinct::On(rows)) => rows.select_expr.get(place),
        LogicalPlan::Window(rows) => (place.checked_sub(rows.input.schema().fields().len()))
            .and_then(|number| rows.window_expr.get(number)),
        _ => None,
    };
    let passed_on = Expr::Column(Column::from(plan.schema().qualified_field(place)));
    labels_behind(computed.unwrap_or(&passed_on), plan)
}

/// What gives each column of `groups`, with its place among their expressions. A key that is written
/// twice is one column.
pub(crate) fn columns_of(groups: &Aggregate) -> impl Iterator<Item = (usize, &Expr)> {
    let (mut seen, keys) = (HashSet::new(), groups.group_expr.len());
    let values = groups.group_expr.iter().chain(&groups.aggr_expr).enumerate();
    values.filter(move |&(place, value)| place >= keys || seen.insert(value))
}
