//! Floats in JSON, which has no number for a NaN or an infinity.
//!
//! Arrow would write them as null. They are the strings `"NaN"`, `"Infinity"` and `"-Infinity"` here,
//! as in PostgreSQL's JSON. Python's `float` and JavaScript's `Number` read those.

use std::sync::LazyLock;

use arrow::array::{Array, AsArray, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, Float64Type};
use arrow::error::ArrowError;
use arrow::json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};

/// Arrow's own way to write each type.
static USUAL: LazyLock<EncoderOptions> = LazyLock::new(EncoderOptions::default);

/// Writes every float of a table, even inside a list or a struct.
#[derive(Debug)]
pub(crate) struct Floats;

impl EncoderFactory for Floats {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        array: &'a dyn Array,
        _: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        if !array.data_type().is_floating() {
            return Ok(None);
        }
        let doubles = cast(array, &DataType::Float64)?.as_primitive::<Float64Type>().clone();
        let column = Column { doubles, finite: make_encoder(field, array, &USUAL)? };
        Ok(Some(NullableEncoder::new(Box::new(column), array.nulls().cloned())))
    }
}

struct Column<'a> {
    doubles: Float64Array,
    finite: NullableEncoder<'a>,
}

impl Encoder for Column<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        match self.doubles.value(row) {
            f64::INFINITY => out.extend(br#""Infinity""#),
            f64::NEG_INFINITY => out.extend(br#""-Infinity""#),
            number if number.is_nan() => out.extend(br#""NaN""#),
            _ => self.finite.encode(row, out),
        }
    }
}
