//! Variances, correlations and regressions that keep their digits, in groups and across pieces.
//!
//! DataFusion's `corr` of a group adds up raw squares, which leaves nothing of the spread of Julian
//! dates. Its others round the mean as they merge two pieces, so that a constant seems to vary, and
//! gets a slope. Here all of them share one state and one way to merge it: that of Chan, Golub and
//! LeVeque, on distances from the first value.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Float64Array, ListArray};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::SessionStateDefaults;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature,
};

use crate::xor::Xor;

/// DataFusion's aggregates, with ours in the places of those that they replace.
pub fn aggregates() -> Vec<Arc<AggregateUDF>> {
    let replace = |theirs: Arc<AggregateUDF>| match Statistic::called(theirs.name()) {
        Some(statistic) => Arc::new(AggregateUDF::new_from_impl(Function { statistic, theirs })),
        None if theirs.name() == "bit_xor" => Arc::new(AggregateUDF::new_from_impl(Xor(theirs))),
        None => theirs,
    };
    SessionStateDefaults::default_aggregate_functions().into_iter().map(replace).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Statistic {
    Variance { is_of_sample: bool },
    Deviation { is_of_sample: bool },
    Covariance { is_of_sample: bool },
    Correlation,
    Slope,
    Intercept,
    Determination,
}

impl Statistic {
    fn called(name: &str) -> Option<Self> {
        let is_of_sample = !name.ends_with("_pop");
        Some(match name {
            "var" | "var_pop" => Self::Variance { is_of_sample },
            "stddev" | "stddev_pop" => Self::Deviation { is_of_sample },
            "covar_samp" | "covar_pop" => Self::Covariance { is_of_sample },
            "corr" => Self::Correlation,
            "regr_slope" => Self::Slope,
            "regr_intercept" => Self::Intercept,
            "regr_r2" => Self::Determination,
            _ => return None,
        })
    }

    /// How many of the numbers of [`Moments`] it needs. The others are about a second argument.
    fn width(self) -> usize {
        if matches!(self, Self::Variance { .. } | Self::Deviation { .. }) { 4 } else { WIDTH }
    }

    /// It is null wherever the standard says so.
    fn of(self, Moments { count, y, x, products }: Moments) -> Option<f64> {
        let mean = |total: f64, is_of_sample: bool| {
            let count = count - f64::from(is_of_sample);
            (count > 0.0).then(|| total / count)
        };
        let slope = (x.squares != 0.0).then(|| products / x.squares);
        let correlation = slope
            .filter(|_| y.squares != 0.0)
            .map(|_| (products / x.squares.sqrt() / y.squares.sqrt()).clamp(-1.0, 1.0));
        match self {
            Self::Variance { is_of_sample } => mean(y.squares, is_of_sample),
            Self::Deviation { is_of_sample } => mean(y.squares, is_of_sample).map(f64::sqrt),
            Self::Covariance { is_of_sample } => mean(products, is_of_sample),
            Self::Correlation => correlation,
            Self::Slope => slope,
            Self::Intercept => slope.map(|slope| y.origin + y.mean - slope * (x.origin + x.mean)),
            Self::Determination => slope.map(|_| correlation.map_or(1.0, |r| r * r)),
        }
    }
}

/// How the values of one argument are spread.
#[derive(Clone, Copy)]
struct Spread {
    /// One of the values.
    origin: f64,
    /// Their mean distance from it.
    mean: f64,
    /// The sum of the squares of their distances from the mean.
    squares: f64,
}

/// All that is kept of some rows. `y` is the first argument, as in `regr_slope(y, x)`.
#[derive(Clone, Copy)]
struct Moments {
    count: f64,
    y: Spread,
    x: Spread,
    /// The sum of the products of the two distances from the mean.
    products: f64,
}

const WIDTH: usize = 8;

impl Moments {
    fn of_row(y: f64, x: f64) -> Self {
        let spread = |origin: f64| Spread {
            origin,
            mean: 0.0,
            squares: if origin.is_finite() { 0.0 } else { f64::NAN },
        };
        let (y, x) = (spread(y), spread(x));
        Self { count: 1.0, y, x, products: y.squares + x.squares }
    }

    /// Whatever `numbers` leaves out is zero.
    fn read(numbers: impl Fn(usize) -> Option<f64>) -> Self {
        let at = |place| numbers(place).unwrap_or(0.0);
        let spread = |from| Spread { origin: at(from), mean: at(from + 1), squares: at(from + 2) };
        Self { count: at(0), y: spread(1), x: spread(4), products: at(7) }
    }

    fn numbers(self) -> [f64; WIDTH] {
        let Self { count, y, x, products } = self;
        [count, y.origin, y.mean, y.squares, x.origin, x.mean, x.squares, products]
    }

    fn merge(self, other: Self) -> Self {
        if self.count == 0.0 || other.count == 0.0 {
            return if self.count == 0.0 { other } else { self };
        }
        let count = self.count + other.count;
        let share = other.count / count;
        let weight = self.count * share;
        let merge = |ours: Spread, theirs: Spread| {
            let gap = (theirs.origin - ours.origin) + (theirs.mean - ours.mean);
            let squares = ours.squares + theirs.squares + gap * gap * weight;
            (Spread { origin: ours.origin, mean: ours.mean + gap * share, squares }, gap)
        };
        let ((y, y_gap), (x, x_gap)) = (merge(self.y, other.y), merge(self.x, other.x));
        Self { count, y, x, products: self.products + other.products + y_gap * x_gap * weight }
    }
}

/// The moments of each group, one after another. Without `GROUP BY` there is one group.
#[derive(Debug)]
struct Groups {
    statistic: Statistic,
    numbers: Vec<f64>,
}

impl Groups {
    fn new(statistic: Statistic, groups: usize) -> Self {
        Self { statistic, numbers: vec![0.0; groups * statistic.width()] }
    }

    fn add(&mut self, group: usize, more: Moments) {
        let width = self.statistic.width();
        let kept = &mut self.numbers[group * width..][..width];
        let merged = Moments::read(|place| kept.get(place).copied()).merge(more);
        kept.copy_from_slice(&merged.numbers()[..width]);
    }

    fn add_rows(
        &mut self,
        arguments: &[ArrayRef],
        wanted: Option<&BooleanArray>,
        group_of: impl Fn(usize) -> usize,
    ) {
        let [y, x] = [0, arguments.len() - 1].map(|at| arguments[at].as_primitive::<Float64Type>());
        for row in 0..y.len() {
            let is_wanted = wanted.is_none_or(|wanted| wanted.is_valid(row) && wanted.value(row));
            if is_wanted && y.is_valid(row) && x.is_valid(row) {
                self.add(group_of(row), Moments::of_row(y.value(row), x.value(row)));
            }
        }
    }

    fn add_states(&mut self, states: &[ArrayRef], group_of: impl Fn(usize) -> usize) {
        let states = Vec::from_iter(states.iter().map(|state| state.as_primitive::<Float64Type>()));
        for row in 0..states[0].len() {
            self.add(group_of(row), Moments::read(|place| Some(states.get(place)?.value(row))));
        }
    }

    fn take(&mut self, groups: EmitTo) -> Vec<f64> {
        let numbers = match groups {
            EmitTo::All => EmitTo::All,
            EmitTo::First(groups) => EmitTo::First(groups * self.statistic.width()),
        };
        numbers.take_needed(&mut self.numbers)
    }
}

impl GroupsAccumulator for Groups {
    fn update_batch(
        &mut self,
        arguments: &[ArrayRef],
        group_of: &[usize],
        wanted: Option<&BooleanArray>,
        groups: usize,
    ) -> Result<()> {
        self.numbers.resize(groups * self.statistic.width(), 0.0);
        self.add_rows(arguments, wanted, |row| group_of[row]);
        Ok(())
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        group_of: &[usize],
        groups: usize,
    ) -> Result<()> {
        self.numbers.resize(groups * self.statistic.width(), 0.0);
        self.add_states(states, |row| group_of[row]);
        Ok(())
    }

    fn evaluate(&mut self, groups: EmitTo) -> Result<ArrayRef> {
        let (numbers, statistic) = (self.take(groups), self.statistic);
        let of_group = |kept: &[f64]| statistic.of(Moments::read(|place| kept.get(place).copied()));
        Ok(Arc::new(Float64Array::from_iter(numbers.chunks(statistic.width()).map(of_group))))
    }

    fn state(&mut self, groups: EmitTo) -> Result<Vec<ArrayRef>> {
        let (numbers, width) = (self.take(groups), self.statistic.width());
        let column =
            |place| Float64Array::from_iter_values(numbers.chunks(width).map(|of| of[place]));
        Ok((0..width).map(|place| Arc::new(column(place)) as ArrayRef).collect())
    }

    fn convert_to_state(
        &self,
        arguments: &[ArrayRef],
        wanted: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let mut each_row = Self::new(self.statistic, arguments[0].len());
        each_row.add_rows(arguments, wanted, |row| row);
        GroupsAccumulator::state(&mut each_row, EmitTo::All)
    }

    fn size(&self) -> usize {
        size_of_val(self) + self.numbers.capacity() * size_of::<f64>()
    }
}

impl Accumulator for Groups {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        self.add_rows(arguments, None, |_| 0);
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.add_states(states, |_| 0);
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.statistic.of(Moments::read(|place| self.numbers.get(place).copied())).into())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(self.numbers.iter().map(|&number| number.into()).collect())
    }

    fn size(&self) -> usize {
        GroupsAccumulator::size(self)
    }
}

