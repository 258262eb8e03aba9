//! Arithmetic that does not wrap round, and comparisons of [canonical](crate::canonical) values.

use std::fmt::Display;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, Float64Array, TimestampMicrosecondArray,
};
use arrow::compute::kernels::numeric::{add, mul, sub};
use arrow::compute::{CastOptions, cast, cast_with_options};
use arrow::datatypes::{
    DataType, Decimal128Type, Decimal256Type, Field, FieldRef, Float64Type, Int64Type,
    IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit, TimeUnit, UInt64Type,
};
use arrow::error::ArrowError;
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use datafusion::common::{DFSchema, Result, ScalarValue, exec_err, internal_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{
    BinaryExpr, Cast, ColumnarValue, Expr, ExprSchemable, Operator, ReturnFieldArgs,
    ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TryCast, Volatility, lit,
};
use datafusion::physical_expr_common::datum::apply;
use skyweave_error::invalid;
use skyweave_store::Lazy;

use crate::calendar::later;
use crate::canonical::{as_written, canonical, comparable};
use crate::carry;
use crate::coercion::{is_comparison, unpacked};
use crate::constants::FIRST_ROUNDED;
use crate::declared_times::{map_times, respell_constant, respelled};
use crate::fields::FIELD;
use crate::intervals::{self, WIDE_INTERVAL};
use crate::precision::{HALVES, among_integers, doubles_beside};
use crate::sort_keys::{from_keys, needs_sort_key, to_keys};
use crate::times::{check_keeps_hours, instants, tick_nanoseconds};
use crate::whole::{cut_off, remainders, rounded, shifted};

/// A function that is put into plans, and that no statement can name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum NumberFunction {
    /// The same float, but with one zero, and a null for a NaN. An interval comes to whole
    /// days and a rest, with 30 days to a month. Inside a list or a struct, all NaNs become
    /// one that is above every number, as a null is there. Any other value stays as it is.
    Canonical,
    /// An integer for a canonical float, such that the two are in the same order.
    Ordinal,
    /// The double that has this ordinal.
    FromOrdinal,
    /// `+` of integers.
    Add,
    /// `-` of integers.
    Subtract,
    /// `*` of integers.
    Multiply,
    /// A 64-bit integer or an interval as a decimal, of which any number can be added up.
    Widen,
    /// The first argument, if it fits the integer, decimal or interval type of the second.
    Narrow,
    /// The key of a `RANGE` frame, in a form that the frame's offsets cannot make overflow. An
    /// integer or a decimal becomes a [`WIDE_KEY`]. A time is given microseconds at least, so that
    /// an offset keeps its fraction. It is an error if the intervals that follow a time as
    /// arguments would take it out of its type.
    RangeKey,
    /// The double that is nearest to a decimal. A cast rounds twice, and so may miss it.
    Nearest,
    /// A difference of two times as an interval of whole days and a rest. A cast makes no days.
    InDays,
    /// A text as a [`TIME_BESIDE_DATE`]. A cast reads `20210101` as a date, but not as a time.
    TimeOrDate,
    /// Bytes for a list or a struct, such that the two are in the same order.
    SortKey,
    /// The value that has this sort key, and the type of the second argument.
    FromSortKey,
    /// A whole number as a double. It is an error if it has too many digits.
    ExactDouble,
    /// A long integer, rounded to the places in the second argument.
    Round,
    /// A long integer, cut off at the places in the second argument.
    Truncate,
    /// The remainder of a long integer by a double. A statement's `mod` is this until it has types.
    Modulo,
    /// The greatest double that is not above a long integer.
    DoubleBelow,
    /// The least double that is not below a long integer.
    DoubleAbove,
    /// A float as a decimal that compares in the same way with every integer. Any fraction
    /// becomes a half, and a NaN a null.
    AmongIntegers,
    /// `<<` of integers.
    ShiftLeft,
    /// `>>` of integers.
    ShiftRight,
    /// A time that has a zone, plus an interval.
    Later,
    /// A time, a date or the text of one as a decimal count of nanoseconds since 1970, which holds any year.
    Instant,
    /// The text of a time, in a spelling whose letters are in the order of the times. A blank
    /// becomes a null, and any other text stays as it is.
    Respell,
}

/// The type in which a date and a column of text are compared.
pub(crate) const TIME_BESIDE_DATE: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);

