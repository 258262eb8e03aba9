//! A column that is in another frame than ICRS, or not in degrees, must not be placed on the sky.

use std::cell::LazyCell;

use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion::Continue};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use skyweave_batch::{
    RemarkedUnits, check_degrees, check_frame, check_implied_frame, check_range_is_not_in_doubt,
    check_remarked_frame, implied_frame,
};
use skyweave_query::{SkyFunction, carry};

use crate::lineage::{labels_behind, own_labels};

/// Refuses a plan that gives such a column to a sky function as RA or declination.
pub(crate) fn check_frames(plan: &LogicalPlan) -> Result<()> {
    let check = |operator: &LogicalPlan| {
        let schema = LazyCell::new(|| merge_schema(&operator.inputs()));
        let check = |part: &Expr| {
            if positions_in(part).is_empty() {
                return Ok(Continue);
            }
            let mut fields = positions_in(part).iter().filter_map(|it| it.to_field(&*schema).ok());
            fields.try_for_each(|(_, field)| check_frame(&field)).map_err(carry)?;
            let own = Vec::from_iter(positions_in(part).iter().map(|it| own_labels(it, operator)));
            let behind = positions_in(part).iter().zip(&own);
            let behind =
                behind.map(|(it, own)| labels_behind(it, operator).or_else(|| own.clone()));
            let behind = Vec::from_iter(behind);
            behind.iter().flatten().try_for_each(check_frame).map_err(carry)?;
            check_labels(&own, true)
                .and(check_labels(&behind, false))
                .map_err(carry)
                .map(|()| Continue)
        };
        operator.apply_expressions(|whole| whole.apply(check))
    };
    plan.apply_with_subqueries(check).map(drop)
}

/// Judges the halves of positions by their units, names and UCDs. Galactic columns may be
/// compared with constants or with each other, for the geometry is the same in every frame.
/// Frames are compared only if the labels `are_own`, for that of a computed column is not known.
fn check_labels(fields: &[Option<Field>], are_own: bool) -> skyweave_error::Result<()> {
    let computed = Field::new("", DataType::Float64, true);
    let pairs = fields.as_chunks::<2>().0.iter().filter(|pair| pair.iter().any(Option::is_some));
    let pairs: Vec<_> =
        pairs.map(|pair| pair.each_ref().map(|half| half.as_ref().unwrap_or(&computed))).collect();
    for &pair in &pairs {
        pair.into_iter().try_for_each(check_remarked_frame).map_err(|error| {
            error.within("in a statement, use 1 * x for each half of a position that is ICRS")
        })?;
        let remarked = RemarkedUnits::of(pair).check(pair[0].name());
        check_degrees(pair).and(remarked).and(check_range_is_not_in_doubt(pair[0])).map_err(
            |error| {
                error.within(
                "in a statement, use degrees(x) for radians, 15 * x for hours or 1 * x for degrees",
            )
            },
        )?;
    }
    match pairs[..] {
        [[one, _], [other, _]] if are_own && implied_frame(one) != implied_frame(other) => {
            check_implied_frame(one).and(check_implied_frame(other))
        }
        _ => Ok(()),
    }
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
