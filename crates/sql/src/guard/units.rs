//! Refusing an angle whose column declares another unit than the one that it would be taken in.
//!
//! A product or a quotient has no unit here, for that is how a statement converts one.

use arrow::datatypes::Field;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use skyweave_batch::{degrees_per_unit, is_degrees, unit_of};
use skyweave_error::{Result, invalid};
use skyweave_query::SkyFunction;

use crate::lineage::keeps_unit;

/// A unit of angle that a value is known to be in.
#[derive(Clone, PartialEq)]
pub(super) struct Unit {
    degrees: f64,
    name: String,
    /// The column that declares it. A distance has none.
    column: Option<String>,
}

impl Unit {
    pub(super) fn declared_by(field: &Field) -> Option<Self> {
        let name = unit_of(field)?;
        let degrees = if is_degrees(name) { 1.0 } else { degrees_per_unit(field)? };
        Some(Self { degrees, name: name.into(), column: Some(field.name().clone()) })
    }

    /// What `function` gives, or else what it takes.
    fn of(function: SkyFunction) -> Self {
        let (degrees, name) = match function {
            SkyFunction::SeparationArcsec => (1.0 / 3600.0, "arcseconds"),
            _ => (1.0, "degrees"),
        };
        Self { degrees, name: name.into(), column: None }
    }

    fn check_is(&self, wanted: &Self) -> Result<()> {
        let ratio = self.degrees / wanted.degrees;
        let Some(column) = self.column.as_ref().filter(|_| (ratio - 1.0).abs() > 1e-9) else {
            return Ok(());
        };
        let (sign, factor) = if ratio > 1.0 { ('*', ratio) } else { ('/', 1.0 / ratio) };
        let factor = (factor * 1e8).round() / 1e8;
        Err(invalid!(
            "column '{column}' is in '{}', but stands where {} are wanted; convert it, as in '{column} {sign} {factor:?}'",
            self.name,
            wanted.name
        ))
    }
}

/// The units of what `operation` gives, from those of the values that it is computed from.
pub(super) fn units_after(operation: &Expr, given: Vec<Unit>) -> Vec<Unit> {
    use SkyFunction::{Distance, SeparationArcsec};
    let keeps_them = match operation {
        Expr::ScalarFunction(call) => match SkyFunction::of(&call.func) {
            Some(function @ (Distance | SeparationArcsec)) => return vec![Unit::of(function)],
            _ => keeps_unit(call.name()),
        },
        Expr::AggregateFunction(call) => keeps_unit(call.func.name()),
        Expr::WindowFunction(call) => keeps_unit(call.fun.name()),
        Expr::BinaryExpr(BinaryExpr { op, .. }) => matches!(op, Operator::Plus | Operator::Minus),
        _ => true,
    };
    if keeps_them { given } else { Vec::new() }
}

/// Checks the `units` of the angles that `operation` gives to a sky function, or compares.
pub(super) fn check_units(operation: &Expr, units: &[Unit]) -> Result<()> {
    let wanted = match operation {
        Expr::ScalarFunction(_) => Some(&Unit::of(SkyFunction::Distance)),
        _ => units.iter().find(|unit| unit.column.is_none()),
    };
    wanted.map_or(Ok(()), |wanted| units.iter().try_for_each(|unit| unit.check_is(wanted)))
}