/// The values of a `DISTINCT`, by their bits. Its state is a list of them.
#[derive(Debug)]
struct Distinct {
    statistic: Statistic,
    values: HashSet<u64>,
}

impl Accumulator for Distinct {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        let values = arguments[0].as_primitive::<Float64Type>().iter().flatten();
        self.values.extend(values.map(f64::to_bits));
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        let mut lists = states[0].as_list::<i32>().iter().flatten();
        lists.try_for_each(|values| self.update_batch(&[values]))
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut values = Vec::from_iter(self.values.iter().copied());
        // The order of a set differs from one run to the next, and so would the last bits.
        values.sort_unstable();
        let rows = values.into_iter().map(f64::from_bits).map(|it| Moments::of_row(it, it));
        Ok(rows.reduce(Moments::merge).and_then(|all| self.statistic.of(all)).into())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let values = self.values.iter().map(|&bits| Some(f64::from_bits(bits)));
        let list = ListArray::from_iter_primitive::<Float64Type, _, _>([Some(values)]);
        Ok(vec![ScalarValue::List(Arc::new(list))])
    }

    fn size(&self) -> usize {
        size_of_val(self) + self.values.capacity() * (size_of::<u64>() + 1)
    }
}

/// It has the names and the arguments of `theirs`.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Function {
    statistic: Statistic,
    theirs: Arc<AggregateUDF>,
}

impl AggregateUDFImpl for Function {
    fn name(&self) -> &str {
        self.theirs.name()
    }

    fn aliases(&self) -> &[String] {
        self.theirs.aliases()
    }

    fn signature(&self) -> &Signature {
        self.theirs.signature()
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        if call.is_distinct {
            let values = DataType::new_list(DataType::Float64, true);
            return Ok(vec![Arc::new(Field::new(format!("{}[values]", call.name), values, true))]);
        }
        let field = |place| Field::new(format!("{}[{place}]", call.name), DataType::Float64, true);
        Ok((0..self.statistic.width()).map(field).map(Arc::new).collect())
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if call.is_distinct {
            return Ok(Box::new(Distinct { statistic: self.statistic, values: HashSet::new() }));
        }
        Ok(Box::new(Groups::new(self.statistic, 1)))
    }

    fn groups_accumulator_supported(&self, call: AccumulatorArgs) -> bool {
        !call.is_distinct
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Groups::new(self.statistic, 0)))
    }
}
