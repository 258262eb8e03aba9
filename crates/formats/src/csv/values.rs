//! Which types can hold a field without changing it, and the columns of those types.

use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanBuilder, Float64Builder, Int64Builder, StringBuilder, UInt64Builder,
};
use arrow::datatypes::DataType;
use skyweave_batch::is_sure_placeholder;
pub(crate) use skyweave_batch::{is_label, is_placeholder};

/// What the fields of a column have been like so far.
#[derive(Clone, Copy)]
pub(crate) struct Fit {
    /// What is true of every value. A missing one has no say in this.
    every: u8,
    /// What is true of some field.
    some: u8,
    /// The fewest and the most digits of a whole number, and the most of one with leading zeros.
    fewest_digits: u8,
    most_digits: u8,
    padded_digits: u8,
}

const SIGNED: u8 = 1;
const UNSIGNED: u8 = 2;
const WHOLE: u8 = 4;
const FLOAT: u8 = 8;
const BOOLEAN: u8 = 16;
/// As integers, `+12` and `12` would become the same, so a column of them must keep to one style.
const NEVER_PLUS: u8 = 32;
const ALWAYS_PLUS: u8 = 64;

/// A placeholder that could be real text, such as the name `NA` or the flags `---`.
const DOUBTFUL: u8 = 1;
const NAN: u8 = 2;
/// One of the [`FIRST_PLACEHOLDERS`].
const FIRST_PLACEHOLDER: u8 = 4;
/// A number or a placeholder that [`Fit::literal_type`] takes for text.
const LITERAL_TEXT: u8 = 8;
/// A minus sign or a decimal point, which a label of digits would not have.
const NUMERIC_SIGN: u8 = 16;
const PLUS: u8 = 32;
/// A number that would not come back from a double as it was written, such as `1.10` or `1E5`.
const RESPELT: u8 = 64;

/// The placeholders that every release has known.
const FIRST_PLACEHOLDERS: [&str; 9] =
    ["null", "NULL", "Null", "None", "NA", "N/A", "n/a", "\\N", "--"];

impl Fit {
    /// The fit of a column with no values.
    pub(crate) const ANY: Self =
        Self { every: u8::MAX, some: 0, fewest_digits: u8::MAX, most_digits: 0, padded_digits: 0 };
    pub(crate) const ONLY_TEXT: Self = Self { every: 0, ..Self::ANY };

    pub(crate) fn admit(&mut self, field: &str) {
        if self.every == 0 || field.is_empty() {
            return;
        }
        let unsigned = field.strip_prefix(['-', '+']).unwrap_or(field).as_bytes();
        let (digits, rest) = unsigned.split_at(leading_digits(unsigned));
        match rest {
            [] if !digits.is_empty() => self.admit_whole(field, digits),
            // Most fields are like this, and need not be parsed to be known for finite numbers.
            [b'.', fraction @ ..]
                if (1..300).contains(&digits.len())
                    && leading_digits(fraction) == fraction.len() =>
            {
                self.every &= FLOAT;
                // pandas and NumPy give whole numbers a point.
                let is_whole = fraction.iter().all(|&digit| digit == b'0');
                let is_respelt = matches!(fraction, [_, .., b'0'])
                    || matches!(digits, [b'0', _, ..])
                    || digits.len() + fraction.len() > 1 + f64::DIGITS as usize;
                self.some |= NUMERIC_SIGN | bit_if(is_respelt && !is_whole, RESPELT);
            }
            _ => self.admit_rarer(field, unsigned),
        }
    }

    fn admit_whole(&mut self, field: &str, digits: &[u8]) {
        let Ok(value) = field.parse::<i128>() else { return self.every = 0 };
        let length = u8::try_from(digits.len()).unwrap_or(u8::MAX);
        self.fewest_digits = self.fewest_digits.min(length);
        self.most_digits = self.most_digits.max(length);
        if let [b'0', _, ..] = digits {
            self.padded_digits = self.padded_digits.max(length);
        }
        let (size, is_negative) = (value.unsigned_abs(), field.starts_with('-'));
        let float_holds_it =
            size.leading_zeros() + size.trailing_zeros() + f64::MANTISSA_DIGITS >= u128::BITS;
        self.some |= bit_if(is_negative, NUMERIC_SIGN) | bit_if(field.starts_with('+'), PLUS);
        // Only a float keeps the sign of `-0`, which matters in the degrees of a declination.
        self.every &= bit_if(float_holds_it, FLOAT)
            | bit_if(
                !(is_negative && value == 0),
                WHOLE
                    | bit_if(i64::try_from(value).is_ok(), SIGNED)
                    | bit_if(u64::try_from(value).is_ok(), UNSIGNED)
                    | bit_if(!field.starts_with('+'), NEVER_PLUS)
                    | bit_if(field.starts_with('+') || value <= 0, ALWAYS_PLUS),
            );
    }

