//! The types whose size dialects disagree on. Each is given a size that drops no digit.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::planner::TypePlanner;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, TryCast};
use datafusion::sql::sqlparser::ast::{DataType as Sql, ExactNumberInfo as Digits};

use crate::coercion::{constant_text, decimal_that_fits};
use crate::constants::count_digits;
use crate::{WIDE_KEY, unpacked};

/// The name of the type of a cast to a `DECIMAL` with no size, until its operand's type is settled.
const UNSIZED: &str = "unsized";

const USUAL_PLACES: i8 = 10;
const USUAL_DECIMAL: DataType = DataType::Decimal128(38, USUAL_PLACES);

/// Plans `FLOAT` as a double, as PostgreSQL does, and leaves the size of a plain `DECIMAL` for later.
#[derive(Debug)]
pub struct FullTypes;

impl TypePlanner for FullTypes {
    fn plan_type_field(&self, written: &Sql) -> Result<Option<FieldRef>> {
        let (name, planned) = match written {
            Sql::Float(Digits::None | Digits::Precision(25..)) => ("", DataType::Float64),
            Sql::Decimal(Digits::None) | Sql::Numeric(Digits::None) => (UNSIZED, USUAL_DECIMAL),
            _ => return Ok(None),
        };
        Ok(Some(Arc::new(Field::new(name, planned, true))))
    }
}

/// If `operation` is a cast to a plain `DECIMAL`, chooses a type with all the digits of its operand.
pub(crate) fn choose_size(operation: &mut Expr, schema: &DFSchema) -> Result<()> {
    use DataType::{Decimal32, Decimal64, Decimal128, Decimal256};
    if let Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) = operation
        && field.name() == UNSIZED
    {
        let wanted = match (unpacked(&expr.get_type(schema)?), constant_text(expr)) {
            (_, Some(text)) if count_digits(text).1 <= USUAL_PLACES as usize => USUAL_DECIMAL,
            (text, _) if text.is_string() => decimal_that_fits(expr).unwrap_or(WIDE_KEY),
            // No decimal has room for both a flux of 1e-30 and a mass of 1e45.
            (float, _) if float.is_floating() => DataType::Float64,
            (
                own @ (Decimal32(_, places)
                | Decimal64(_, places)
                | Decimal128(_, places)
                | Decimal256(_, places)),
                _,
            ) if *places > USUAL_PLACES => own.clone(),
            _ => USUAL_DECIMAL,
        };
        *field = Arc::new(Field::new("", wanted, true));
    }
    Ok(())
}
