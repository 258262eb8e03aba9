//! A join whose radius depends on its rows.
//!
//! The limit on the distance is bounded by a sum of two radii, each of which needs only one row. For
//! example, `3 * sqrt(a.e * a.e + b.e * b.e)` is at most `3 * |a.e|` plus `3 * |b.e|`. The match finds the
//! pairs within that sum, and the condition as it was written then decides among them.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::functions::math::expr_fn::{abs, sqrt};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, cast, lit, when};
use skyweave_query::{NumberFunction, SkyFunction, as_written};
use skyweave_sky::Angle;

use super::nearness::{Nearness, measure, number, sky_call};

/// The number of pairs is guessed as if the radius were this.
const TYPICAL_RADIUS: Angle = Angle::from_arcsec(1.0);

/// A limit that mixes the two sides more deeply than this is not taken apart.
const DEEPEST: usize = 16;

/// The nearness that `condition` implies, and the radius in arcseconds of a row of each of the `inputs`.
pub(super) fn of<'a>(
    condition: &'a Expr,
    inputs: [&LogicalPlan; 2],
) -> Option<(Nearness<'a>, [Option<Expr>; 2])> {
    let (arguments, limit, arcsec_per_unit) = match (sky_call(condition), condition) {
        (Some((SkyFunction::InCone, arguments)), _) => {
            (&arguments[..4], arguments[4].clone(), 3600.0)
        }
        (_, Expr::BinaryExpr(BinaryExpr { left, op, right })) => {
            let (measured, limit) = match op {
                Operator::Lt | Operator::LtEq => (left, right),
                Operator::Gt | Operator::GtEq => (right, left),
                _ => return None,
            };
            let (measured, limit) = undivided(as_written(measured), limit)?;
            let (arguments, measure) = measure(measured)?;
            (arguments, limit, 1.0 / measure(Angle::from_arcsec(1.0)))
        }
        _ => return None,
    };
    let bound = Bound::of(&limit, inputs, DEEPEST)
        .filter(|_| arcsec_per_unit.is_normal() && !limit.is_volatile())?;
    let Bound { mut radii, constant } = bound.times(arcsec_per_unit);
    let first = radii.iter_mut().flatten().next()?;
    *first = first.clone() + lit(constant);
    let positions = [&arguments[..2], &arguments[2..]];
    Some((Nearness { positions, radius: TYPICAL_RADIUS, is_exact: false }, radii))
}

/// `distance / error < k` as `distance < k * error`. Any other comparison stays as it is.
fn undivided<'a>(measured: &'a Expr, limit: &Expr) -> Option<(&'a Expr, Expr)> {
    let (Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right }), Some(k)) =
        (measured, signed_factor(limit).map(f64::abs))
    else {
        return Some((measured, limit.clone()));
    };
    let error = match under_root(right) {
        // No distance passes if it is divided by a NaN.
        Some(square) => sqrt(abs(cast(square.clone(), DataType::Float64))),
        // Every distance passes if it is divided by a negative number.
        None => infinite_if_negative(right).ok()?,
    };
    right.any_column_refs().then(|| (&**left, error * lit(k)))
}

fn infinite_if_negative(value: &Expr) -> Result<Expr> {
    let value = cast(value.clone(), DataType::Float64);
    when(is_number(&value).and(value.clone().lt(lit(0.0))), lit(f64::INFINITY)).otherwise(value)
}

/// What `value` is the square root of, if it is one.
fn under_root(value: &Expr) -> Option<&Expr> {
    match value {
        Expr::Cast(converted) if converted.field.data_type().is_floating() => {
            under_root(&converted.expr)
        }
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("sqrt", [square]) => Some(square),
            ("power", [square, half]) if number(half) == Some(0.5) => Some(square),
            _ => None,
        },
        _ => None,
    }
}

/// The size of some value is at most the sum of these. None of them is null or negative.
#[derive(Default)]
struct Bound {
    radii: [Option<Expr>; 2],
    constant: f64,
}

impl Bound {
    fn of(value: &Expr, inputs: [&LogicalPlan; 2], depth: usize) -> Option<Self> {
        let value = as_written(value);
        if let Some(constant) = number(value) {
            return Some(Self { constant: constant.abs(), ..Self::default() });
        }
        let columns = value.column_refs();
        let has_all =
            |input: &&LogicalPlan| columns.iter().all(|column| input.schema().has_column(column));
        if let Some(input) = inputs.iter().position(has_all) {
            let mut bound = Self::default();
            bound.radii[input] = Some(size_of(value).ok()?);
            return Some(bound);
        }
        let depth = depth.checked_sub(1)?;
        let part = |value: &Expr| Self::of(value, inputs, depth);
        let factor = |value| signed_factor(value).map(f64::abs);
        match value {
            Expr::Alias(alias) => part(&alias.expr),
            Expr::Cast(converted) if converted.field.data_type().is_floating() => {
                part(&converted.expr)
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                match (op, factor(left), factor(right)) {
                    (Operator::Plus | Operator::Minus, ..) => Some(part(left)?.plus(part(right)?)),
                    (Operator::Multiply, Some(factor), _) => Some(part(right)?.times(factor)),
                    (Operator::Multiply, _, Some(factor)) => Some(part(left)?.times(factor)),
                    (Operator::Divide, _, Some(divisor)) if divisor > 0.0 => {
                        Some(part(left)?.times(1.0 / divisor))
                    }
                    _ => None,
                }
            }
            // The root of a sum is at most the sum of the roots.
            Expr::ScalarFunction(_) if let Some(square) = under_root(value) => {
                let Self { radii, constant } = part(square)?;
                Some(Self {
                    radii: radii.map(|radius| radius.map(sqrt)),
                    constant: constant.sqrt(),
                })
            }
            Expr::ScalarFunction(call) => match call.name() {
                "abs" | "add" | "subtract" | "greatest" | "least" | "double_above"
                | "double_below" => call
                    .args
                    .iter()
                    .try_fold(Self::default(), |sum, value| Some(sum.plus(part(value)?))),
                _ => None,
            },
            _ => None,
        }
    }

    fn plus(self, other: Self) -> Self {
        let ([left, right], [more_left, more_right]) = (self.radii, other.radii);
        let sum = |parts: [Option<Expr>; 2]| parts.into_iter().flatten().reduce(|a, b| a + b);
        Self {
            radii: [[left, more_left], [right, more_right]].map(sum),
            constant: self.constant + other.constant,
        }
    }

    fn times(self, factor: f64) -> Self {
        let radii = self.radii.map(|radius| radius.map(|radius| radius * lit(factor)));
        Self { radii, constant: self.constant * factor }
    }
}

/// A finite constant, of any type of number.
fn signed_factor(value: &Expr) -> Option<f64> {
    number(&lit(value.as_literal()?.cast_to(&DataType::Float64).ok()?))
}

/// The absolute value of `value`, or 0 if that is missing.
fn size_of(value: &Expr) -> Result<Expr> {
    let value = cast(value.clone(), DataType::Float64);
    when(is_number(&value), abs(value)).otherwise(lit(0.0))
}

/// Whether a `double` is neither a null nor a NaN.
fn is_number(double: &Expr) -> Expr {
    NumberFunction::Canonical.call([double.clone()]).is_not_null()
}
