//! Columns that only some batches have, whose values follow from each row's id.

use arrow::array::{ArrayRef, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::DataType;

use crate::dice::Dice;

/// One such column, in the type that one batch gives it.
#[derive(Clone, Copy)]
pub(crate) struct Extra {
    pub(crate) number: usize,
    width: usize,
}

impl Extra {
    pub(crate) const COUNT: usize = 4;

    /// One or two different columns.
    pub(crate) fn draw(dice: &Dice) -> Vec<Self> {
        let one = |_| Self { number: dice.within(0..Self::COUNT), width: dice.within(0..3) };
        let mut drawn = Vec::from_iter((0..dice.within(1..3)).map(one));
        drawn.dedup_by_key(|extra| extra.number);
        drawn
    }

    pub(crate) fn name(number: usize) -> String {
        format!("extra{number}")
    }

    /// No narrower type holds this, and no other column has it.
    pub(crate) fn value(self, id: i64) -> f64 {
        (id % 1000 + 1000 * self.number as i64) as f64 + [0.0, 100_000.0, 0.1][self.width]
    }

    pub(crate) fn column(self, ids: impl Iterator<Item = i64>) -> (String, ArrayRef) {
        let values = Float64Array::from_iter_values(ids.map(|id| self.value(id)));
        let kind = &[DataType::Int16, DataType::Int32, DataType::Float64][self.width];
        (Self::name(self.number), cast(&values, kind).expect("the values fit their type"))
    }
}
