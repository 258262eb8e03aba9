//! Giving every column that a query reads a table to belong to.
//!
//! A column that belongs to none cannot be told from one that the query makes under the same name.
//! Of two projections in a row that are both `n + 1 AS n`, DataFusion would then drop one. And in
//! `SELECT b AS a, a AS c ... ORDER BY a`, it would sort by `c`.

use std::sync::Arc;

use datafusion::common::{Result, TableReference};
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, SubqueryAlias};

/// The name of a table that has none. It is taken out of the names of an answer's columns again.
const UNNAMED: &str = "(subquery)";

/// The same rows, as a table with a name.
pub(super) fn fenced(rows: Arc<LogicalPlan>) -> Result<Arc<LogicalPlan>> {
    Ok(Arc::new(LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(
        rows,
        TableReference::bare(UNNAMED),
    )?)))
}

/// A subquery that has no name, [`fenced`] if it must be. A column that has a table keeps it.
pub(crate) fn fence_off(subquery: LogicalPlan) -> Result<LogicalPlan> {
    let own = subquery.schema().clone();
    if own.iter().all(|(table, _)| table.is_some()) {
        return Ok(subquery);
    }
    let rows = fenced(Arc::new(subquery))?;
    let columns = rows.schema().columns().into_iter().zip(own.iter());
    let columns = columns.map(|(column, (table, field))| {
        Expr::Column(column).alias_qualified(
            Some(table.cloned().unwrap_or(TableReference::bare(UNNAMED))),
            field.name(),
        )
    });
    Projection::try_new(columns.collect(), rows).map(LogicalPlan::Projection)
}
