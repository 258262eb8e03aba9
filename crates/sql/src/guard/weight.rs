//! How large a plan's expressions could grow, once the optimiser has written them out in full.
//!
//! It puts a column's definition wherever the column is used, so `SELECT x + x AS x` doubles an
//! expression with each subquery, though the text grows by one line.

use std::collections::HashMap;

use arrow::datatypes::Schema;
use datafusion::common::Result;
use datafusion::common::tree_node::{
    TreeNode, TreeNodeRecursion, TreeNodeRecursion::Continue, TreeNodeVisitor,
};
use datafusion::logical_expr::{Expr, LogicalPlan};
use skyweave_batch::heading_bytes;
use skyweave_error::invalid;
use skyweave_query::carry;

/// For all that one operator computes.
const MOST_TERMS: usize = 4000;

/// Window functions and their keys. Planning takes time in the cube of their number.
const MOST_WINDOW_PARTS: usize = 128;

/// Each operator has its own list of columns, and planning copies all of them several times.
const MOST_HEADING_BYTES: usize = 64 << 20;

/// What a column takes in such a list, besides its name and its description.
const BYTES_PER_COLUMN: usize = 256;

/// The optimiser writes an `IN` of so few values as comparisons.
const SHORT_LIST: usize = 3;

/// Refuses a plan that could grow too large.
pub(crate) fn check_weight(plan: &LogicalPlan) -> Result<()> {
    check_headings(plan)?;
    check_windows(plan)?;
    plan.visit_with_subqueries(&mut Weights::default()).map(drop)
}

/// About how much memory these columns take in one step of a plan.
pub(super) fn planning_bytes(columns: &Schema) -> usize {
    heading_bytes(columns) + BYTES_PER_COLUMN * columns.fields().len()
}

fn check_headings(plan: &LogicalPlan) -> Result<()> {
    let mut bytes = 0;
    let add = |operator: &LogicalPlan| {
        bytes += planning_bytes(operator.schema().as_arrow());
        if bytes > MOST_HEADING_BYTES {
            return Err(carry(invalid!(
                "the statement passes too many columns through too many steps; choose the columns that you need from each table before you join it"
            )));
        }
        Ok(Continue)
    };
    plan.apply_with_subqueries(add).map(drop)
}

fn check_windows(plan: &LogicalPlan) -> Result<()> {
    let mut parts = 0;
    let mut count = |part: &Expr| {
        if let Expr::WindowFunction(window) = part {
            parts += 1 + window.params.partition_by.len() + window.params.order_by.len();
        }
        Ok(Continue)
    };
    plan.apply_with_subqueries(|operator| operator.apply_expressions(|of| of.apply(&mut count)))?;
    if parts > MOST_WINDOW_PARTS {
        return Err(carry(invalid!(
            "the statement's window functions and their keys come to over {MOST_WINDOW_PARTS}; use fewer"
        )));
    }
    Ok(())
}

/// The terms in each computed column so far. Of two with one name, the larger counts.
#[derive(Default)]
struct Weights(HashMap<String, usize>);

impl Weights {
    fn terms(&self, expression: &Expr) -> usize {
        let mut inside = 0_usize;
        let _ = expression.apply_children(|child| {
            let is_listed = matches!(expression, Expr::InList(_) | Expr::ScalarFunction(_));
            if !(is_listed && matches!(child, Expr::Literal(..))) {
                inside = inside.saturating_add(self.terms(child));
            }
            Ok(Continue)
        });
        let copies = match expression {
            Expr::Column(column) => return self.0.get(&column.name).copied().unwrap_or(1),
            Expr::Alias(_) => return inside,
            Expr::Between(_) => 2,
            Expr::InList(list) if list.list.len() <= SHORT_LIST => list.list.len(),
            Expr::ScalarFunction(call) if call.name() == "coalesce" => 2,
            _ => 1,
        };
        inside.saturating_mul(copies).saturating_add(1)
    }
}

impl TreeNodeVisitor<'_> for Weights {
    type Node = LogicalPlan;

    fn f_up(&mut self, plan: &LogicalPlan) -> Result<TreeNodeRecursion> {
        use LogicalPlan as P;
        if matches!(plan, P::Values(_) | P::TableScan(_)) {
            return Ok(Continue);
        }
        let terms: Vec<_> = plan.expressions().iter().map(|of| self.terms(of)).collect();
        if terms.iter().fold(0_usize, |sum, &terms| sum.saturating_add(terms)) > MOST_TERMS {
            return Err(carry(invalid!(
                "the statement's expressions come to over {MOST_TERMS} terms when written out; simplify them"
            )));
        }
        // A union takes its names from its first input, and any other operator from its expressions.
        let of_input = |column: usize| {
            let fields =
                plan.inputs().into_iter().filter_map(|input| input.schema().fields().get(column));
            fields.filter_map(|field| self.0.get(field.name()).copied()).max().unwrap_or(1)
        };
        let made: Vec<_> = match plan {
            P::Projection(_) | P::Aggregate(_) => terms,
            P::Union(_) | P::SubqueryAlias(_) => {
                (0..plan.schema().fields().len()).map(of_input).collect()
            }
            _ => Vec::new(),
        };
        for (field, terms) in plan.schema().fields().iter().zip(made) {
            let most = self.0.entry(field.name().clone()).or_default();
            *most = terms.max(*most);
        }
        Ok(Continue)
    }
}
