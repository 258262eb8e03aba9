//! Notices a column of numbers that a few values such as `n.d.` or `1,200` have turned into text.
//!
//! As text it would sort `9.5` after `100`, and nobody would be told. So it is refused if it is used.
//! If the words are as many as the numbers, it is only marked, and a query refuses to put it in order.

use super::values::is_placeholder;
use crate::input::InputFile;

/// A block's column is mostly words once they lead by this many. Only a first number counts after that.
const DECISIVE_LEAD: u64 = 1000;

/// What the values of one column are like.
#[derive(Clone, Default)]
pub(super) struct Census {
    /// With those that have a mark or a comma, such as `<20.5` and `1,200`.
    numbers: u64,
    words: u64,
    /// Whether some value is unlike a code such as `12`, `12A` or `B`.
    is_unlike_codes: bool,
    /// The first value that is no plain number, with its line.
    first_stray: Option<(u64, String)>,
    /// The same for a value such as `1,5`, in a file that has `;` between its fields.
    first_decimal_comma: Option<(u64, String)>,
}

impl Census {
    /// Counts a `field`, given whether its column `is_text` once it has been admitted.
    pub(super) fn count(&mut self, field: &str, is_text: bool, line: &dyn Fn() -> u64) {
        if !is_text {
            self.numbers += u64::from(field.ends_with(|last: char| last.is_ascii_digit()));
            return;
        } else if field.is_empty()
            || (self.words > self.numbers + DECISIVE_LEAD && self.numbers > 0)
            || is_placeholder(field)
        {
            return;
        } else if field.parse::<f64>().is_ok() {
            self.numbers += 1;
            self.is_unlike_codes |= field.contains(['.', '-']);
            return;
        }
        if self.words > DECISIVE_LEAD && self.numbers == 0 {
            return;
        }
        let bare = field.trim_matches(|mark| "<>=~≤≥:?*%() ".contains(mark));
        let is_a_list = bare.matches(',').count() > 1
            && bare.rsplit(',').nth(1).is_some_and(|group| group.len() != 3);
        let is_marked = !is_a_list && bare.replace(',', "").parse::<f64>().is_ok();
        *(if is_marked { &mut self.numbers } else { &mut self.words }) += 1;
        self.is_unlike_codes |= is_marked || (field.len() > 1 && !field.contains(char::is_numeric));
        self.first_stray.get_or_insert_with(|| (line(), format!("{field:.40}")));
    }

    pub(super) fn note_decimal_comma(&mut self, field: &str, line: &dyn Fn() -> u64) {
        self.first_decimal_comma.get_or_insert_with(|| (line(), format!("{field:.40}")));
    }

    pub(super) fn has_decimal_comma(&self) -> bool {
        self.first_decimal_comma.is_some()
    }

    pub(super) fn has_only_numbers(&self) -> bool {
        self.numbers > 0 && self.first_stray.is_none()
    }

    pub(super) fn merge(&mut self, other: &Self) {
        self.first_decimal_comma =
            self.first_decimal_comma.take().or_else(|| other.first_decimal_comma.clone());
        self.numbers += other.numbers;
        self.words += other.words;
        self.is_unlike_codes |= other.is_unlike_codes;
        self.first_stray = self.first_stray.take().or_else(|| other.first_stray.clone());
    }

    /// What to say of the column, if its first stray is in this `file`.
    pub(super) fn refusal(&self, file: &InputFile) -> Option<String> {
        if let Some((line, field)) = &self.first_decimal_comma {
            return Some(format!(
                "may hold numbers, for line {line} of {file} has `{field}`, perhaps with a decimal \
                 comma; save the table with decimal points, or set as_text to the column's name"
            ));
        }
        let (line, stray) = self.first_stray.as_ref()?;
        Some(format!(
            "holds numbers, but line {line} of {file} has `{stray}`; write that as a plain number, \
             or set null to it if it means a missing value, or set as_text to the column's name"
        ))
    }

    /// One of its words, if the column has any numbers that are not codes.
    pub(super) fn word_among_numbers(&self, shows_amounts: bool) -> Option<String> {
        let is_mixed = self.numbers > 0 && (self.is_unlike_codes || shows_amounts);
        self.first_stray.as_ref().filter(|_| is_mixed).map(|(_, word)| word.clone())
    }

    /// Whether the column is mostly numbers, given whether anything else `shows_amounts`.
    pub(super) fn is_of_numbers(&self, shows_amounts: bool) -> bool {
        self.numbers > self.words && (self.is_unlike_codes || shows_amounts)
    }
}
