//! Which blocks may have a row that passes a filter, judged by their least and greatest values and
//! by their tables of ids. This errs only towards too many.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, PoisonError};

use arrow::array::{Array, ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::compute::{cast, concat};
use arrow::datatypes::{DataType, Schema};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CastExpr, Column, InListExpr, Literal, NegativeExpr,
};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use skyweave_error::Result;
use skyweave_store::{BLOCK_ROWS, IdSet, Outline, SegmentId, Selection};

use crate::{NumberFunction, Segments};

/// The part of a filter that compares plain columns with constants.
#[derive(Debug)]
pub(crate) enum Sieve {
    /// Any block may pass.
    Open,
    Both(Box<[Sieve; 2]>),
    Either(Box<[Sieve; 2]>),
    Compared(Comparison),
}

/// One of a filter's inputs must compare so with any one of some values.
#[derive(Debug)]
pub(crate) struct Comparison {
    input: usize,
    operator: Operator,
    values: ArrayRef,
    has_large_integers: bool,
    /// What that comes to for each type in which a segment has stored the input.
    by_stored_type: Mutex<Vec<(DataType, Option<Arc<Passing>>)>>,
}

/// The stored values that may pass a comparison.
#[derive(Debug)]
struct Passing {
    /// The ordinals of numbers. The starts of these ranges are in order, and so are their ends.
    ordinals: Vec<RangeInclusive<u64>>,
    /// The very values, if they are integers or text that must be equal.
    ids: Option<IdSet>,
}

/// A segment whose blocks are being chosen.
pub(crate) struct Sifted<'a> {
    pub(crate) segments: &'a dyn Segments,
    pub(crate) segment: SegmentId,
    /// Which of its columns each of the filter's inputs is, if it has it.
    pub(crate) inputs: Vec<Option<usize>>,
    /// Which of its columns has the ids.
    pub(crate) id: Option<usize>,
    /// Whether its catalog's columns have ever changed, so that it may have them in other types.
    pub(crate) has_evolved: bool,
}

impl Sifted<'_> {
    /// The type in which it has a column that is text to the query. Text has no outline to tell by.
    fn type_of_text(&self, column: usize) -> Result<DataType> {
        if !self.has_evolved {
            return Ok(DataType::Utf8);
        }
        let first =
            self.segments.read_once(self.segment, &[column], &Selection::Rows([0].into()))?;
        Ok(first[0].data_type().clone())
    }
}

impl Sieve {
    /// The sieve of a `test` whose inputs have this `schema`.
    pub(crate) fn of(test: &dyn PhysicalExpr, schema: &Schema) -> Self {
        let compared =
            |column: &Arc<dyn PhysicalExpr>, operator, values: &[Arc<dyn PhysicalExpr>]| {
                let input = input_of(&**column, schema)?;
                let values =
                    values.iter().map(|value| constant(&**value)).collect::<Option<Vec<_>>>()?;
                let values = concat(&Vec::from_iter(values.iter().map(AsRef::as_ref))).ok()?;
                Comparison::of(input, operator, values).map(Self::Compared)
            };
        if let Some(test) = test.downcast_ref::<InListExpr>().filter(|test| !test.negated()) {
            return compared(test.expr(), Operator::Eq, test.list()).unwrap_or(Self::Open);
        }
        let Some(test) = test.downcast_ref::<BinaryExpr>() else { return Self::Open };
        let (left, operator, right) = (test.left(), *test.op(), test.right());
        if matches!(operator, Operator::And | Operator::Or) {
            return match (operator, Self::of(&**left, schema), Self::of(&**right, schema)) {
                (Operator::And, Self::Open, only) | (Operator::And, only, Self::Open) => only,
                (Operator::And, left, right) => Self::Both(Box::new([left, right])),
                (_, Self::Open, _) | (_, _, Self::Open) => Self::Open,
                (_, left, right) => Self::Either(Box::new([left, right])),
            };
        }
        compared(left, operator, std::slice::from_ref(right))
            .or_else(|| compared(right, operator.swap()?, std::slice::from_ref(left)))
            .unwrap_or(Self::Open)
    }

