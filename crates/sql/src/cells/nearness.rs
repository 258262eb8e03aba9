//! Recognising a condition that two positions are near each other, however it is written.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use skyweave_query::{SkyFunction, as_written};
use skyweave_sky::Angle;

/// A condition that holds only if two positions are within `radius`.
pub(super) struct Nearness<'a> {
    /// The RA and declination of each.
    pub(super) positions: [&'a [Expr]; 2],
    pub(super) radius: Angle,
    /// Whether it also holds whenever they are, so that it need not be tested again.
    pub(super) is_exact: bool,
}

/// A value that is computed from a separation, and never falls as that grows.
type Measure = Box<dyn Fn(Angle) -> f64>;

impl<'a> Nearness<'a> {
    pub(super) fn of(condition: &'a Expr) -> Option<Self> {
        if let Some((SkyFunction::InCone, arguments)) = sky_call(condition) {
            let degrees =
                number(&arguments[4]).filter(|degrees| (0.0..=180.0).contains(degrees))?;
            let positions = [&arguments[..2], &arguments[2..4]];
            return Some(Self { positions, radius: Angle::up_to_degrees(degrees), is_exact: true });
        }
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
        let (measured, op, limit) = match number(right) {
            Some(limit) => (left, *op, limit),
            None => (right, op.swap()?, number(left)?),
        };
        if !matches!(op, Operator::Lt | Operator::LtEq | Operator::Eq) {
            return None;
        }
        let (arguments, measure) = measure(as_written(measured))?;
        let passes = |bits| {
            let value = measure(Angle::from_arcsec(f64::from_bits(bits)));
            value < limit || (value == limit && op != Operator::Lt)
        };
        // Positive floats are in the order of their bits, so this finds the very last that passes.
        let (mut last, mut beyond) = (0, f64::INFINITY.to_bits());
        while last + 1 < beyond {
            let middle = last.midpoint(beyond);
            *(if passes(middle) { &mut last } else { &mut beyond }) = middle;
        }
        Some(Self {
            positions: [&arguments[..2], &arguments[2..]],
            radius: Angle::from_arcsec(f64::from_bits(last)),
            is_exact: op != Operator::Eq && limit > 0.0,
        })
    }
}

/// The arguments of the separation that `value` is computed from, and how it is.
pub(super) fn measure(value: &Expr) -> Option<(&[Expr], Measure)> {
    match sky_call(value) {
        Some((SkyFunction::SeparationArcsec, arguments)) => {
            return Some((arguments, Box::new(Angle::arcsec)));
        }
        Some((SkyFunction::Distance, arguments)) => {
            return Some((arguments, Box::new(Angle::degrees)));
        }
        _ => {}
    }
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = value else { return None };
    let (inner, factor) = match (op, number(left), number(right)) {
        (Operator::Multiply | Operator::Divide, _, Some(factor)) => (left, factor),
        (Operator::Multiply, Some(factor), _) => (right, factor),
        _ => return None,
    };
    let (arguments, inner) = measure(inner).filter(|_| factor > 0.0)?;
    Some(match op {
        Operator::Multiply => (arguments, Box::new(move |angle| inner(angle) * factor)),
        _ => (arguments, Box::new(move |angle| inner(angle) / factor)),
    })
}

pub(super) fn sky_call(expression: &Expr) -> Option<(SkyFunction, &[Expr])> {
    match expression {
        Expr::ScalarFunction(call) => Some((SkyFunction::of(&call.func)?, &call.args)),
        Expr::Alias(alias) => sky_call(&alias.expr),
        _ => None,
    }
}

/// The value of a finite constant.
pub(super) fn number(expression: &Expr) -> Option<f64> {
    match expression.as_literal()? {
        ScalarValue::Float64(number) => number.filter(|number| number.is_finite()),
        _ => None,
    }
}
