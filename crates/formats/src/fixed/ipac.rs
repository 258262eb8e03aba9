//! The header of an IPAC table, as IRSA hands them out.
//!
//! ```text
//! \EQUINOX = 'J2000'
//! |ra       |dec      |name|
//! |double   |double   |char|
//! |deg      |deg      |    |
//! |null     |null     |null|
//! ```

use arrow::datatypes::DataType;
use skyweave_batch::Remarks;

use super::{Gaps, Heading, Span};
use crate::frames::{OtherFrame, epoch_of_keywords, left_open_by_keywords, mark_epoch};

/// What the first `lines` of a file say, if they are such a header.
pub(super) fn heading(lines: &[&str]) -> Option<Heading> {
    let start = lines.iter().position(|line| !line.starts_with('\\') && !line.trim().is_empty())?;
    let is_barred = |line: &&&str| line.starts_with('|') && line.trim_end().ends_with('|');
    let barred = lines[start..].iter().take(4).take_while(is_barred);
    let cells = Vec::from_iter(barred.map(|line| Vec::from_iter(line.trim_end().split('|'))));
    let cell = |line: usize, column: usize| Some(cells.get(line)?.get(column)?.trim());
    // Without types, only rows that have no bars tell this from a table that is separated by them.
    if cells.len() < 2 && lines.get(start + 1)?.contains('|') {
        return None;
    }
    let frame = OtherFrame::of_keywords(|key| keyword(&lines[..start], key));
    let epoch = epoch_of_keywords(|key| keyword(&lines[..start], key));
    let (names, mut spans, mut bar) = (cells.first()?, Vec::new(), 0);
    for (column, name) in names.iter().enumerate().take(names.len() - 1).skip(1) {
        let place = bar + 1..bar + 1 + name.chars().count();
        bar = place.end;
        let mut span = Span::new(name.trim_matches([' ', '-']), DataType::Utf8, place);
        span.stands_apart = true;
        span.null = Some(cell(3, column).unwrap_or("null").to_owned());
        span.label("unit", cell(2, column).unwrap_or_default().trim_matches('-'));
        match cell(1, column) {
            Some(kind) => span.field.set_data_type(type_named(kind.trim_matches([' ', '-']))?),
            None => (span.field, span.is_guessed) = (span.field_for(&lines[start + 1..]), true),
        }
        frame.as_ref().inspect(|frame| frame.mark_by_default(&mut span.field));
        mark_epoch(epoch.as_deref(), &mut span.field);
        spans.push(span);
    }
    let remarks = Remarks::of(&lines[..start].join("\n"));
    left_open_by_keywords(remarks, |key| keyword(&lines[..start], key))
        .mark_table(spans.iter_mut().map(|span| &mut span.field));
    // astropy copies the old count into a table that it has filtered, but writes no space after the name.
    let is_own = lines[..start].iter().any(|line| line.starts_with("\\RowsRetrieved "));
    let stated_rows = keyword(&lines[..start], "RowsRetrieved")
        .filter(|_| is_own)
        .and_then(|rows| rows.parse().ok());
    // Each column looks under its own bars.
    let gaps = Gaps::between(std::iter::once(0..bar + 1));
    (!spans.is_empty()).then_some(Heading {
        spans,
        gaps,
        counts_bytes: false,
        stated_rows,
        lines: start + cells.len(),
    })
}

/// A type may be cut down to its first letters.
fn type_named(name: &str) -> Option<DataType> {
    let types = [
        ("double float real", DataType::Float64),
        ("integer long", DataType::Int64),
        ("character date", DataType::Utf8),
    ];
    let name = Some(name.to_lowercase()).filter(|name| !name.is_empty())?;
    let is_meant = |names: &str| names.split(' ').any(|whole| whole.starts_with(&name));
    types.into_iter().find(|(names, _)| is_meant(names)).map(|(_, kind)| kind)
}

fn keyword(lines: &[&str], key: &str) -> Option<String> {
    let mut pairs = lines.iter().filter_map(|line| line.strip_prefix('\\')?.split_once('='));
    let (_, value) = pairs.find(|(name, _)| name.trim_end().eq_ignore_ascii_case(key))?;
    // A remark may follow the value, as in FITS.
    Some(value.split('/').next()?.trim_matches([' ', '\'', '"']).to_owned())
}
