//! Fields whose type the header has declared, as a column of that type.

use std::sync::Arc;

use arrow::array::{ArrayRef, FixedSizeListArray, ListArray, NullBufferBuilder, StringBuilder};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;

use crate::csv::is_placeholder;
use crate::packed::Shape;

/// A column that is being filled.
pub(super) struct Declared {
    data_type: DataType,
    is_json: bool,
    /// The elements of each row, if that is fixed.
    length: Option<usize>,
    words: StringBuilder,
    lengths: Vec<usize>,
    nulls: NullBufferBuilder,
}

impl Declared {
    pub(super) fn new(data_type: &DataType, is_json: bool) -> Self {
        let shape = Shape::of(data_type);
        Self {
            data_type: data_type.clone(),
            is_json,
            length: (!shape.varies).then(|| shape.lengths.iter().product()),
            words: StringBuilder::new(),
            lengths: Vec::new(),
            nulls: NullBufferBuilder::new(0),
        }
    }

    /// Appends a field, or returns `None` if it is an array of the wrong length.
    pub(super) fn push(&mut self, field: &str) -> Option<()> {
        // A JSON string or null is taken for its value. Any other JSON stays the text that it is.
        // Python writes a bare `NaN` there too, which is how pandas marks a missing text.
        let json = if field == "NaN" { "null" } else { field };
        let text = self.is_json.then(|| serde_json::from_str::<Option<String>>(json).ok());
        let text = text.flatten().map(Option::unwrap_or_default);
        let field = text.as_deref().unwrap_or(field);
        let is_null = field.is_empty() || (self.data_type != DataType::Utf8 && means_null(field));
        if !self.data_type.is_nested() {
            self.words.append_option((!is_null).then_some(field));
            return Some(());
        }
        let mut length = 0;
        if is_null {
            length = self.length.unwrap_or(0);
            self.words.append_nulls(length);
        } else {
            for word in field.split(['[', ']', ',', ' ']).filter(|word| !word.is_empty()) {
                self.words.append_option((!means_null(word)).then_some(word));
                length += 1;
            }
        }
        self.lengths.push(length);
        self.nulls.append(!is_null);
        self.length.is_none_or(|wanted| wanted == length).then_some(())
    }

    pub(super) fn finish(mut self) -> Result<ArrayRef, ArrowError> {
        let (words, nulls) = (self.words.finish(), self.nulls.finish());
        let strict = CastOptions { safe: false, ..CastOptions::default() };
        let parse = |data_type: &DataType| cast_with_options(&words, data_type, &strict);
        let DataType::List(item) = self.data_type else {
            return nest(&self.data_type, nulls, &parse);
        };
        let (offsets, values) =
            (OffsetBuffer::from_lengths(self.lengths), parse(item.data_type())?);
        Ok(Arc::new(ListArray::try_new(item, offsets, values, nulls)?))
    }
}

/// Where the standard has nothing, the Gaia archive writes `null`, STILTS `nan` and NumPy `NaT`.
fn means_null(word: &str) -> bool {
    !word.ends_with(|last: char| last.is_ascii_digit()) && is_placeholder(word)
}

fn nest(
    data_type: &DataType,
    nulls: Option<NullBuffer>,
    parse: &dyn Fn(&DataType) -> Result<ArrayRef, ArrowError>,
) -> Result<ArrayRef, ArrowError> {
    let DataType::FixedSizeList(item, length) = data_type else { return parse(data_type) };
    let values = nest(item.data_type(), None, parse)?;
    Ok(Arc::new(FixedSizeListArray::try_new(item.clone(), *length, values, nulls)?))
}
