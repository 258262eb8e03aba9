//! Bound parameters: one row of Arrow, each value of which becomes a literal in SQL.

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, TimeUnit};
use arrow::error::ArrowError;
use arrow::util::display::array_value_to_string;
use arrow_flight::FlightData;
use futures::{Stream, TryStreamExt};
use skyweave_error::{Result, contain, invalid};
use skyweave_query::FIRST_ROUNDED;
use tonic::Status;

use super::LARGEST_MESSAGE_BYTES;
use super::status::{malformed, status};
use crate::declared::Trust;
use crate::parcel::read_streams;

const MARK: [u8; 4] = [0xff; 4];

/// Joins the messages into an Arrow stream, which is trusted no more than a parcel's.
pub(super) async fn receive(
    mut messages: impl Stream<Item = Result<FlightData, Status>> + Unpin,
) -> Result<Vec<String>, Status> {
    let mut stream = Vec::new();
    while let Some(FlightData { data_header, data_body, .. }) = messages.try_next().await? {
        if !data_header.is_empty() {
            let length = (data_header.len() as u32).to_le_bytes();
            stream.extend([&MARK[..], &length, &data_header, &data_body].concat());
        }
        if stream.len() > LARGEST_MESSAGE_BYTES {
            return Err(status(invalid!("the parameters are too large; bind one small row")));
        }
    }
    stream.extend([MARK, [0; 4]].concat());
    read_streams(stream.into(), Trust::None)
        .map_err(malformed)
        .flatten()
        .and_then(literals)
        .map_err(status)
}

fn literals(mut batches: Vec<RecordBatch>) -> Result<Vec<String>> {
    batches.retain(|batch| batch.num_rows() > 0);
    let literal = |(number, value)| {
        contain(|| literal(value)).map_err(|cause| {
            invalid!("cannot bind parameter {number} ({cause}); give a number, a string or a time")
        })
    };
    match &batches[..] {
        [] => Ok(Vec::new()),
        [row] if row.num_rows() == 1 => {
            (1..).zip(row.columns().iter().map(AsRef::as_ref)).map(literal).collect()
        }
        _ => Err(invalid!("several rows of parameters are bound; run the query once for each")),
    }
}

fn literal(value: &dyn Array) -> Result<String, ArrowError> {
    use DataType as T;
    let (kind, text) = (value.data_type(), || array_value_to_string(value, 0));
    let typed = |name: &str| text().map(|text| format!("CAST({} AS {name})", quoted(&text)));
    match kind {
        _ if kind.is_null() || value.is_null(0) => Ok("NULL".into()),
        _ if kind.is_integer() || *kind == T::Boolean => text().map(signed),
        _ if kind.is_floating() => {
            match cast(value, &T::Float64)?.as_primitive::<Float64Type>().value(0) {
                number if !number.is_finite() => typed("DOUBLE"),
                number if number.abs() < FIRST_ROUNDED => Ok(signed(format!("{number:?}"))),
                // Beside a long id, a constant means its digits, and a product means its double.
                number => Ok(format!("({number:?} * 1.0)")),
            }
        }
        T::Utf8 | T::LargeUtf8 | T::Utf8View => Ok(quoted(&text()?)),
        // The same instant in UTC, which is the zone of a time that names none.
        T::Timestamp(unit, Some(_)) => literal(&cast(value, &T::Timestamp(*unit, None))?),
        T::Timestamp(TimeUnit::Nanosecond, None) => typed("TIMESTAMP"),
        // Nanoseconds would limit it, and what it is compared with, to the years from 1677 to 2262.
        T::Timestamp(_, None) => typed("TIMESTAMP(6)"),
        T::Date32 => typed("DATE"),
        T::Time32(_) | T::Time64(_) => typed("TIME"),
        T::Decimal128(digits, places) => {
            Ok(format!("DECIMAL({digits}, {places}) {}", quoted(&text()?)))
        }
        _ => Err(ArrowError::CastError(format!("it is a {kind}"))),
    }
}

/// A minus is an operator, which some others bind more tightly than.
fn signed(number: String) -> String {
    if number.starts_with('-') { format!("({number})") } else { number }
}

/// The parser's own way of printing a string takes `''` and `\'` to be escaped already.
fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
