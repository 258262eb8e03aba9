//! Deciding where each join runs: on cells, on the gateway with its smaller side in memory, or nowhere.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::alias::AliasGenerator;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr, Join, LogicalPlan, Projection, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Volatility,
};
use skyweave_error::invalid;
use skyweave_query::carry;
use tokio_util::sync::CancellationToken;

use crate::cells::{Planning, onto_cells};
use crate::null_keys::with_null_keys;
use crate::{Context, estimate};

/// A hash table takes this much for each row, besides the row.
const HASH_BYTES_PER_ROW: f64 = 24.0;

/// Without an equality every pair of rows is tried, and this many take a core about a minute.
const MOST_PAIRS_TRIED: f64 = 1e9;

/// So few rows cost little more than reading the other side, however large that is.
const FEW_ROWS: f64 = 16.0;

pub(crate) fn place_joins(plan: LogicalPlan, context: &Arc<Context>) -> Result<LogicalPlan> {
    let names = AliasGenerator::new();
    let place = |plan| {
        let LogicalPlan::Join(join) = plan else { return Ok(Transformed::no(plan)) };
        Ok(Transformed::yes(match onto_cells(&join, &names.next("match#"), context)? {
            Planning::OnCells(plan) => plan,
            Planning::Hindered(reason) => on_gateway(join, Some(reason), context)?,
            Planning::Ordinary => on_gateway(join, None, context)?,
        }))
    };
    plan.transform_up_with_subqueries(place).data()
}

/// The same join with its smaller side on the left, which DataFusion holds while the right streams past.
fn on_gateway(join: Join, hindrance: Option<&str>, context: &Context) -> Result<LogicalPlan> {
    let mut join = with_null_keys(join)?;
    let size = |input| {
        let rows = estimate::rows(input);
        (rows, estimate::bytes(input) + rows * HASH_BYTES_PER_ROW)
    };
    let (left, right) = (size(&join.left), size(&join.right));
    let swaps = right.1 < left.1;
    let ((held_rows, held_bytes), (passing_rows, _)) =
        if swaps { (right, left) } else { (left, right) };

    let mib = |bytes: f64| bytes / f64::from(1 << 20);
    let most_bytes = context.memory.most_bytes as f64;
    // A join that has keys can be divided by them, and done a part at a time.
    let problem = if join.on.is_empty() && held_bytes > most_bytes {
        Some(format!(
            "hold about {:.0} MiB, where a statement may have {:.0} MiB",
            mib(held_bytes),
            mib(most_bytes)
        ))
    } else {
        let is_endless = join.on.is_empty()
            && held_rows > FEW_ROWS
            && held_rows * passing_rows > MOST_PAIRS_TRIED;
        is_endless.then(|| "try every pair of them".to_owned())
    };
    if let Some(problem) = problem {
        let remedy = match hindrance {
            Some(reason) => format!("it cannot be planned onto cells because {reason}"),
            None => {
                "narrow one side with a region or a filter, or join them on distance".to_owned()
            }
        };
        return Err(carry(invalid!(
            "a join of about {:.0} rows with {:.0} would have to {problem}; {remedy}",
            left.0,
            right.0
        )));
    }

    let signature = Signature::any(1, Volatility::Immutable);
    let guard = ScalarUDF::new_from_impl(UnlessStopped(Stop(context.stop.clone()), signature));
    join.filter = join.filter.map(|filter| guard.call(vec![filter]));
    if !swaps {
        return Ok(LogicalPlan::Join(join));
    }
    let columns = join.schema.columns().into_iter().map(Expr::Column).collect();
    let on = join.on.into_iter().map(|(left, right)| (right, left)).collect();
    let (kind, constraint) = (join.join_type.swap(), join.join_constraint);
    let swapped = Join::try_new(
        join.right,
        join.left,
        on,
        join.filter,
        kind,
        constraint,
        join.null_equality,
        false,
    )?;
    Projection::try_new(columns, Arc::new(LogicalPlan::Join(swapped))).map(LogicalPlan::Projection)
}

/// A join whose condition no pair meets never yields, so the condition itself has to notice a stop.
#[derive(Debug, PartialEq, Eq, Hash)]
struct UnlessStopped(Stop, Signature);

/// A statement has only one, so all that meet are equal.
#[derive(Debug)]
struct Stop(CancellationToken);

impl PartialEq for Stop {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Stop {}

impl Hash for Stop {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl ScalarUDFImpl for UnlessStopped {
    fn name(&self) -> &str {
        "unless_stopped"
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        Ok(given[0].clone())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if self.0.0.is_cancelled() {
            return exec_err!("it was stopped");
        }
        Ok(call.args.swap_remove(0))
    }
}
