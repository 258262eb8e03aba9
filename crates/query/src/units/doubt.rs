//! Refusing a limit on a separation that comes from a column whose unit is in doubt.
//!
//! A remark marks every column of its table, so such a column may meet anything else.

use arrow::datatypes::Field;
use datafusion::logical_expr::{Expr, Operator};
use skyweave_batch::{Topic, named_unit, other_units, unit_of};
use skyweave_error::{Result, invalid};
use skyweave_sky::Quantity;

use super::{is_unitless, operator_of};
use crate::SkyFunction;
use crate::coercion::is_comparison;

/// A constant factor beyond this is taken for a conversion, by which its author settles a doubt.
const LARGEST_MULTIPLE: f64 = 10.0;

/// The columns in doubt and the separations that a value is made of.
#[derive(Clone, Default)]
pub(super) struct Doubt {
    /// For each kind of unit, a column that may be in it.
    columns: Vec<(Topic, String)>,
    /// Set if it has a separation, to whether that is in degrees and not in arcseconds.
    is_in_degrees: Option<bool>,
}

impl Doubt {
    pub(super) fn about(field: &Field) -> Self {
        if unit_of(field).is_some() || named_unit(Quantity::Error, field).is_some() {
            return Self::default();
        }
        let doubts = other_units(Quantity::Error, field).into_iter();
        Self { columns: doubts.map(|it| (it, field.name().clone())).collect(), is_in_degrees: None }
    }

    pub(super) fn of_separation(is_in_degrees: bool) -> Self {
        Self { columns: Vec::new(), is_in_degrees: Some(is_in_degrees) }
    }

    /// Whether it has a separation in degrees that has not been converted.
    pub(super) fn has_distance(&self) -> bool {
        self.is_in_degrees == Some(true)
    }

    pub(super) fn is_any(&self) -> bool {
        !self.columns.is_empty()
    }

    pub(super) fn of_all<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut all = Self::default();
        for part in parts {
            all.is_in_degrees = all.is_in_degrees.or(part.is_in_degrees);
            all.columns.extend(part.columns.iter().cloned());
            all.columns.sort_by_key(|(topic, _)| *topic);
            all.columns.dedup_by_key(|(topic, _)| *topic);
        }
        all
    }

    /// That of what `operation` gives. Each of its `operands` comes with its value, if it is a constant.
    pub(super) fn after(operation: &Expr, operands: &[(&Self, Option<f64>)]) -> Result<Self> {
        let all = Self::of_all(operands.iter().map(|(doubt, _)| *doubt));
        let settles =
            |factor: f64| factor == 1.0 || factor.abs().log10().abs() > LARGEST_MULTIPLE.log10();
        let of_call = |name| if is_unitless(name) { Self::default() } else { all.clone() };
        Ok(match (operation, operator_of(operation), operands) {
            (_, Some(Operator::Multiply), [(_, Some(factor)), _])
            | (_, Some(Operator::Multiply | Operator::Divide), [_, (_, Some(factor))])
                if settles(*factor) =>
            {
                Self::default()
            }
            // A separation times a distance is a size, and no longer an angle.
            (_, Some(Operator::Multiply), [(_, None), (_, None)])
                if all.is_in_degrees.is_some() =>
            {
                Self::default()
            }
            (_, Some(operator), _) if is_comparison(operator) => all.check()?,
            (Expr::Between(_) | Expr::SetComparison(_), ..) => all.check()?,
            (_, Some(operator), _) if operator.is_numerical_operators() => all,
            (Expr::ScalarFunction(call), ..) => match (SkyFunction::of(&call.func), operands) {
                (Some(SkyFunction::InCone), [.., (radius, _)]) => {
                    Self::of_all([&Self::of_separation(true), radius]).check()?
                }
                (Some(SkyFunction::Distance), _) => Self::of_separation(true),
                (Some(SkyFunction::SeparationArcsec), _) => Self::of_separation(false),
                (Some(_), _) => Self::default(),
                (None, _) => of_call(call.name()),
            },
            (Expr::AggregateFunction(call), ..) => of_call(call.func.name()),
            (Expr::WindowFunction(call), ..) if call.params.args.is_empty() => Self::default(),
            (Expr::WindowFunction(call), _, [(value, _), ..]) if !is_unitless(call.fun.name()) => {
                Self::clone(value)
            }
            (Expr::Alias(_) | Expr::Cast(_) | Expr::TryCast(_) | Expr::Negative(_), ..)
            | (Expr::Case(_) | Expr::ScalarSubquery(_), ..) => all,
            _ => Self::default(),
        })
    }

    /// That of a comparison of what it is made of.
    fn check(&self) -> Result<Self> {
        let Some(is_in_degrees) = self.is_in_degrees else { return Ok(Self::default()) };
        let is_other = |(topic, _): &&(Topic, _)| !is_in_degrees || *topic == Topic::SmallAngles;
        let Some((topic, name)) = self.columns.iter().find(is_other) else {
            return Ok(Self::default());
        };
        let wanted = if is_in_degrees { "degrees" } else { "arcseconds" };
        Err(invalid!(
            "column '{name:.80}' has no unit and stands where {wanted} are wanted, but its name, a comment or \
             its source speaks of {}; convert it, or write '1 * {name:.80}' if it needs no conversion",
            topic.name()
        ))
    }
}