    fn admit_rarer(&mut self, field: &str, unsigned: &[u8]) {
        match field.parse::<f64>() {
            Ok(value) if value.is_nan() => self.some |= NAN,
            // `12e345` is a name. Only `inf`, spelt out, may be other than finite.
            Ok(value) => {
                self.some |= bit_if(!field.contains("e+"), RESPELT);
                self.every &= bit_if(value.is_finite() || unsigned[0].is_ascii_alphabetic(), FLOAT);
            }
            Err(_) if boolean(field).is_some() => self.every &= BOOLEAN,
            Err(_) if is_placeholder(field) => {
                let is_first = FIRST_PLACEHOLDERS.contains(&field);
                self.some |= bit_if(!is_sure_placeholder(field), DOUBTFUL)
                    | if is_first { FIRST_PLACEHOLDER } else { LITERAL_TEXT };
            }
            Err(_) => match respelt(field) {
                Some(number) => {
                    self.some |= LITERAL_TEXT;
                    self.admit(&number);
                }
                None => self.every = 0,
            },
        }
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.every &= other.every;
        self.some |= other.some;
        self.fewest_digits = self.fewest_digits.min(other.fewest_digits);
        self.most_digits = self.most_digits.max(other.most_digits);
        self.padded_digits = self.padded_digits.max(other.padded_digits);
    }

    /// The narrowest type that changes no value, if leading zeros are only padding.
    pub(super) fn data_type(self) -> DataType {
        match self.every {
            u8::MAX if self.some & DOUBTFUL != 0 => DataType::Utf8,
            u8::MAX if self.has_nan() => DataType::Float64,
            every => narrowest(every),
        }
    }

    /// The same for values that are known to be amounts, so that a `+` means nothing either.
    pub(super) fn type_of_amounts(self) -> DataType {
        let is_whole = self.every & WHOLE != 0;
        Self { every: self.every | bit_if(is_whole, NEVER_PLUS), ..self }.data_type()
    }

    /// The type if `nan` is a value, leading zeros are kept, and few placeholders are known. The
    /// folders of the partition column `name` are read so.
    pub(crate) fn literal_type(self, name: &str) -> DataType {
        let every = if self.has_nan() { self.every & FLOAT } else { self.every };
        let has_only_placeholders = every == u8::MAX && self.some & FIRST_PLACEHOLDER != 0;
        let is_text = has_only_placeholders || self.is_padded() || self.some & LITERAL_TEXT != 0;
        if is_text || self.would_change_ids(name) { DataType::Utf8 } else { narrowest(every) }
    }

    /// Whether the column `name` has ids that numbers would change. The images `1.1` and `1.10` of a
    /// lensed galaxy are two.
    pub(super) fn would_change_ids(self, name: &str) -> bool {
        (self.would_be_respelt() || self.has_plus()) && skyweave_batch::names_an_id(name)
    }

    /// Whether it has values, and all are numbers or all are booleans.
    pub(super) fn is_typed(self) -> bool {
        self.every != 0 && self.every != u8::MAX
    }

    pub(super) fn has_text(self) -> bool {
        self.every == 0
    }

    pub(super) fn has_nan(self) -> bool {
        self.some & NAN != 0
    }

    /// Whether doubles would lose the way in which some value is written.
    pub(super) fn would_be_respelt(self) -> bool {
        self.some & RESPELT != 0
    }

    /// Whether some field may be a word for a missing value.
    pub(super) fn has_placeholders(self) -> bool {
        self.some & (NAN | FIRST_PLACEHOLDER | LITERAL_TEXT) != 0
    }

    /// Whether some whole number has a `+`.
    pub(super) fn has_plus(self) -> bool {
        self.some & PLUS != 0
    }

    /// Whether some whole number has leading zeros.
    pub(super) fn is_padded(self) -> bool {
        self.padded_digits > 0
    }

    /// How many digits each value has, if all are whole numbers of one width with no signs.
    pub(super) fn only_width(self) -> Option<u8> {
        let is_even = self.every & WHOLE != 0 && self.fewest_digits == self.most_digits;
        (is_even && self.some & (PLUS | NUMERIC_SIGN) == 0).then_some(self.most_digits)
    }