/// It holds any integer or 128-bit decimal exactly, and its 256 bits have room for the sum of two.
pub const WIDE_KEY: DataType = DataType::Decimal256(76, 38);

pub(crate) const UTC: &str = "+00:00";

static FUNCTIONS: Lazy<[Arc<ScalarUDF>; 26]> = Lazy::new(|| {
    use NumberFunction as F;
    let named = [
        (F::Canonical, "canonical"),
        (F::Ordinal, "ordinal"),
        (F::FromOrdinal, "from_ordinal"),
        (F::Add, "add"),
        (F::Subtract, "subtract"),
        (F::Multiply, "multiply"),
        (F::Widen, "widen"),
        (F::Narrow, "narrow"),
        (F::RangeKey, "range_key"),
        (F::Nearest, "nearest"),
        (F::InDays, "in_days"),
        (F::TimeOrDate, "time_or_date"),
        (F::SortKey, "sort_key"),
        (F::FromSortKey, "from_sort_key"),
        (F::ExactDouble, "exact_double"),
        (F::Round, "round_whole"),
        (F::Truncate, "truncate_whole"),
        (F::Modulo, "mod"),
        (F::DoubleBelow, "double_below"),
        (F::DoubleAbove, "double_above"),
        (F::AmongIntegers, "among_integers"),
        (F::ShiftLeft, "shift_left"),
        (F::ShiftRight, "shift_right"),
        (F::Later, "later"),
        (F::Instant, "instant"),
        (F::Respell, "respell"),
    ];
    named.map(|(function, name)| {
        let signature = Signature::variadic_any(Volatility::Immutable);
        Arc::new(ScalarUDF::new_from_impl(Callable { function, name, signature }))
    })
});

impl NumberFunction {
    pub(crate) fn all() -> impl Iterator<Item = Arc<ScalarUDF>> {
        FUNCTIONS.iter().cloned()
    }

    /// This function of `arguments`.
    pub fn call(self, arguments: impl Into<Vec<Expr>>) -> Expr {
        Expr::ScalarFunction(ScalarFunction::new_udf(self.function(), arguments.into()))
    }

    /// The function itself, as DataFusion takes it.
    pub fn function(self) -> Arc<ScalarUDF> {
        FUNCTIONS[self as usize].clone()
    }
}

