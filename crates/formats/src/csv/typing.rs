//! The type of a column whose file declares none, from its values and from what it is known to hold.

use arrow::datatypes::{DataType, Field};
use skyweave_batch::{NUMBERS_AND_WORDS, is_named_as_motion};

use super::strays::Census;
use super::values::{Fit, is_label};

/// What a file says of a column, besides its name.
#[derive(Clone, Copy, Default)]
pub(super) struct Hints {
    pub(super) has_unit: bool,
    /// Whether VizieR gives it a format of characters.
    pub(super) is_of_characters: bool,
}

/// The narrowest type that changes none of the values of the column `name`, which have this `fit`.
pub(super) fn type_of(name: &str, fit: Fit, hints: Hints) -> DataType {
    if is_named_as_motion(name) {
        return fit.type_of_amounts();
    }
    let keeps_zeros = fit.is_padded() && (is_label(name) || !fit.shows_numbers());
    let keeps_digits = fit.would_be_respelt() && hints.is_of_characters;
    if !hints.has_unit && (keeps_zeros || keeps_digits || fit.would_change_ids(name)) {
        DataType::Utf8
    } else {
        fit.data_type()
    }
}

/// The column `name` as it would be in a CSV that has these `values`.
pub(crate) fn field_for<'text>(name: &str, values: impl Iterator<Item = &'text str>) -> Field {
    let (mut fit, mut census) = (Fit::ANY, Census::default());
    for value in values {
        fit.admit(value);
        census.count(value, fit.has_text(), &|| 0);
    }
    let word = census.word_among_numbers(fit.shows_numbers()).filter(|_| !is_label(name));
    let mark = word.map(|word| (NUMBERS_AND_WORDS.to_owned(), word));
    // In a table of fixed width, zeros pad any number that is no label.
    let hints = Hints { has_unit: !is_label(name), ..Hints::default() };
    Field::new(name, type_of(name, fit, hints), true).with_metadata(mark.into_iter().collect())
}
