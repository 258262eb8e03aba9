//! Values as text, within bounds. A list of records repeats their names, so it can print to any size.

use std::fmt;

use arrow::array::Array;
use arrow::buffer::NullBuffer;
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};

/// What one batch may print to. A large batch is a sixteenth of this.
pub(crate) const PRINTED_BYTES: usize = 256 << 20;

/// Prints the values of one column. A null is empty, but inside a list or a structure it is `null`,
/// and strings there are quoted. Otherwise `["a, b"]` and `["a", "b"]` would look the same.
pub(crate) struct Printer<'array> {
    formatter: ArrayFormatter<'array>,
    /// The rows that the formatter would print as `null`.
    nulls: Option<NullBuffer>,
}

impl<'array> Printer<'array> {
    pub(crate) fn new(array: &'array dyn Array) -> Result<Self, ArrowError> {
        let (mut options, mut nulls) = (FormatOptions::new().with_display_error(false), None);
        if array.data_type().is_nested() {
            options = options.with_quoted_strings(true).with_null("null");
            nulls = array.logical_nulls();
        }
        Ok(Self { formatter: ArrayFormatter::try_new(array, &options)?, nulls })
    }

    /// Makes `text` that of the value in `row`, unless it would be over `most_bytes`.
    pub(crate) fn print(
        &self,
        row: usize,
        text: &mut String,
        most_bytes: usize,
    ) -> Result<(), ArrowError> {
        text.clear();
        if self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            return Ok(());
        }
        let mut page = Page { text, most_bytes, is_full: false };
        self.formatter.value(row).write(&mut page).map_err(|cause| {
            if page.is_full {
                ArrowError::CastError("it makes too much text".into())
            } else {
                cause
            }
        })
    }
}

struct Page<'text> {
    text: &'text mut String,
    most_bytes: usize,
    is_full: bool,
}

impl fmt::Write for Page<'_> {
    fn write_str(&mut self, more: &str) -> fmt::Result {
        self.is_full |= self.text.len() + more.len() > self.most_bytes;
        if self.is_full { Err(fmt::Error) } else { self.text.write_str(more) }
    }
}
