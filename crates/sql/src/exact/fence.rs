//! Keeping DataFusion from taking two steps of a plan for one.
//!
//! Of two projections in a row that read alike, it drops one, even if both are `n + 1 AS n`. They can
//! read alike only if their columns belong to no table, so a table's name is put between them.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, SubqueryAlias};

/// The same rows, as a table with a name.
pub(super) fn fenced(rows: Arc<LogicalPlan>) -> Result<Arc<LogicalPlan>> {
    Ok(Arc::new(LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(rows, "subquery")?)))
}

/// A subquery that has no name, [`fenced`] if it must be, with its columns named as they were.
pub(crate) fn fence_off(subquery: LogicalPlan) -> Result<LogicalPlan> {
    let own = subquery.schema().clone();
    if own.iter().all(|(table, _)| table.is_some()) {
        return Ok(subquery);
    }
    let rows = fenced(Arc::new(subquery))?;
    let columns = rows.schema().columns().into_iter().zip(own.iter());
    let columns = columns.map(|(column, (table, field))| {
        Expr::Column(column).alias_qualified(table.cloned(), field.name())
    });
    Projection::try_new(columns.collect(), rows).map(LogicalPlan::Projection)
}
