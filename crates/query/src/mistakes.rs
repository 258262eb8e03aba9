//! Finding the parts of a condition that fail whatever the row, before a visit is stored for it.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_expr::utils::collect_columns;

use crate::guarding::joined_by;

type Term = Arc<dyn PhysicalExpr>;

/// Fails if `test` has a constant that cannot be computed, or a remainder by one that is zero.
pub(crate) fn check_for_mistakes(test: &Term, columns: &SchemaRef) -> Result<()> {
    test.evaluate(&RecordBatch::new_empty(columns.clone()))?;
    // On no rows, a list casts none of its items and nothing is divided.
    let check = |part: &Term| {
        if constant(part).transpose()?.is_some() || is_decided(part) {
            return Ok(TreeNodeRecursion::Jump);
        }
        if let Some(rest) = part.downcast_ref::<BinaryExpr>()
            && *rest.op() == Operator::Modulo
        {
            let of_itself = part.clone().with_new_children(vec![rest.right().clone(); 2])?;
            constant(&of_itself).transpose()?;
        }
        Ok(TreeNodeRecursion::Continue)
    };
    test.apply(check).map(drop)
}

/// The value of `part`, if it uses no column.
fn constant(part: &Term) -> Option<Result<ScalarValue>> {
    collect_columns(part).is_empty().then(|| {
        let one = RecordBatchOptions::new().with_row_count(Some(1));
        let row = RecordBatch::try_new_with_options(Arc::new(Schema::empty()), Vec::new(), &one)?;
        ScalarValue::try_from_array(&part.evaluate(&row)?.into_array(1)?, 0)
    })
}

/// Whether a constant term spares all rows the others, as in `0 = 0 OR id % 0 = 1`.
fn is_decided(part: &Term) -> bool {
    let operator = part.downcast_ref::<BinaryExpr>().map(|it| *it.op());
    let Some(operator @ (Operator::And | Operator::Or)) = operator else { return false };
    let deciding = ScalarValue::from(operator == Operator::Or);
    joined_by(operator, part).into_iter().filter_map(constant).flatten().any(|it| it == deciding)
}
