//! A column that its file declares to be in another frame must not be placed on the sky.

use std::cell::LazyCell;

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion::Continue};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use skyweave_batch::check_frame;
use skyweave_query::{SkyFunction, carry};

/// Refuses a plan that gives such a column to a sky function as RA or declination.
pub(crate) fn check_frames(plan: &LogicalPlan) -> Result<()> {
    let check = |operator: &LogicalPlan| {
        let schema = LazyCell::new(|| merge_schema(&operator.inputs()));
        let check = |part: &Expr| {
            let mut fields = positions_in(part).iter().filter_map(|it| it.to_field(&*schema).ok());
            fields.try_for_each(|(_, field)| check_frame(&field)).map_err(carry).map(|()| Continue)
        };
        operator.apply_expressions(|whole| whole.apply(check))
    };
    plan.apply_with_subqueries(check).map(drop)
}

/// The arguments that are positions, if `part` is a call of a sky function.
fn positions_in(part: &Expr) -> &[Expr] {
    use SkyFunction as F;
    let Expr::ScalarFunction(call) = part else { return &[] };
    let places = match SkyFunction::of(&call.func) {
        Some(F::SeparationArcsec | F::Distance | F::InCone) => 0..4,
        Some(F::InBox | F::InPolygon | F::InMoc) => 0..2,
        Some(F::Healpix) => 1..3,
        None => 0..0,
    };
    call.args.get(places).unwrap_or_default()
}