/// `operation` with its floats comparable, if it compares any, or checked, if it might overflow.
/// If it gives a time a zone, it takes that time to be in UTC. If DataFusion would get a cast or a
/// struct's field wrong, a function of ours takes its place.
///
/// Its types must have been settled. Its operands' own operations are left as they are.
pub fn exactly(mut operation: Expr, schema: &DFSchema) -> Result<Expr> {
    use Operator as O;
    check_keeps_hours(&operation, schema)?;
    if let Some(sum) = in_local_days(&mut operation, schema)? {
        return Ok(sum);
    }
    let compared: Vec<&mut Expr> = match &mut operation {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
            O::Plus | O::Minus | O::Multiply | O::BitwiseShiftLeft | O::BitwiseShiftRight => {
                let function = match op {
                    O::Plus => NumberFunction::Add,
                    O::Minus => NumberFunction::Subtract,
                    O::BitwiseShiftLeft => NumberFunction::ShiftLeft,
                    O::BitwiseShiftRight => NumberFunction::ShiftRight,
                    _ => NumberFunction::Multiply,
                };
                if is_integer(right, schema)? && is_integer(left, schema)? {
                    return Ok(function.call([left, right].map(|of| std::mem::take(&mut **of))));
                }
                Vec::new()
            }
            O::Lt | O::LtEq | O::Gt | O::GtEq if needs_sort_key(&right.get_type(schema)?) => {
                for value in [left, right] {
                    **value = NumberFunction::SortKey.call([std::mem::take(&mut **value)]);
                }
                Vec::new()
            }
            _ if is_comparison(*op) => vec![left, right],
            _ => Vec::new(),
        },
        Expr::Negative(value) => match value.get_type(schema)? {
            whole if whole.is_integer() => {
                let zero = lit(ScalarValue::new_zero(&whole)?);
                return Ok(NumberFunction::Subtract.call([zero, std::mem::take(value)]));
            }
            _ => Vec::new(),
        },
        Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field })
            if let Some(function) = in_place_of_cast(expr, field.data_type(), schema)? =>
        {
            return Ok(function.call([std::mem::take(&mut **expr)]));
        }
        Expr::ScalarFunction(call) if call.name() == "get_field" => {
            call.func = FIELD.clone();
            Vec::new()
        }
        Expr::Cast(Cast { expr, field })
            if *field.data_type() == TIME_BESIDE_DATE
                && unpacked(&expr.get_type(schema)?).is_string() =>
        {
            return Ok(NumberFunction::TimeOrDate.call([std::mem::take(&mut **expr)]));
        }
        Expr::Cast(Cast { expr, field }) => {
            respell_constant(expr, field.data_type());
            read_as_utc(expr, field.data_type(), schema)?;
            if loses_nan(expr, field.data_type(), schema)? { vec![expr] } else { Vec::new() }
        }
        Expr::TryCast(TryCast { expr, field }) if loses_nan(expr, field.data_type(), schema)? => {
            vec![expr]
        }
        // These make a value even of a NaN.
        Expr::ScalarFunction(call) if matches!(call.name(), "power" | "iszero") => {
            call.args.iter_mut().collect()
        }
        Expr::IsNull(value) | Expr::IsNotNull(value) if value.get_type(schema)?.is_floating() => {
            vec![value]
        }
        // The default is cast to the type of the column only when the window runs.
        Expr::WindowFunction(window) if matches!(window.fun.name(), "lag" | "lead") => {
            if let [column, _, default] = &mut window.params.args[..] {
                read_as_utc(default, &column.get_type(schema)?, schema)?;
            }
            Vec::new()
        }
        Expr::Between(range) => vec![&mut range.expr, &mut range.low, &mut range.high],
        Expr::InList(among) => {
            // DataFusion takes an item for a constant if it gives one value for no rows, as a CASE
            // may, and a column may yet be replaced with one. This function always gives an array.
            for item in among.list.iter_mut().filter(|item| item.any_column_refs()) {
                if std::ptr::eq(as_written(item), item) {
                    *item = NumberFunction::Canonical.call([std::mem::take(item)]);
                }
            }
            among.list.iter_mut().chain([&mut *among.expr]).collect()
        }
        // These two panic if they are given a single decimal for no rows, as an item of a list may be.
        Expr::ScalarFunction(call) if matches!(call.name(), "floor" | "ceil") => {
            if let [number] = &mut call.args[..]
                && std::ptr::eq(as_written(number), number)
                && number.get_type(schema)?.is_decimal()
            {
                *number = NumberFunction::Canonical.call([std::mem::take(number)]);
            }
            Vec::new()
        }
        Expr::Case(case) => match &mut case.expr {
            Some(value) => {
                let choices = case.when_then_expr.iter_mut().map(|(when, _)| &mut **when);
                choices.chain([&mut **value]).collect()
            }
            None => Vec::new(),
        },
        Expr::ScalarFunction(call)
            if matches!(call.name(), "greatest" | "least")
                && let nested = call.args[0].get_type(schema)?
                && needs_sort_key(&nested) =>
        {
            let keys = call.args.drain(..).map(|value| NumberFunction::SortKey.call([value]));
            let best = call.func.call(keys.collect());
            return Ok(
                NumberFunction::FromSortKey.call([best, lit(ScalarValue::try_from(&nested)?)])
            );
        }
        Expr::ScalarFunction(call) if matches!(call.name(), "nullif" | "greatest" | "least") => {
            call.args.iter_mut().collect()
        }
        _ => Vec::new(),
    };
    for value in compared {
        *value = comparable(std::mem::take(value), schema)?;
    }
    Ok(operation)
}

/// Whether `value` is a float that is cast `to` a type which has only a null for a missing value.
fn loses_nan(value: &Expr, to: &DataType, schema: &DFSchema) -> Result<bool> {
    let has_no_nan =
        to.is_integer() || to.is_decimal() || to.is_string() || *to == DataType::Boolean;
    Ok(has_no_nan && value.get_type(schema)?.is_floating())
}

/// What takes the place of `operation`, if it moves a time that has a zone by an interval.
fn in_local_days(operation: &mut Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    use DataType::{Interval, Timestamp};
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Plus | Operator::Minus), right }) =
        operation
    else {
        return Ok(None);
    };
    // The left side may be a long sum, and asking for the type of that is slow.
    let (time, step) = match right.get_type(schema)? {
        Interval(_) if matches!(left.get_type(schema)?, Timestamp(_, Some(_))) => (left, right),
        Timestamp(_, Some(_))
            if *op == Operator::Plus && matches!(left.get_type(schema)?, Interval(_)) =>
        {
            (right, left)
        }
        _ => return Ok(None),
    };
    let [time, step] = [time, step].map(|value| std::mem::take(&mut **value));
    Ok(Some(NumberFunction::Later.call([time, if *op == Operator::Minus { -step } else { step }])))
}

