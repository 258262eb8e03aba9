//! A column that is in another frame than ICRS, or not in degrees, must not be placed on the sky.

use std::cell::LazyCell;

use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion::Continue};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use skyweave_batch::{check_degrees, check_frame, check_implied_frame, implied_frame};
use skyweave_query::{SkyFunction, carry};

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
            check_labels(positions_in(part), &schema).map_err(carry).map(|()| Continue)
        };
        operator.apply_expressions(|whole| whole.apply(check))
    };
    plan.apply_with_subqueries(check).map(drop)
}

/// Judges the columns among `positions` by their units, names and UCDs. Galactic columns may be
/// compared with constants or with each other, for the geometry is the same in every frame.
fn check_labels(positions: &[Expr], schema: &DFSchema) -> skyweave_error::Result<()> {
    let computed = Field::new("", DataType::Float64, true);
    let field = |of: &Expr| column_in(of, schema).unwrap_or(&computed);
    let pairs = positions.as_chunks().0.iter().map(|[ra, dec]| [field(ra), field(dec)]);
    let pairs: Vec<_> = pairs.filter(|[ra, dec]| *ra != &computed || *dec != &computed).collect();
    for &pair in &pairs {
        check_degrees(pair).map_err(|error| {
            error.within(
                "in a statement, use degrees(x) for radians, 15 * x for hours or 1 * x for degrees",
            )
        })?;
    }
    match pairs[..] {
        [[one, _], [other, _]] if implied_frame(one) != implied_frame(other) => {
            check_implied_frame(one).and(check_implied_frame(other))
        }
        _ => Ok(()),
    }
}

/// The column that `value` is, whatever type it has been given.
fn column_in<'a>(value: &Expr, schema: &'a DFSchema) -> Option<&'a Field> {
    match value {
        Expr::Column(column) => Some(schema.field(schema.maybe_index_of_column(column)?)),
        Expr::Cast(cast) => column_in(&cast.expr, schema),
        _ => None,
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