    /// Whether the values show leading zeros to be padding: some have a sign or a point, or have
    /// outgrown the one width to which the others are padded. Codes of a fixed width show neither,
    /// and `007` beside `7` must stay another value.
    pub(super) fn shows_numbers(self) -> bool {
        self.some & NUMERIC_SIGN != 0
            || (self.padded_digits == self.fewest_digits && self.most_digits > self.fewest_digits)
    }
}

/// The type for values of which all the bits of `every` are true.
fn narrowest(every: u8) -> DataType {
    let all = |bit| every & bit != 0;
    let has_one_style = all(NEVER_PLUS) || all(ALWAYS_PLUS);
    if all(SIGNED) && has_one_style {
        DataType::Int64
    } else if all(UNSIGNED) && has_one_style {
        DataType::UInt64
    } else if all(FLOAT) && !all(WHOLE) {
        DataType::Float64
    } else if all(BOOLEAN) {
        DataType::Boolean
    } else {
        DataType::Utf8
    }
}

fn bit_if(holds: bool, bit: u8) -> u8 {
    if holds { bit } else { 0 }
}

fn leading_digits(text: &[u8]) -> usize {
    text.iter().position(|byte| !byte.is_ascii_digit()).unwrap_or(text.len())
}

/// The usual spelling of a number that has a typographic minus, or Fortran's `D` for its exponent.
fn respelt(field: &str) -> Option<String> {
    let mut number = field.replace('−', "-");
    if number.contains('.') {
        number = number.replace("D+", "E+").replace("D-", "E-");
        number = number.replace("d+", "e+").replace("d-", "e-");
    }
    number.parse::<f64>().is_ok_and(f64::is_finite).then_some(number)
}

fn boolean(field: &str) -> Option<bool> {
    match field {
        "true" | "True" | "TRUE" => Some(true),
        "false" | "False" | "FALSE" => Some(false),
        _ => None,
    }
}

/// A column that is being filled.
pub(crate) enum Column {
    Signed(Int64Builder),
    Unsigned(UInt64Builder),
    Float(Float64Builder),
    Boolean(BooleanBuilder),
    Text(StringBuilder),
}

impl Column {
    pub(crate) fn new(data_type: &DataType, rows: usize) -> Self {
        match data_type {
            DataType::Int64 => Self::Signed(Int64Builder::with_capacity(rows)),
            DataType::UInt64 => Self::Unsigned(UInt64Builder::with_capacity(rows)),
            DataType::Float64 => Self::Float(Float64Builder::with_capacity(rows)),
            DataType::Boolean => Self::Boolean(BooleanBuilder::with_capacity(rows)),
            _ => Self::Text(StringBuilder::with_capacity(rows, rows)),
        }
    }

    /// Appends a field, or returns `None` if it is not of this column's type.
    pub(crate) fn push(&mut self, field: &str) -> Option<()> {
        match self {
            Self::Signed(column) => column.append_option(number(field)?),
            Self::Unsigned(column) => column.append_option(number(field)?),
            Self::Float(column) => {
                column.append_option(number::<f64>(field)?.filter(|x| !x.is_nan()))
            }
            Self::Boolean(column) => match boolean(field) {
                None if !field.is_empty() && !is_placeholder(field) => return None,
                value => column.append_option(value),
            },
            Self::Text(column) => column.append_option((!field.is_empty()).then_some(field)),
        }
        Some(())
    }

    pub(crate) fn finish(self) -> ArrayRef {
        match self {
            Self::Signed(mut column) => Arc::new(column.finish()),
            Self::Unsigned(mut column) => Arc::new(column.finish()),
            Self::Float(mut column) => Arc::new(column.finish()),
            Self::Boolean(mut column) => Arc::new(column.finish()),
            Self::Text(mut column) => Arc::new(column.finish()),
        }
    }
}

/// The number in `field`, which may be missing, unless it holds something else.
pub(crate) fn number<T: FromStr>(field: &str) -> Option<Option<T>> {
    match field.parse() {
        Ok(value) => Some(Some(value)),
        Err(_) if field.is_empty() || is_placeholder(field) => Some(None),
        Err(_) => respelt(field)?.parse().ok().map(Some),
    }
}

/// Whether `field` is a number such as `1,5` or `1.200,5`.
pub(crate) fn has_decimal_comma(field: &str) -> bool {
    field.contains(',') && field.replace('.', "").replacen(',', ".", 1).parse::<f64>().is_ok()
}
