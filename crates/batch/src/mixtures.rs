//! The marks of a column that text files gave numbers, and that is text all the same.
//!
//! As text, `9.5` comes after `100`. A query therefore refuses to put a marked column in order. The
//! batches of a catalog are judged as one text file with all their rows would be.

use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowNumericType, AsArray};
use arrow::compute::{max, min};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type, Int64Type, UInt64Type};
use skyweave_ledger::Seen;

use crate::evolve::Column;
use crate::{is_label, names_an_id};

/// The key of a field's metadata that marks text in which a file had numbers too. It gives one word.
pub const NUMBERS_AND_WORDS: &str = "numbers_and_words";

/// Stands for that word if there is none, and the numbers are of several widths, as `007` and `10` are.
pub const UNEVEN_NUMBERS: &str = "007";

/// The key that gives the width of codes such as `007` and `123`. They sort rightly among themselves.
pub const PADDED_TO: &str = "padded_to";

/// The key that marks integers of which some had leading zeros. As text they would be other codes.
pub const LOST_ZEROS: &str = "lost_zeros";

/// The key that marks a column whose type is settled, in a table whose others were guessed. It is not stored.
pub const SETTLED_TYPE: &str = "settled_type";

/// If `theirs` leaves our column of text with both numbers and words, one of those words, or an empty
/// one if none is known.
pub(crate) fn new_mixture<'a>(
    ours: Column<'_>,
    theirs: &'a Field,
    kind: &DataType,
) -> Option<&'a str> {
    let has_numbers =
        !ours.is_empty() && [&**ours.field, theirs].iter().any(|it| it.data_type().is_integer());
    let word = theirs.metadata().get(NUMBERS_AND_WORDS).map(String::as_str);
    word.or(has_numbers.then_some("")).filter(|_| kind.is_string() && may_be_marked(ours))
}

fn may_be_marked(column: Column<'_>) -> bool {
    column.is_guessed()
        && !column.field.metadata().contains_key(NUMBERS_AND_WORDS)
        && !is_label(column.field.name())
}

/// The `column` with its mark, if it lacks one and has come to hold numbers of several widths as text.
pub(crate) fn newly_uneven(column: Column<'_>) -> Option<FieldRef> {
    let is_uneven = column.field.data_type().is_string() && column.seen.has(Seen::UNEVEN);
    (is_uneven && may_be_marked(column)).then(|| {
        let mut field = Field::clone(column.field);
        field.metadata_mut().insert(NUMBERS_AND_WORDS.into(), UNEVEN_NUMBERS.into());
        Arc::new(field)
    })
}

/// Whether a field has either mark.
pub fn is_numeric_text(field: &Field) -> bool {
    [NUMBERS_AND_WORDS, PADDED_TO].iter().any(|&key| field.metadata().contains_key(key))
}

/// A column whose sender has said that it is text.
pub(crate) fn unmarked(field: &Field) -> FieldRef {
    let mut field = field.clone();
    field.metadata_mut().retain(|key, _| key != NUMBERS_AND_WORDS && key != PADDED_TO);
    Arc::new(field)
}

/// What was `seen` in these `values`, with how their numbers are written. They were `given` by a text
/// file, and are to be `stored` so.
pub(crate) fn with_form(seen: Seen, values: &ArrayRef, [given, stored]: [&Field; 2]) -> Seen {
    if let Some(width) =
        only_width::<Int64Type>(values).or_else(|| only_width::<UInt64Type>(values))
    {
        return seen.of_width(width);
    }
    if let Some(numbers) = values.as_primitive_opt::<Float64Type>() {
        // As text, a smaller one would get an exponent.
        let has_fraction = |number: f64| number.abs() >= 1e-4 && number.fract().abs() > 0.0;
        let are_names = names_an_id(stored.name()) && numbers.iter().flatten().all(has_fraction);
        return if are_names { seen.of_fractions() } else { seen };
    }
    let mark = given.metadata().get(NUMBERS_AND_WORDS).map(String::as_str);
    let texts = values.as_string_opt::<i32>().into_iter().flatten().flatten();
    let is_number = |text: &&str| text.parse().is_ok_and(f64::is_finite);
    // Numbers that join text of no known width must at least agree with each other.
    let first = || texts.clone().find(is_number).map(str::len);
    let width = padding(stored).or_else(|| (mark == Some("")).then(first)?);
    let has_other_width = width.is_some_and(|width| {
        let is_code =
            |text: &str| text.len() == width && text.bytes().all(|it| it.is_ascii_digit());
        texts.clone().any(|text| !is_code(text) && is_number(&text))
    });
    if has_other_width || mark == Some(UNEVEN_NUMBERS) { seen.with(Seen::UNEVEN) } else { seen }
}

/// How many digits each of `values` has, if they are integers of one width, and none is negative.
fn only_width<T: ArrowNumericType<Native: TryInto<u64>>>(values: &ArrayRef) -> Option<u8> {
    let numbers = values.as_primitive_opt::<T>()?;
    let digits =
        |number: Option<T::Native>| Some(number?.try_into().ok()?.max(1).ilog10() as u8 + 1);
    digits(min(numbers)).filter(|&least| Some(least) == digits(max(numbers)))
}

/// Whether a `column` has integers that become text in `joined`, and are not known to be of its width.
pub(crate) fn becomes_uneven(column: Column<'_>, joined: &Field) -> bool {
    joined.data_type().is_string()
        && column.field.data_type().is_integer()
        && !column.is_empty()
        && column.seen.width().is_none_or(|width| Some(width) != padding(joined))
}

fn padding(field: &Field) -> Option<usize> {
    field.metadata().get(PADDED_TO)?.parse().ok()
}
