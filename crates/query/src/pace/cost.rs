//! The most that some expressions can allocate and compute for one row.

use std::iter::Sum;
use std::ops::Add;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{ColumnarValue, Operator};
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, CastExpr, Column, InListExpr, LikeExpr, Literal, TryCastExpr,
};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use skyweave_error::{Result, invalid};

use super::widths::{WORD_BYTES, Widths, null_bytes, widest_bytes};
use crate::SkyFunction;

/// What an operator may allocate for one slice of rows. Ordinary batches need less.
const SLICE_BYTES: usize = 4 << 20;

/// What it may compute between two chances to stop. A step takes about a nanosecond.
pub(super) const SLICE_STEPS: usize = 1 << 24;

/// A row cannot be sliced. This is four times the largest that can be stored.
const WIDEST_ROW_BYTES: usize = 32 << 20;
const MOST_ROW_STEPS: usize = 1 << 30;

/// A function may allocate for each value, and decode each byte.
const STEPS_PER_CALL: usize = 16;
const STEPS_PER_BYTE_READ: usize = 4;

/// A pattern that is not a constant is compiled for each row.
const STEPS_PER_PATTERN: usize = 20_000;

/// These may compare each byte of one text with each byte of another.
const SEARCHES: [&str; 6] = ["btrim", "contains", "ltrim", "rtrim", "split_part", "strpos"];

/// A number, a date or an interval, written out.
const WRITTEN_BYTES: usize = 64;

#[derive(Clone, Copy, Default)]
pub(crate) struct Cost {
    pub(super) bytes: usize,
    pub(crate) steps: usize,
}

impl Cost {
    /// For one row of `rows`, whichever it is.
    pub(crate) fn of_row(expression: &Arc<dyn PhysicalExpr>, rows: &RecordBatch) -> Self {
        weigh(expression, &Widths::of(rows)).1
    }

    pub(super) fn of_bytes(bytes: usize) -> Self {
        Self { bytes, steps: 0 }
    }

    pub(crate) fn times(self, rows: usize) -> Self {
        Self { bytes: self.bytes.saturating_mul(rows), steps: self.steps.saturating_mul(rows) }
    }

    /// How many such rows to work on at once, unless even one is too much.
    pub(crate) fn rows_per_slice(self) -> Result<usize> {
        if self.bytes > WIDEST_ROW_BYTES {
            return Err(invalid!(
                "the statement makes too much of a single row; choose fewer columns"
            ));
        }
        if self.steps > MOST_ROW_STEPS {
            return Err(invalid!(
                "a single row would take too long to compute; search shorter texts, or for shorter patterns"
            ));
        }
        Ok((SLICE_BYTES / self.bytes.max(1)).min(SLICE_STEPS / self.steps.max(1)).max(1))
    }
}

impl Add for Cost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let bytes = self.bytes.saturating_add(other.bytes);
        Self { bytes, steps: self.steps.saturating_add(other.steps) }
    }
}

impl Sum for Cost {
    fn sum<Costs: Iterator<Item = Self>>(costs: Costs) -> Self {
        costs.fold(Self::default(), Add::add)
    }
}

/// The width of the expression's value, and the cost of making it. A bare column costs nothing.
pub(super) fn weigh(expression: &Arc<dyn PhysicalExpr>, widths: &Widths) -> (usize, Cost) {
    if let Some(column) = expression.downcast_ref::<Column>() {
        return (widths.0.get(column.index()).copied().unwrap_or(WORD_BYTES), Cost::default());
    }
    let call = expression.downcast_ref::<ScalarFunctionExpr>();
    let mut operands = expression.children();
    if operands.is_empty() {
        let width = constant_bytes(expression);
        return (width, Cost::of_bytes(width));
    }

    // The constants of a list are looked up, and those of a region are read once for all rows.
    let is_constant = |operand: &&Arc<dyn PhysicalExpr>| operand.is::<Literal>();
    let (mut steps, given) = (1, operands.len());
    if expression.is::<InListExpr>() && operands[1..].iter().all(is_constant) {
        operands.truncate(1);
    } else if call.is_some_and(|call| SkyFunction::of(call.fun()).is_some()) {
        operands.retain(|operand| !is_constant(operand));
        steps += STEPS_PER_BYTE_READ * (given - operands.len());
    }

    let (read, costs): (Vec<_>, Vec<_>) = operands.iter().map(|of| weigh(of, widths)).unzip();
    let (widest, read_bytes) =
        (read.iter().copied().max().unwrap_or(0), read.iter().sum::<usize>());
    let cast = (expression.downcast_ref::<CastExpr>().map(CastExpr::cast_type))
        .or_else(|| expression.downcast_ref::<TryCastExpr>().map(TryCastExpr::cast_type));
    let is_like = expression.is::<LikeExpr>();
    steps += if call.is_some() || cast.is_some() || is_like {
        STEPS_PER_CALL + STEPS_PER_BYTE_READ * read_bytes
    } else if expression.is::<InListExpr>() {
        read[0] * read.len()
    } else {
        read_bytes / WORD_BYTES
    };
    if let [text, sought, ..] = read[..]
        && (is_like || call.is_some_and(|call| SEARCHES.contains(&call.name())))
    {
        steps +=
            text * sought + STEPS_PER_PATTERN * usize::from(is_like && !is_constant(&operands[1]));
    }

    let sized = |of: &DataType, varying: usize| match of.primitive_width() {
        None if *of != DataType::Boolean => null_bytes(of).max(varying),
        _ => null_bytes(of),
    };
    let operator = expression.downcast_ref::<BinaryExpr>().map(BinaryExpr::op);
    let width = match (call, cast) {
        (Some(call), _) => sized(call.return_type(), widest),
        (_, Some(to)) => sized(to, widest.max(WRITTEN_BYTES)),
        _ if expression.is::<CaseExpr>() => widest,
        _ if operator == Some(&Operator::StringConcat) => read_bytes,
        _ => WORD_BYTES,
    };
    (width, costs.into_iter().sum::<Cost>() + Cost { bytes: width, steps })
}

/// The width of a literal, or of a subquery's value.
fn constant_bytes(constant: &Arc<dyn PhysicalExpr>) -> usize {
    let bytes = |value: &ScalarValue| match value.data_type().primitive_width() {
        None => value.to_array().map_or(0, |array| widest_bytes(&array)),
        Some(bytes) => bytes,
    };
    match constant.evaluate(&RecordBatch::new_empty(Arc::new(Schema::empty()))) {
        Ok(ColumnarValue::Scalar(value)) => bytes(&value).max(WORD_BYTES),
        _ => WORD_BYTES,
    }
}