    /// The sieve of a filter whose one input must be among these `ids`.
    pub(crate) fn among(ids: ArrayRef) -> Self {
        Comparison::of(0, Operator::Eq, ids).map_or(Self::Open, Self::Compared)
    }

    /// How many ids it looks up, if it lets only those through. Besides the input that `is_id`,
    /// that may be any with large integers, such as the ids of objects. This is only for estimates.
    pub(crate) fn ids_sought(&self, is_id: &dyn Fn(usize) -> bool) -> Option<usize> {
        match self {
            Self::Open => None,
            Self::Both(both) => both.iter().filter_map(|it| it.ids_sought(is_id)).min(),
            Self::Either(either) => either.iter().map(|it| it.ids_sought(is_id)).sum(),
            Self::Compared(Comparison { input, operator, values, has_large_integers, .. }) => {
                let are_ids = is_id(*input) || *has_large_integers;
                (*operator == Operator::Eq && are_ids).then_some(values.len())
            }
        }
    }

    /// Clears the flags of the blocks in which no row can pass. If it looks up ids, it also gives all
    /// the rows of the other blocks that can pass, in order.
    pub(crate) fn narrow(
        &self,
        may_pass: &mut [bool],
        sifted: &Sifted<'_>,
    ) -> Result<Option<Vec<u32>>> {
        match self {
            _ if !may_pass.contains(&true) => Ok(None),
            Self::Open => Ok(None),
            Self::Both(both) => {
                let first = both[0].narrow(may_pass, sifted)?;
                Ok(first.into_iter().chain(both[1].narrow(may_pass, sifted)?).min_by_key(Vec::len))
            }
            Self::Either(either) => {
                let mut other = may_pass.to_vec();
                either[0].narrow(may_pass, sifted)?;
                either[1].narrow(&mut other, sifted)?;
                may_pass.iter_mut().zip(other).for_each(|(may, other)| *may |= other);
                Ok(None)
            }
            Self::Compared(comparison) => comparison.narrow(may_pass, sifted),
        }
    }
}

