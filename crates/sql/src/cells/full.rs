//! A `FULL JOIN` on distance, as two matches: the `LEFT JOIN`, and the right rows that have no partner.

use std::sync::Arc;

use datafusion::common::{JoinType, Result, ScalarValue};
use datafusion::logical_expr::{Expr, Join, LogicalPlan, Projection, Union, ident, lit};

use super::matching::{Planning, measures_distance, onto_cells};
use crate::Context;

/// Whether `plan` is a join that may come to read each of its inputs twice.
pub(crate) fn reads_inputs_twice(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Join(join)
        if join.join_type == JoinType::Full && join.filter.as_ref().is_some_and(measures_distance))
}

pub(super) fn in_halves(join: &Join, name: &str, context: &Arc<Context>) -> Result<Planning> {
    let plain_name = |place: usize| format!("{name}#{place}");
    let mut halves = Vec::new();
    for (kind, padded) in
        [(JoinType::Left, 0), (JoinType::RightAnti, join.left.schema().fields().len())]
    {
        let Join { left, right, on, filter, join_constraint, null_equality, .. } = join.clone();
        let half =
            Join::try_new(left, right, on, filter, kind, join_constraint, null_equality, false)?;
        let half = match onto_cells(&half, &format!("{name}{kind}"), context)? {
            Planning::OnCells(plan) => plan,
            hindered => return Ok(hindered),
        };
        let nulls = join.schema.fields()[..padded].iter();
        let nulls = nulls.map(|field| ScalarValue::try_from(field.data_type()).map(lit));
        let mut columns = nulls.collect::<Result<Vec<_>>>()?;
        columns.extend(half.schema().columns().into_iter().map(Expr::Column));
        let columns =
            columns.into_iter().enumerate().map(|(at, value)| value.alias(plain_name(at)));
        let half = Projection::try_new(columns.collect(), Arc::new(half))?;
        halves.push(Arc::new(LogicalPlan::Projection(half)));
    }
    let both = Arc::new(LogicalPlan::Union(Union::try_new_with_loose_types(halves)?));
    let columns = join.schema.iter().enumerate().map(|(place, (table, field))| {
        ident(plain_name(place)).alias_qualified(table.cloned(), field.name())
    });
    Ok(Planning::OnCells(LogicalPlan::Projection(Projection::try_new(columns.collect(), both)?)))
}
