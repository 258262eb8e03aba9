//! One column of a table of fixed width, and how its characters become an array.

use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Field};

use crate::csv::{Column, field_for};

pub(crate) struct Span {
    pub(crate) field: Field,
    /// The characters that it takes in each line, counted from 0.
    pub(crate) place: Range<usize>,
    /// What stands for a missing value, besides blanks.
    pub(crate) null: Option<String>,
    /// Whether the characters on either side must be blank. Otherwise a value has lost its end.
    pub(crate) stands_apart: bool,
    /// How many digits are decimals in a number that has no point, as in Fortran.
    pub(crate) implied_decimals: u8,
    /// Whether its type was found from the first rows, and so may not suit later ones.
    pub(crate) is_guessed: bool,
}

impl Span {
    pub(crate) fn new(name: &str, data_type: DataType, place: Range<usize>) -> Self {
        let field = Field::new(name, data_type, true);
        Self {
            field,
            place,
            null: None,
            stands_apart: false,
            implied_decimals: 0,
            is_guessed: false,
        }
    }

    /// The type of a Fortran format, such as `F9.5`.
    pub(crate) fn type_of(format: &str) -> Option<DataType> {
        match format.as_bytes() {
            [b'A', b'0'..=b'9', ..] => Some(DataType::Utf8),
            [b'I', b'0'..=b'9', ..] => Some(DataType::Int64),
            [b'F' | b'E' | b'D', b'0'..=b'9', ..] => Some(DataType::Float64),
            _ => None,
        }
    }

    /// Gives the column a unit or a description, unless that is empty.
    pub(crate) fn label(&mut self, key: &str, text: &str) {
        if !text.is_empty() {
            self.field.metadata_mut().insert(key.into(), text.into());
        }
    }

    /// Whether a line of this `length` may lack some of the value. Text need not fill its place.
    pub(super) fn may_be_cut_at(&self, length: usize) -> bool {
        length <= self.place.start
            || (length < self.place.end && self.field.data_type().is_numeric())
    }

    /// The column as these `rows` show it to be.
    pub(super) fn field_for(&self, rows: &[&str]) -> Field {
        let values = rows.iter().map(|line| characters_at(line, self.place.clone()).trim_ascii());
        field_for(self.field.name(), values.filter(|&value| Some(value) != self.null.as_deref()))
    }

    /// Its values in these `rows`, or else the first row that has a flaw, and the flaw.
    pub(crate) fn decode(&self, rows: &[&str]) -> Result<ArrayRef, (usize, String)> {
        let (name, kind) = (self.field.name(), self.field.data_type());
        let Range { start, end } = self.place;
        let null = self.null.as_deref();
        let null_number =
            null.and_then(|null| null.parse::<f64>().ok()).filter(|_| kind.is_numeric());
        let mut column = Column::new(kind, rows.len());
        for (row, line) in rows.iter().enumerate() {
            let cut = |start, end| characters_at(line, start..end).trim_ascii();
            let text = cut(start, end);
            if self.stands_apart
                && !(cut(start - 1, start).is_empty() && cut(end, end + 1).is_empty())
            {
                let flaw = format!(
                    "has a value that runs under a bar beside `{name}`; line it up with the header"
                );
                return Err((row, flaw));
            }
            let is_null =
                null == Some(text) || null_number.is_some_and(|null| text.parse() == Ok(null));
            let pushed = if is_null {
                column.push("")
            } else if self.implied_decimals > 0 && text.parse::<i64>().is_ok() {
                column.push(&format!("{text}e-{}", self.implied_decimals))
            } else {
                column.push(text)
            };
            pushed.ok_or_else(|| {
                let wanted = if kind.is_integer() { "an integer of 64 bits" } else { "a number" };
                (row, format!("has `{text:.40}` in `{name}`, where its header says {wanted}; correct either"))
            })?;
        }
        if self.is_guessed && kind.is_numeric() && self.field_for(rows).data_type().is_string() {
            let flaw = format!(
                "begins rows whose `{name}` would change as numbers; give the header a line of types"
            );
            return Err((0, flaw));
        }
        Ok(column.finish())
    }
}

/// As much of that `place` as `line` has.
pub(super) fn characters_at(line: &str, place: Range<usize>) -> &str {
    let is_ascii = line.as_bytes()[..line.len().min(place.end)].is_ascii();
    let offset = |at: usize| match is_ascii {
        true => at.min(line.len()),
        false => line.char_indices().nth(at).map_or(line.len(), |(offset, _)| offset),
    };
    &line[offset(place.start)..offset(place.end)]
}
