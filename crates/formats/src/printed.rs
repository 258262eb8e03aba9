//! Values as text, within bounds. A list of records repeats their names, so it can print to any size.

use std::fmt;

use arrow::error::ArrowError;
use arrow::util::display::ValueFormatter;

/// What one batch may print to. A large batch is a sixteenth of this.
pub(crate) const PRINTED_BYTES: usize = 256 << 20;

/// Makes `text` that of `value`, unless it would be over `most_bytes`.
pub(crate) fn print(
    value: &ValueFormatter,
    text: &mut String,
    most_bytes: usize,
) -> Result<(), ArrowError> {
    text.clear();
    let mut page = Page { text, most_bytes, is_full: false };
    value.write(&mut page).map_err(|cause| {
        if page.is_full { ArrowError::CastError("it makes too much text".into()) } else { cause }
    })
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
