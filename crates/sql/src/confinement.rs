//! Finds the regions to which a statement confines an uploaded table, so that no more of it is sent.
//!
//! This looks at the plan as it was written. There a filter that stands on a table, or on an inner
//! join of it, plainly makes the rows that fail it count for nothing. Any other use of the table
//! needs all of it.

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result as SqlResult};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, JoinType, LogicalPlan};
use skyweave_sky::Region;

use crate::cells::exact_region;
use crate::upload::UploadTable;

/// A region for each place at which `plan` reads `upload`, unless one of them has none.
pub(crate) fn regions_of(
    plan: &LogicalPlan,
    upload: &str,
    position: [&str; 2],
) -> Option<Vec<Region>> {
    let (mut readings, mut regions) = (0, Vec::new());
    let visit = |node: &LogicalPlan| {
        readings += usize::from(is_scan_of(node, upload));
        if let LogicalPlan::Filter(filter) = node {
            for table in joined_tables(&filter.input).into_iter().filter(|it| is_table(it, upload))
            {
                regions.extend(region_in(&filter.predicate, table.schema(), position));
            }
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(visit).ok()?;
    (readings > 0 && regions.len() == readings).then_some(regions)
}

/// The inputs of `plan` if it is made of inner joins, and otherwise itself.
fn joined_tables(plan: &LogicalPlan) -> Vec<&LogicalPlan> {
    match plan {
        LogicalPlan::Join(join) if join.join_type == JoinType::Inner => {
            [joined_tables(&join.left), joined_tables(&join.right)].concat()
        }
        other => vec![other],
    }
}

/// Whether `plan` is just the `upload`, under any name.
fn is_table(plan: &LogicalPlan, upload: &str) -> bool {
    match plan {
        LogicalPlan::SubqueryAlias(alias) => is_table(&alias.input, upload),
        other => is_scan_of(other, upload),
    }
}

fn is_scan_of(plan: &LogicalPlan, upload: &str) -> bool {
    let LogicalPlan::TableScan(scan) = plan else { return false };
    source_as_provider(&scan.source).is_ok_and(|table| {
        table.downcast_ref::<UploadTable>().is_some_and(|table| table.0.name == upload)
    })
}

/// A region that holds the `position` of each row of this `table` that meets `condition`.
fn region_in(condition: &Expr, table: &DFSchema, position: [&str; 2]) -> Option<Region> {
    let is_own = |argument: &Expr, name: &str| {
        argument.try_as_col().is_some_and(|column| {
            column.name == name && column.relation.is_some() && table.has_column(column)
        })
    };
    let is_position = |arguments: &[Expr]| matches!(arguments, [ra, dec] if is_own(ra, position[0]) && is_own(dec, position[1]));
    let region = |term: &Expr| exact_region(&with_casts_done(term).ok()?, &is_position);
    split_conjunction(condition).into_iter().find_map(region)
}

/// A whole number that stands for an angle is still a cast of a constant.
fn with_casts_done(term: &Expr) -> SqlResult<Expr> {
    let cast = |part: Expr| {
        if let Expr::Cast(cast) = &part
            && let Some(value) = cast.expr.as_literal()
        {
            return Ok(Transformed::yes(Expr::Literal(
                value.cast_to(cast.field.data_type())?,
                None,
            )));
        }
        Ok(Transformed::no(part))
    };
    Ok(term.clone().transform_up(cast)?.data)
}
