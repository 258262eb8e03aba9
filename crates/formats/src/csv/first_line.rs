//! Tells whether a table's first line may be a row, whose header is missing or is among the comments.
//!
//! A title looks just like a commented header, so the line must itself show that it names the
//! columns. The more a comment is like a header, the stronger that sign must be.

use std::borrow::Cow;
use std::iter::zip;

use skyweave_batch::names_an_id;

use super::layout::{DELIMITERS, is_hint};
use super::subheading::{Line, holds_numbers, is_number, is_usual, is_word};
use super::values::{is_label, is_placeholder};
use crate::positions::names_a_position;

/// Names of columns of numbers, which no row has in the place of a number.
const QUANTITIES: &str = "mjd jd hjd bjd time epoch year phase period flux magnitude umag bmag vmag \
    gmag rmag imag zmag jmag hmag kmag wavelength wave frequency freq energy redshift parallax \
    distance velocity mass radius teff";

/// Words that head a column of names, and are in no name.
const THINGS: &str = "star target galaxy cluster planet host field file path type class band";

/// What shows a line to be a header, from the weakest sign to the strongest.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Sign {
    Nothing,
    /// One of its words is a usual name, in a table of words. A list of columns has such rows.
    NameAmongWords,
    /// An unusual word above names that have digits, as `Vega` may stand above `HD1`.
    WordAboveNames,
    /// A word above a column that has digits in every row. A row may have `sat` among magnitudes.
    WordAboveDigits,
    /// Names that no row would have.
    Names,
}

/// Whether the `first` line after the `comments` may be a row like those `below` it.
pub(super) fn may_be_a_row(
    first: &[Cow<str>],
    below: &[Line],
    comments: &str,
    delimiter: u8,
) -> bool {
    let (sign, has_number) = (sign_in(first, below), first.iter().any(|field| is_number(field)));
    let has_word_above_numbers = words_above_numbers(first, below).next().is_some();
    let may_be_header = |comment: &str| {
        let fields = Vec::from_iter(comment.split(char::from(delimiter)).map(str::trim));
        if fields.len() == first.len() {
            let repeats_the_names =
                zip(&fields, first).all(|(field, name)| field.eq_ignore_ascii_case(name));
            let lists_units = fields.iter().all(|field| field.is_empty() || is_usual(field));
            let is_header =
                sign == Sign::Names || repeats_the_names || (lists_units && has_word_above_numbers);
            return has_number || !is_header;
        }
        // A comment may be divided otherwise than the rows.
        let is_divider = |mark: char| mark == ' ' || DELIMITERS.map(char::from).contains(&mark);
        let words = Vec::from_iter(comment.split(is_divider).filter(|word| !word.is_empty()));
        match sign {
            Sign::Names => false,
            Sign::NameAmongWords if !has_number && is_label(&first[0]) => false,
            Sign::NameAmongWords => words.len() == first.len() && words != first,
            Sign::WordAboveNames => has_number || (words.len() == first.len() && words != first),
            Sign::WordAboveDigits => has_number,
            Sign::Nothing if is_small_above_capitals(first, below) => has_number,
            Sign::Nothing => has_number || (words.len() >= first.len() && words != first),
        }
    };
    let comments = comments.lines().map(|line| line.trim_start_matches(['#', ' ']));
    let mut comments = comments.map(|comment| comment.trim_end_matches(' '));
    let has_words = |text: &str| text.contains(char::is_alphabetic) && !is_hint(text.as_bytes());
    comments.any(|comment| has_words(comment) && may_be_header(comment)) && !names_a_position(first)
}

fn sign_in(first: &[Cow<str>], below: &[Line]) -> Sign {
    let values_at = |position: usize| below.iter().filter_map(move |row| row.fields.get(position));
    let is_usual_name = |(position, field): &(usize, &Cow<str>)| {
        ["id", "name"].iter().any(|usual| usual.eq_ignore_ascii_case(field))
            || (field.contains('_')
                && is_label(field)
                && !values_at(*position).any(|value| value.contains('_')))
    };
    let stands_out = zip(0.., first).any(|(position, field)| {
        let is_filled = |value: &&Cow<str>| !value.is_empty() && !is_placeholder(value);
        let mut values = values_at(position).filter(is_filled).peekable();
        let has_digit = |text: &Cow<str>| text.contains(char::is_numeric);
        is_word(field)
            && (holds_numbers(below, position)
                || !has_digit(field) && values.peek().is_some() && values.all(has_digit))
    });
    let may_all_be_names = || {
        let is_a_name = |text: &Cow<str>| {
            !text.starts_with(|first: char| first.is_numeric() || "+-.".contains(first))
        };
        let is_heading = |word: &Cow<str>| {
            is_label(word) || THINGS.split(' ').any(|thing| word.to_lowercase().contains(thing))
        };
        below.iter().flat_map(|row| &row.fields).all(is_a_name) && !first.iter().any(is_heading)
    };
    let is_quantity = |word: &str| QUANTITIES.split(' ').any(|it| it.eq_ignore_ascii_case(word));
    let names_quantities = words_above_numbers(first, below).any(is_quantity);
    match zip(0.., first).filter(is_usual_name).count() {
        usual if names_quantities || usual == first.len() => Sign::Names,
        0 if stands_out && may_all_be_names() => Sign::WordAboveNames,
        0 if stands_out => Sign::WordAboveDigits,
        0 => Sign::Nothing,
        _ if stands_out || below.is_empty() => Sign::Names,
        _ => Sign::NameAmongWords,
    }
}

/// Whether all of `first` is in small letters, and one column `below` it has a capital in each of several rows.
fn is_small_above_capitals(first: &[Cow<str>], below: &[Line]) -> bool {
    let has_capital = |field: &Cow<str>| field.contains(char::is_uppercase);
    let has_capitals = |at| below.iter().all(|row| row.fields.get(at).is_some_and(has_capital));
    let is_small = |word: &Cow<str>| is_word(word) && !is_placeholder(word) && !has_capital(word);
    below.len() > 1 && first.iter().all(is_small) && (0..first.len()).any(has_capitals)
}

fn words_above_numbers<'a>(first: &'a [Cow<str>], below: &[Line]) -> impl Iterator<Item = &'a str> {
    let words = zip(0.., first).filter(|&(at, field)| is_word(field) && holds_numbers(below, at));
    words.map(|(_, word)| word.as_ref())
}

/// Whether a `first` line, which is `written` so, has numbers where the rows `below` do, and nothing
/// of a header. pandas numbers columns that have no names, and a number in quotes is a name too.
pub(super) fn is_like_its_rows(first: &[Cow<str>], written: &str, below: &[Line]) -> bool {
    let numbers = Vec::from_iter(zip(0.., first).filter(|(_, field)| is_number(field)));
    let are_ordinals = (numbers.len() > 1 || first[0].is_empty())
        && zip(0_u32.., &numbers).all(|(ordinal, (_, field))| **field == ordinal.to_string());
    let is_value = |&(position, field): &(usize, &Cow<str>)| {
        holds_numbers(below, position) && !written.contains(&format!("\"{field}\""))
    };
    !are_ordinals
        && numbers.iter().any(is_value)
        && words_above_numbers(first, below).next().is_none()
        && !first.iter().filter_map(|field| field.rsplit('_').next()).any(names_an_id)
        && !names_a_position(first)
}