fn in_place_of_cast(value: &Expr, to: &DataType, of: &DFSchema) -> Result<Option<NumberFunction>> {
    Ok(match to {
        DataType::Float64 => value.get_type(of)?.is_decimal().then_some(NumberFunction::Nearest),
        DataType::Interval(IntervalUnit::MonthDayNano) => {
            matches!(value.get_type(of)?, DataType::Duration(_)).then_some(NumberFunction::InDays)
        }
        _ => None,
    })
}

/// Arrow would take a time that names no zone for local time in the zone that it is `wanted` in.
fn read_as_utc(time: &mut Expr, wanted: &DataType, schema: &DFSchema) -> Result<()> {
    if let DataType::Timestamp(unit, Some(zone)) = wanted
        && **zone != *UTC
        && !matches!(time.get_type(schema)?, DataType::Timestamp(_, Some(_)))
    {
        let in_utc = DataType::Timestamp(*unit, Some(UTC.into()));
        *time = std::mem::take(time).cast_to(&in_utc, schema)?;
    }
    Ok(())
}

/// Asking a long sum for its type takes time in the square of its length.
fn is_integer(value: &Expr, schema: &DFSchema) -> Result<bool> {
    let is_checked = |name| matches!(name, "add" | "subtract" | "multiply");
    Ok(matches!(value, Expr::ScalarFunction(call) if is_checked(call.name()))
        || value.get_type(schema)?.is_integer())
}

fn nearest_doubles(decimals: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    /// Up to here a double holds every integer, and every power of ten.
    const EXACT: (u128, i8) = (1 << f64::MANTISSA_DIGITS, 22);
    let parse = |digits: &dyn Display, places: i8| {
        format!("{digits}e{}", -i32::from(places)).parse().unwrap_or(f64::NAN)
    };
    let doubles: Float64Array = match *decimals.data_type() {
        DataType::Decimal128(_, places) => {
            let unit: f64 = parse(&1, places.saturating_neg());
            decimals.as_primitive::<Decimal128Type>().unary(|digits| {
                let is_exact = digits.unsigned_abs() <= EXACT.0 && (0..=EXACT.1).contains(&places);
                if is_exact { digits as f64 / unit } else { parse(&digits, places) }
            })
        }
        DataType::Decimal256(_, places) => {
            decimals.as_primitive::<Decimal256Type>().unary(|digits| parse(&digits, places))
        }
        DataType::Decimal32(digits, places) | DataType::Decimal64(digits, places) => {
            return nearest_doubles(&cast(decimals, &DataType::Decimal128(digits, places))?);
        }
        _ => return cast(decimals, &DataType::Float64),
    };
    Ok(Arc::new(doubles))
}

fn exact_doubles(whole: &ArrayRef) -> Result<ArrayRef> {
    let doubles = nearest_doubles(whole)?;
    if doubles
        .as_primitive::<Float64Type>()
        .iter()
        .flatten()
        .any(|double| double.abs() >= FIRST_ROUNDED)
    {
        return exec_err!(
            "an integer that is divided, or shares a column with floats, becomes a double, which cannot hold every digit of so long an integer; for a block of ids, compare 'id - id % 1000' with the first of them; give lag a whole default; in a CASE, a UNION or coalesce, write -1 and not -1.0; or allow rounding with 'id * 1.0'"
        );
    }
    Ok(doubles)
}

/// As in PostgreSQL, the days and the rest have the same sign.
fn days_and_rest(durations: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let tick_nanoseconds = match durations.data_type() {
        DataType::Duration(unit) => tick_nanoseconds(*unit),
        _ => 1,
    };
    let day_ticks = NANOSECONDS_IN_DAY / tick_nanoseconds;
    let split = |ticks: i64| {
        let days = i32::try_from(ticks / day_ticks);
        let days = days.map_err(|_| ArrowError::ArithmeticOverflow("too many days".into()))?;
        Ok::<_, ArrowError>(IntervalMonthDayNano::new(
            0,
            days,
            ticks % day_ticks * tick_nanoseconds,
        ))
    };
    let ticks = cast(durations, &DataType::Int64)?;
    Ok(Arc::new(
        ticks.as_primitive::<Int64Type>().try_unary::<_, IntervalMonthDayNanoType, _>(split)?,
    ))
}

