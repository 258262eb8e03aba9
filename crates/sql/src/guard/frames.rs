//! A column that is in another frame than ICRS, or not in degrees, must not be placed on the sky.

use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion::Continue};
use datafusion::logical_expr::{Expr, LogicalPlan, Operator};
use skyweave_batch::{
    Marks, RemarkedUnits, check_degrees, check_frame, check_implied_frame,
    check_range_is_not_in_doubt, check_remarked_frame, implied_frame, in_unit,
};
use skyweave_error::invalid;
use skyweave_query::{SkyFunction, carry, is_unitless, keeps_unit, operator_of};

use crate::lineage::own_labels;

const VOUCH: &str = "in a statement, use 1 * x for each half of a position that is ICRS";

/// Refuses a plan that gives such a column, as it is, to a sky function as RA or declination. Galactic
/// columns may be compared with constants or with each other, for the geometry is the same in every frame.
pub(crate) fn check_frames(plan: &LogicalPlan) -> Result<()> {
    let computed = Field::new("", DataType::Float64, true);
    let check = |operator: &LogicalPlan| {
        let check = |part: &Expr| {
            let Expr::ScalarFunction(call) = part else { return Ok(()) };
            let halves = positions_in(part, &call.args).iter().map(|it| own_labels(it, operator));
            let halves = Vec::from_iter(halves);
            halves.iter().flatten().try_for_each(check_frame)?;
            for pair in halves.as_chunks::<2>().0 {
                let pair = pair.each_ref().map(|half| half.as_ref().unwrap_or(&computed));
                check_pair(pair, check_degrees)?;
            }
            match &halves[..] {
                [Some(one), _, Some(other), _] if implied_frame(one) != implied_frame(other) => {
                    check_implied_frame(one).and(check_implied_frame(other))
                }
                _ => Ok(()),
            }
        };
        operator
            .apply_expressions(|all| all.apply(|it| check(it).map(|()| Continue).map_err(carry)))
    };
    plan.apply_with_subqueries(check).map(drop)
}

/// Judges a position by the remarks about it, and by what `check_labels` makes of its units and names.
fn check_pair(
    pair: [&Field; 2],
    check_labels: impl Fn([&Field; 2]) -> skyweave_error::Result<()>,
) -> skyweave_error::Result<()> {
    pair.into_iter().try_for_each(check_remarked_frame).map_err(|error| error.within(VOUCH))?;
    let remarked = RemarkedUnits::of(pair).check(pair[0].name());
    check_labels(pair).and(remarked).and(check_range_is_not_in_doubt(pair[0])).map_err(|error| {
        error.within(
            "in a statement, use degrees(x) for radians, 15 * x for hours or 1 * x for degrees",
        )
    })
}

/// The marks of what `operation` gives, from those of its `operands` and the values of any that are
/// constants. It is refused if it places a marked value on the sky.
pub(super) fn marks_after(
    operation: &Expr,
    operands: &[&Marks],
    constants: &[Option<f64>],
) -> skyweave_error::Result<Marks> {
    use {Expr as E, Operator as O};
    let of_call = |name: &str, arguments: &[&Marks]| match (name, arguments) {
        ("radians", [angle]) => angle.times(1_f64.to_radians()),
        ("degrees", [angle]) => angle.times(1_f64.to_degrees()),
        ("pi", _) => Marks::of_constant(),
        _ if keeps_unit(name) => Marks::any_of(arguments.iter().copied()),
        _ if is_unitless(name) => Marks::default(),
        ("sin" | "cos" | "tan" | "cot", _) => Marks::of_trigonometry(arguments),
        ("asin" | "acos" | "atan" | "atan2", _) => Marks::of_inverse(arguments),
        _ => Marks::of_arithmetic(arguments),
    };
    Ok(match (operation, operands) {
        (E::Literal(..), _) => Marks::of_constant(),
        (E::Alias(_), [value]) => Marks::clone(value),
        (_, [left, right]) if let Some(op) = operator_of(operation) => match (op, constants) {
            (O::Multiply, [Some(1.0), _]) => right.vouched_for(),
            (O::Multiply, [_, Some(1.0)]) => left.vouched_for(),
            (O::Multiply, [Some(factor), _]) => right.times(*factor),
            (O::Multiply, [_, Some(factor)]) => left.times(*factor),
            (O::Divide, [_, Some(divisor)]) => left.times(1.0 / divisor),
            (O::Multiply | O::Divide, _) => Marks::of_product(operands),
            _ if op.is_numerical_operators() => Marks::of_arithmetic(operands),
            _ => Marks::default(),
        },
        (E::Case(case), _) => {
            let (choices, otherwise) = operands[usize::from(case.expr.is_some())..].as_chunks();
            Marks::any_of(choices.iter().map(|[_, then]| then).chain(otherwise).copied())
        }
        (E::ScalarFunction(call), _) if SkyFunction::of(&call.func).is_some() => {
            check_placed(positions_in(operation, operands))?;
            // As a radius or an error with no unit, a distance would be taken for arcseconds.
            let degrees = in_unit(&Field::new("", DataType::Float64, true), "deg");
            match SkyFunction::of(&call.func) {
                Some(SkyFunction::Distance) => Marks::of(&degrees).vouched_for(),
                _ => Marks::default(),
            }
        }
        (E::ScalarFunction(call), _) => of_call(call.name(), operands),
        (E::AggregateFunction(call), _) => {
            of_call(call.func.name(), &operands[..call.params.args.len()])
        }
        (E::WindowFunction(call), _) => {
            of_call(call.fun.name(), &operands[..call.params.args.len()])
        }
        (E::Cast(_) | E::TryCast(_) | E::Negative(_) | E::ScalarSubquery(_) | E::Unnest(_), _) => {
            Marks::any_of(operands.iter().copied())
        }
        // The rest are true or false.
        _ => Marks::default(),
    })
}

/// Refuses the marked ones among the `halves` of the positions that a sky function is given.
fn check_placed(halves: &[&Marks]) -> skyweave_error::Result<()> {
    for [ra, dec] in halves.as_chunks::<2>().0 {
        let as_half = |marks: &Marks| marks.as_half().map_err(|error| error.within(VOUCH));
        check_pair([&as_half(ra)?, &as_half(dec)?], |_| Ok(()))?;
    }
    match halves {
        [one, _, other, _]
            if let Some((ours, theirs)) = one.named_frame().zip(other.named_frame())
                && let Some(frame) = ours.or(theirs).filter(|_| ours != theirs) =>
        {
            Err(invalid!(
                "one position is computed from columns that are labelled as being in the frame \
                 {frame}, and the other is not; {VOUCH}"
            ))
        }
        _ => Ok(()),
    }
}

/// Those of its `arguments` that are positions, if `part` is a call of a sky function.
fn positions_in<'a, T>(part: &Expr, arguments: &'a [T]) -> &'a [T] {
    use SkyFunction as F;
    let Expr::ScalarFunction(call) = part else { return &[] };
    let places = match SkyFunction::of(&call.func) {
        Some(F::SeparationArcsec | F::Distance | F::InCone) => 0..4,
        Some(F::InBox | F::InPolygon | F::InMoc) => 0..2,
        Some(F::Healpix) => 1..3,
        None => 0..0,
    };
    arguments.get(places).unwrap_or_default()
}
