//! Which blocks may have a row that passes a filter, judged by their least and greatest values.
//! This errs only towards too many.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Schema};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CastExpr, Column, InListExpr, Literal, NegativeExpr,
};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use skyweave_error::Result;
use skyweave_store::{Outline, SegmentId};

use crate::{NumberFunction, Segments};

/// The part of a filter that compares plain columns with constants.
#[derive(Debug)]
pub(crate) enum Sieve {
    /// Any block may pass.
    Open,
    Both(Box<[Sieve; 2]>),
    Either(Box<[Sieve; 2]>),
    /// One of the filter's inputs must be in one of these ranges, whose starts and ends are in order.
    Among {
        input: usize,
        data_type: DataType,
        ordinals: Vec<RangeInclusive<u64>>,
    },
}

impl Sieve {
    pub(crate) fn of(test: &dyn PhysicalExpr) -> Self {
        if let Some(test) = test.downcast_ref::<InListExpr>().filter(|test| !test.negated()) {
            return Self::compared(&**test.expr(), Operator::Eq, test.list()).unwrap_or(Self::Open);
        }
        let Some(test) = test.downcast_ref::<BinaryExpr>() else { return Self::Open };
        let (left, operator, right) = (test.left(), *test.op(), test.right());
        if matches!(operator, Operator::And | Operator::Or) {
            return match (operator, Self::of(&**left), Self::of(&**right)) {
                (Operator::And, Self::Open, only) | (Operator::And, only, Self::Open) => only,
                (Operator::And, left, right) => Self::Both(Box::new([left, right])),
                (_, Self::Open, _) | (_, _, Self::Open) => Self::Open,
                (_, left, right) => Self::Either(Box::new([left, right])),
            };
        }
        Self::compared(&**left, operator, std::slice::from_ref(right))
            .or_else(|| Self::compared(&**right, operator.swap()?, std::slice::from_ref(left)))
            .unwrap_or(Self::Open)
    }

    /// The sieve for a `column` that must compare so with any one of `values`.
    fn compared(
        column: &dyn PhysicalExpr,
        operator: Operator,
        values: &[Arc<dyn PhysicalExpr>],
    ) -> Option<Self> {
        // Floats are made canonical to be compared, which changes only NaN and minus zero. Outlines
        // allow for both.
        let is_canonical = is_call_of(column, NumberFunction::Canonical);
        let column = if is_canonical { &***column.children().first()? } else { column };
        let input = column.downcast_ref::<Column>()?.index();
        let data_type = constant(&**values.first()?)?.data_type().clone();
        let ordinals = values.iter().map(|value| {
            let value = constant(&**value).filter(|value| *value.data_type() == data_type)?;
            let equal = Outline::ordinals_of(&value)?;
            match operator {
                Operator::Eq => Some(equal),
                Operator::Lt | Operator::LtEq => Some(0..=*equal.end()),
                Operator::Gt | Operator::GtEq => Some(*equal.start()..=u64::MAX),
                _ => None,
            }
        });
        let mut ordinals = ordinals.collect::<Option<Vec<_>>>()?;
        ordinals.sort_unstable_by_key(|range| *range.end());
        // NaN may equal anything, and so is out of order among other values.
        let is_in_order = ordinals.is_sorted_by_key(|range| *range.start());
        is_in_order.then_some(Self::Among { input, data_type, ordinals })
    }

    /// Clears the flags of the blocks in which no row can pass. `stored` says which column of the
    /// segment each of the filter's inputs is, if it has it.
    pub(crate) fn narrow(
        &self,
        may_pass: &mut [bool],
        segment @ (segments, id): (&dyn Segments, SegmentId),
        stored: &dyn Fn(usize) -> Option<usize>,
    ) -> Result<()> {
        match self {
            Self::Open => {}
            Self::Both(both) => {
                both.iter().try_for_each(|it| it.narrow(may_pass, segment, stored))?
            }
            Self::Either(either) => {
                let mut other = may_pass.to_vec();
                either[0].narrow(may_pass, segment, stored)?;
                either[1].narrow(&mut other, segment, stored)?;
                may_pass.iter_mut().zip(other).for_each(|(may, other)| *may |= other);
            }
            Self::Among { input, data_type, ordinals } => {
                let Some(column) = stored(*input) else { return Ok(()) };
                // A segment may be from before its column was given a wider type.
                let outline = segments.outline(id, column)?.filter(|it| it.data_type == *data_type);
                let Some(outline) = outline else { return Ok(()) };
                let bounds = outline.least.iter().zip(&outline.greatest);
                for (may, (least, greatest)) in may_pass.iter_mut().zip(bounds) {
                    let next = ordinals.partition_point(|range| range.end() < least);
                    *may &= ordinals.get(next).is_some_and(|range| range.start() <= greatest);
                }
                let ids = ordinals.iter().map(|it| (it.start() == it.end()).then_some(*it.end()));
                let is_worth_it = may_pass.contains(&true) && outline.is_scattered();
                if let Some(ids) = ids.collect::<Option<Vec<_>>>().filter(|_| is_worth_it) {
                    let found = segments.blocks_with(id, column, &ids)?;
                    for (block, may) in (0..).zip(may_pass) {
                        *may &= found.binary_search(&block).is_ok();
                    }
                }
            }
        }
        Ok(())
    }
}

fn is_call_of(value: &dyn PhysicalExpr, function: NumberFunction) -> bool {
    let call = value.downcast_ref::<ScalarFunctionExpr>();
    call.is_some_and(|call| call.name() == function.function().name())
}

/// The value of a literal, with any sign or type that planning has given it.
fn constant(value: &dyn PhysicalExpr) -> Option<ArrayRef> {
    fn is_constant(value: &dyn PhysicalExpr) -> bool {
        let is_cheap = value.is::<Literal>()
            || value.is::<CastExpr>()
            || value.is::<NegativeExpr>()
            || is_call_of(value, NumberFunction::Canonical)
            || is_call_of(value, NumberFunction::Subtract);
        is_cheap && value.children().into_iter().all(|child| is_constant(&**child))
    }
    let one_row = RecordBatchOptions::new().with_row_count(Some(1));
    let one_row = RecordBatch::try_new_with_options(Schema::empty().into(), Vec::new(), &one_row);
    is_constant(value).then(|| value.evaluate(&one_row.ok()?).ok()?.into_array(1).ok())?
}