fn times_or_dates(texts: &ArrayRef) -> Result<ArrayRef> {
    let times: TimestampMicrosecondArray =
        map_times(texts, |time| time.and_utc().timestamp_micros())?;
    Ok(Arc::new(times))
}

/// Reverses the order of the negative numbers, and so is its own inverse.
fn flip(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

fn type_of_range_key(key: &DataType) -> DataType {
    use DataType::{Decimal32, Decimal64, Decimal128, Decimal256, Timestamp};
    match key {
        Decimal32(..) | Decimal64(..) | Decimal128(..) | Decimal256(..=38, _) => WIDE_KEY,
        // In local days, a frame's bound would go backwards when the clocks do.
        Timestamp(unit, _) => Timestamp(TimeUnit::Microsecond.max(*unit), None),
        _ if key.is_integer() => WIDE_KEY,
        _ => key.clone(),
    }
}

/// The times that come first in `arguments`, if each of the other arguments can be added to them.
fn with_room_to_move(arguments: &[ColumnarValue], wanted: &DataType) -> Result<ColumnarValue> {
    let times = arguments[0].cast_to(wanted, None)?;
    if arguments[1..].iter().any(|interval| apply(&times, interval, add).is_err()) {
        return Err(carry(invalid!(
            "a RANGE reaches beyond the times that its key's type can hold; write UNBOUNDED, or a shorter INTERVAL"
        )));
    }
    Ok(times)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Callable {
    function: NumberFunction,
    name: &'static str,
    signature: Signature,
}

impl ScalarUDFImpl for Callable {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    /// With any casts written out, or two keys of a join might have one name.
    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        Ok(format!(
            "{}({})",
            self.name,
            Vec::from_iter(arguments.iter().map(Expr::to_string)).join(", ")
        ))
    }

    fn is_strict(&self) -> bool {
        !matches!(self.function, NumberFunction::Narrow | NumberFunction::FromSortKey)
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("{} has a field, and not just a type", self.name)
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let given = call.arg_fields;
        let data_type = match self.function {
            NumberFunction::Ordinal => DataType::Int64,
            NumberFunction::FromOrdinal | NumberFunction::Nearest => DataType::Float64,
            NumberFunction::ExactDouble | NumberFunction::Modulo => DataType::Float64,
            NumberFunction::DoubleBelow | NumberFunction::DoubleAbove => DataType::Float64,
            NumberFunction::AmongIntegers => HALVES,
            NumberFunction::InDays => DataType::Interval(IntervalUnit::MonthDayNano),
            NumberFunction::TimeOrDate => TIME_BESIDE_DATE,
            NumberFunction::Widen if given[0].data_type().is_temporal() => WIDE_INTERVAL,
            NumberFunction::Widen | NumberFunction::Instant => DataType::Decimal128(38, 0),
            NumberFunction::SortKey => DataType::LargeBinary,
            NumberFunction::Respell => DataType::Utf8,
            NumberFunction::Narrow | NumberFunction::FromSortKey => given[1].data_type().clone(),
            NumberFunction::RangeKey => type_of_range_key(given[0].data_type()),
            _ => given[0].data_type().clone(),
        };
        let makes_nulls = match self.function {
            NumberFunction::Respell | NumberFunction::Ordinal | NumberFunction::AmongIntegers => {
                true
            }
            NumberFunction::Canonical => unpacked(given[0].data_type()).is_floating(),
            NumberFunction::Instant | NumberFunction::TimeOrDate => {
                unpacked(given[0].data_type()).is_string()
            }
            _ => false,
        };
        let is_nullable = makes_nulls || given.iter().any(|field| field.is_nullable());
        Ok(Arc::new(Field::new(self.name, data_type, is_nullable)))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (arguments, wanted) = (&call.args, call.return_type());
        let each = |map: &dyn Fn(&ArrayRef) -> Result<ArrayRef, ArrowError>| {
            Ok(ColumnarValue::Array(map(&arguments[0].to_array(call.number_rows)?)?))
        };
        let second = || arguments[1].to_array(call.number_rows);
        let result: Result<_> = match self.function {
            NumberFunction::Round => each(&|numbers| rounded(numbers, &second()?, true)),
            NumberFunction::Truncate if wanted.is_floating() => {
                each(&|numbers| cut_off(numbers, &second()?))
            }
            NumberFunction::Truncate => each(&|numbers| rounded(numbers, &second()?, false)),
            NumberFunction::Modulo => each(&|numbers| remainders(numbers, &second()?)),
            NumberFunction::ShiftLeft => each(&|numbers| shifted(numbers, &second()?, true)),
            NumberFunction::ShiftRight => each(&|numbers| shifted(numbers, &second()?, false)),
            NumberFunction::DoubleBelow => each(&|integers| doubles_beside(integers, false)),
            NumberFunction::DoubleAbove => each(&|integers| doubles_beside(integers, true)),
            NumberFunction::AmongIntegers => each(&among_integers),
            NumberFunction::Canonical => match &arguments[0] {
                // A constant stays one, or each comparison with it would first repeat it for every row.
                // On no rows it may be only what a `CASE` gives, which a list must not take for one.
                ColumnarValue::Scalar(constant) if wanted.is_floating() && call.number_rows > 0 => {
                    let one = canonical(&constant.to_array()?)?;
                    datafusion::common::ScalarValue::try_from_array(&one, 0).map(Into::into)
                }
                _ => each(&canonical),
            },
            NumberFunction::Ordinal => each(&|floats| {
                let doubles = canonical(&cast(floats, &DataType::Float64)?)?;
                let ordinal = |double: f64| flip(double.to_bits().cast_signed());
                Ok(Arc::new(doubles.as_primitive::<Float64Type>().unary::<_, Int64Type>(ordinal)))
            }),
            NumberFunction::FromOrdinal => each(&|ordinals| {
                let double = |ordinal| f64::from_bits(flip(ordinal).cast_unsigned());
                Ok(Arc::new(ordinals.as_primitive::<Int64Type>().unary::<_, Float64Type>(double)))
            }),
            NumberFunction::Nearest => each(&nearest_doubles),
            NumberFunction::Later => return each(&|times| later(times, &second()?)),
            NumberFunction::Instant => return each(&instants),
            NumberFunction::Respell => return each(&respelled),
            NumberFunction::InDays => each(&days_and_rest),
            NumberFunction::SortKey => return each(&|values| to_keys(&canonical(values)?)),
            NumberFunction::FromSortKey => return each(&|keys| from_keys(keys, wanted)),
            NumberFunction::ExactDouble => {
                return exact_doubles(&arguments[0].to_array(call.number_rows)?).map(Into::into);
            }
            NumberFunction::TimeOrDate => {
                return times_or_dates(&arguments[0].to_array(call.number_rows)?).map(Into::into);
            }
            NumberFunction::Add => apply(&arguments[0], &arguments[1], add),
            NumberFunction::Subtract => apply(&arguments[0], &arguments[1], sub),
            NumberFunction::Multiply => apply(&arguments[0], &arguments[1], mul),
            NumberFunction::Widen if *wanted == WIDE_INTERVAL => {
                each(&|spans| Ok(intervals::to_wide(spans)))
            }
            NumberFunction::Narrow if wanted.is_temporal() => each(&intervals::from_wide),
            NumberFunction::Widen => each(&|whole| {
                let wide: Decimal128Array = match whole.as_primitive_opt::<UInt64Type>() {
                    Some(unsigned) => unsigned.unary(i128::from),
                    None => whole.as_primitive::<Int64Type>().unary(i128::from),
                };
                Ok(Arc::new(wide.with_data_type(wanted.clone())))
            }),
            NumberFunction::RangeKey if wanted.is_temporal() => {
                return with_room_to_move(arguments, wanted);
            }
            NumberFunction::Narrow | NumberFunction::RangeKey => each(&|numbers| {
                cast_with_options(
                    numbers,
                    wanted,
                    &CastOptions { safe: false, ..Default::default() },
                )
            }),
        };
        let (number, wider) = match wanted.is_decimal() {
            true => ("a decimal", "DOUBLE"),
            false => ("an integer", "DOUBLE or DECIMAL(38, 0)"),
        };
        result.map_err(|cause| {
            let cause = cause.strip_backtrace();
            carry(invalid!("{number} overflowed ({cause}); compute with {wider} instead"))
        })
    }
}