impl Comparison {
    fn of(input: usize, operator: Operator, values: ArrayRef) -> Option<Self> {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq};
        let is_judged = match operator {
            Eq if values.data_type().is_string() => true,
            Eq | Lt | LtEq | Gt | GtEq => values.data_type().is_primitive(),
            _ => false,
        };
        let has_large_integers = values.data_type().is_integer()
            && cast(&values, &DataType::Int16).ok()?.null_count() > values.null_count();
        let by_stored_type = Mutex::default();
        is_judged.then_some(Self { input, operator, values, has_large_integers, by_stored_type })
    }

    fn narrow(&self, may_pass: &mut [bool], sifted: &Sifted<'_>) -> Result<Option<Vec<u32>>> {
        let &Sifted { segments, segment, id, .. } = sifted;
        let Some(column) = sifted.inputs[self.input] else { return Ok(None) };
        let passing = if self.values.data_type().is_string() {
            // Text has no bounds, and only ids have a table.
            if Some(column) != id {
                return Ok(None);
            }
            self.passing(&sifted.type_of_text(column)?)
        } else {
            let Some(outline) = segments.outline(segment, column)? else { return Ok(None) };
            let Some(passing) = self.passing(&outline.data_type) else { return Ok(None) };
            let bounds = outline.least.iter().zip(&outline.greatest);
            for (may, (least, greatest)) in may_pass.iter_mut().zip(bounds) {
                let next = passing.ordinals.partition_point(|range| range.end() < least);
                *may &= passing.ordinals.get(next).is_some_and(|range| range.start() <= greatest);
            }
            (may_pass.contains(&true) && outline.is_scattered()).then_some(passing)
        };
        let Some(ids) = passing.as_ref().and_then(|passing| passing.ids.as_ref()) else {
            return Ok(None);
        };
        let (mut rows, block) =
            (segments.rows_with(segment, column, ids)?, |row: &u32| *row as usize / BLOCK_ROWS);
        rows.retain(|row| may_pass[block(row)]);
        may_pass.fill(false);
        rows.iter().for_each(|row| may_pass[block(row)] = true);
        Ok(Some(rows))
    }

    fn passing(&self, stored: &DataType) -> Option<Arc<Passing>> {
        let mut known = self.by_stored_type.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, passing)) = known.iter().find(|(data_type, _)| data_type == stored) {
            return passing.clone();
        }
        let passing = self.translated(stored).map(Arc::new);
        known.push((stored.clone(), passing.clone()));
        passing
    }

    /// A column may be stored in another type than it is compared in, because the filter widens it
    /// or because its catalog has evolved. Neither changes any value that a query sees. So each
    /// constant is cast to the stored type instead. If that rounds it, its neighbours pass too.
    fn translated(&self, stored: &DataType) -> Option<Passing> {
        let compared = self.values.data_type();
        let is_comparable = stored == compared
            || (stored.is_string() && compared.is_string())
            || (stored.is_integer() && (compared.is_numeric() || compared.is_string()))
            || (stored.is_floating() && (compared.is_floating() || compared.is_integer()));
        let values = is_comparable.then(|| cast(&self.values, stored).ok())??;
        let cast_back = cast(&values, compared).ok()?;
        let mut ordinals = Vec::new();
        for row in (0..values.len()).filter(|_| !stored.is_string()) {
            match self.operator {
                // Nothing equals a null, or a number that the stored type cannot hold.
                Operator::Eq if values.is_null(row) => continue,
                _ if values.is_null(row) => return None,
                _ => {}
            }
            let slack = u64::from(*cast_back.slice(row, 1) != *self.values.slice(row, 1));
            let (least, greatest) = Outline::ordinals_of(&values.slice(row, 1))?.into_inner();
            let (least, greatest) = (least.saturating_sub(slack), greatest.saturating_add(slack));
            ordinals.push(match self.operator {
                Operator::Lt | Operator::LtEq => 0..=greatest,
                Operator::Gt | Operator::GtEq => least..=u64::MAX,
                _ => least..=greatest,
            });
        }
        ordinals.sort_unstable_by_key(|range| (*range.end(), *range.start()));
        let has_ids = self.operator == Operator::Eq && !stored.is_floating();
        let ids = has_ids.then(|| IdSet::of(&values)).flatten();
        // NaN may equal anything, and so is out of order among other values.
        ordinals.is_sorted_by_key(|range| *range.start()).then_some(Passing { ordinals, ids })
    }
}

/// Which input `value` is, if nothing has been done to it that could change a number.
fn input_of(value: &dyn PhysicalExpr, schema: &Schema) -> Option<usize> {
    if let Some(column) = value.downcast_ref::<Column>() {
        return Some(column.index());
    }
    let inner = &***value.children().first()?;
    // Floats are made canonical to be compared. Outlines allow for minus zero, and a NaN that is
    // made null only passes less.
    if is_call_of(value, NumberFunction::Canonical) {
        return input_of(inner, schema);
    }
    let to = value.downcast_ref::<CastExpr>()?.cast_type();
    let input = input_of(inner, schema)?;
    is_lossless(&inner.data_type(schema).ok()?, to).then_some(input)
}

/// Whether a cast gives the very same value, or else an error.
fn is_lossless(from: &DataType, to: &DataType) -> bool {
    let is_wider = to.primitive_width() > from.primitive_width();
    match to {
        DataType::Decimal128(_, places) => from.is_integer() && *places >= 0,
        _ if to.is_string() => from.is_string(),
        _ if to.is_floating() => is_wider && (from.is_floating() || from.is_integer()),
        _ if to.is_signed_integer() => is_wider && from.is_integer(),
        _ => is_wider && to.is_unsigned_integer() && from.is_unsigned_integer(),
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
