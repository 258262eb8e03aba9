//! How large a plan's expressions could grow, once the optimiser has written them out in full.
//!
//! It puts a column's definition wherever the column is used, so `SELECT x + x AS x` doubles an
//! expression with each subquery, though the text grows by one line. A copy of an
//! expression has a copy of each subquery and each list of constants in it.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::common::Result;
use datafusion::common::tree_node::{
    TreeNode, TreeNodeRecursion, TreeNodeRecursion::Continue, TreeNodeVisitor,
};
use datafusion::logical_expr::{Expr, LogicalPlan, Subquery};
use skyweave_batch::heading_bytes;
use skyweave_error::invalid;
use skyweave_query::carry;

/// For all that one operator computes.
pub(super) const MOST_TERMS: usize = 4000;

/// For the same, with its constants, and with every copy of each subquery.
const MOST_WRITTEN_BYTES: usize = 64 << 20;

/// What an operator takes, besides its columns and its expressions.
pub(super) const BYTES_PER_OPERATOR: usize = 8 << 10;

/// Window functions and their keys. Planning takes time in the cube of their number.
const MOST_WINDOW_PARTS: usize = 128;

/// Each operator has its own list of columns, and planning copies all of them several times.
const MOST_HEADING_BYTES: usize = 64 << 20;

/// What a column takes in such a list, besides its name and its description.
pub(super) const BYTES_PER_COLUMN: usize = 256;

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

/// About how much memory one term takes, without those inside it.
pub(super) fn own_bytes(term: &Expr) -> usize {
    size_of::<Expr>() + term.as_literal().map_or(0, |constant| constant.size())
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

/// The size of an expression when it is written out.
#[derive(Clone, Copy, Default)]
struct Weight {
    /// Neither the constants in lists count here, nor what is inside a subquery.
    terms: usize,
    bytes: usize,
}

impl Weight {
    const COLUMN: Self = Self { terms: 1, bytes: size_of::<Expr>() };

    fn plus(self, other: Self) -> Self {
        let (terms, bytes) =
            (self.terms.saturating_add(other.terms), self.bytes.saturating_add(other.bytes));
        Self { terms, bytes }
    }

    fn times(self, copies: usize) -> Self {
        Self { terms: self.terms.saturating_mul(copies), bytes: self.bytes.saturating_mul(copies) }
    }

    fn max(self, other: Self) -> Self {
        Self { terms: self.terms.max(other.terms), bytes: self.bytes.max(other.bytes) }
    }
}

/// The operators that are being visited, the outermost first.
#[derive(Default)]
struct Weights(Vec<Operator>);

/// What has been found below one operator.
#[derive(Default)]
struct Operator {
    /// The columns of its inputs. Of two with one name, the larger counts.
    by_name: HashMap<String, Weight>,
    /// The same by their places, as a union takes them.
    by_place: Vec<Weight>,
    /// The bytes of each of its subqueries.
    subqueries: HashMap<*const LogicalPlan, usize>,
    /// The bytes of all the operators that it reads from.
    input_bytes: usize,
}

impl Operator {
    fn column(&self, name: &str) -> Weight {
        self.by_name.get(name).copied().unwrap_or(Weight::COLUMN)
    }

    fn add_input(&mut self, columns: &Schema, weights: Vec<Weight>, bytes: usize) {
        self.input_bytes += bytes;
        self.by_place.resize(weights.len().max(self.by_place.len()), Weight::COLUMN);
        for ((field, weight), most) in columns.fields().iter().zip(weights).zip(&mut self.by_place)
        {
            *most = weight.max(*most);
            let most = self.by_name.entry(field.name().clone()).or_default();
            *most = weight.max(*most);
        }
    }

    fn of(&self, expression: &Expr) -> Weight {
        let mut inside = Weight::default();
        let _ = expression.apply_children(|child| {
            let is_listed = matches!(expression, Expr::InList(_) | Expr::ScalarFunction(_))
                && matches!(child, Expr::Literal(..));
            let Weight { terms, bytes } = self.of(child);
            inside = inside.plus(Weight { terms: if is_listed { 0 } else { terms }, bytes });
            Ok(Continue)
        });
        let copies = match expression {
            Expr::Column(column) => return self.column(&column.name),
            Expr::Alias(_) => return inside,
            Expr::Between(_) => 2,
            Expr::InList(list) if list.list.len() <= SHORT_LIST => list.list.len(),
            Expr::ScalarFunction(call) if call.name() == "coalesce" => 2,
            _ => 1,
        };
        let subquery = subquery_of(expression).map(|of| Arc::as_ptr(&of.subquery));
        let hidden = subquery.and_then(|plan| self.subqueries.get(&plan)).copied().unwrap_or(0);
        inside.times(copies).plus(Weight { terms: 1, bytes: own_bytes(expression) + hidden })
    }
}

fn subquery_of(expression: &Expr) -> Option<&Subquery> {
    match expression {
        Expr::ScalarSubquery(subquery) => Some(subquery),
        Expr::Exists(test) => Some(&test.subquery),
        Expr::InSubquery(test) => Some(&test.subquery),
        Expr::SetComparison(test) => Some(&test.subquery),
        _ => None,
    }
}

impl TreeNodeVisitor<'_> for Weights {
    type Node = LogicalPlan;

    fn f_down(&mut self, _: &LogicalPlan) -> Result<TreeNodeRecursion> {
        self.0.push(Operator::default());
        Ok(Continue)
    }

    fn f_up(&mut self, plan: &LogicalPlan) -> Result<TreeNodeRecursion> {
        use LogicalPlan as P;
        let below = self.0.pop().unwrap_or_default();
        let weights: Vec<_> = plan.expressions().iter().map(|of| below.of(of)).collect();
        let all = weights.iter().fold(Weight::default(), |sum, &weight| sum.plus(weight));
        if all.terms > MOST_TERMS && !matches!(plan, P::Values(_) | P::TableScan(_)) {
            return Err(carry(invalid!(
                "the statement's expressions come to over {MOST_TERMS} terms when written out; simplify them"
            )));
        }
        if all.bytes > MOST_WRITTEN_BYTES {
            return Err(carry(invalid!(
                "the statement repeats a subquery or a long list too often when written out; simplify it, or save a part of it first"
            )));
        }
        let Some(above) = self.0.last_mut() else { return Ok(Continue) };
        let columns = plan.schema().as_arrow();
        let made = match plan {
            P::Subquery(Subquery { subquery, .. }) => {
                above.subqueries.insert(Arc::as_ptr(subquery), below.input_bytes);
                return Ok(Continue);
            }
            P::Projection(_) => weights,
            // The keys of a group may be copied into a filter, but what its aggregates read never is.
            P::Aggregate(aggregate) => {
                let (keys, results) = weights.split_at(aggregate.group_expr.len());
                let results = results.iter().map(|of| Weight { terms: of.terms, ..Weight::COLUMN });
                keys.iter().copied().chain(results).collect()
            }
            P::Union(_) | P::SubqueryAlias(_) => below.by_place,
            _ => columns.fields().iter().map(|field| below.column(field.name())).collect(),
        };
        let bytes = below.input_bytes + BYTES_PER_OPERATOR + planning_bytes(columns) + all.bytes;
        above.add_input(columns, made, bytes);
        Ok(Continue)
    }
}
