//! The "byte-by-byte description" of a table of CDS. It stands above the rows in a journal's
//! machine-readable table, and in a `ReadMe` beside them at CDS itself.
//!
//! ```text
//! Byte-by-byte Description of file: table1.dat
//! ------------------------------------------------------
//!    Bytes Format Units  Label  Explanations
//! ------------------------------------------------------
//!    1-  9 F9.5   deg    RAdeg  Right ascension (J2000)
//!   11- 15 F5.2   mag    Vmag   ?=99.99 Magnitude
//! ------------------------------------------------------
//! ```

use arrow::datatypes::DataType;
use glob::Pattern;
use skyweave_batch::Remarks;
use skyweave_error::{Result, invalid};

use super::{BLOCK_BYTES, Gaps, Heading, Span};
use crate::format::Format;
use crate::input::InputFile;
use crate::text::decode;

/// The description in the first `lines` of `file`, or else in a `ReadMe` beside it.
pub(super) fn heading(file: &InputFile, lines: &[&str]) -> Result<Option<Heading>> {
    if let Some(title) = lines.iter().position(|line| is_title(line)) {
        let mut heading = described(&lines[title..], file)?;
        // Notes may follow the description. The rows come after the last rule.
        let end = lines.iter().rposition(|line| is_rule(line)).unwrap_or(title) + 1;
        if lines.get(end).is_some_and(|line| line.starts_with("(End)"))
            || lines[title + 1..].iter().any(|line| is_title(line))
        {
            return Err(invalid!("{file} only describes tables; name one of those beside it"));
        }
        if lines[title..end]
            .split(|line| is_rule(line))
            .skip(3)
            .any(|notes| are_rows(notes, &heading.spans))
        {
            return Err(invalid!("{file} has a line of dashes below some of its rows; delete it"));
        }
        mark_remarks(&mut heading, &lines[..title], &lines[title..end]);
        return Ok(Some(Heading { lines: end, ..heading }));
    } else if Format::of(&file.path).is_ok() {
        return Ok(None);
    }
    let Some(readme) = InputFile::at(&file.path.with_file_name("ReadMe"))? else { return Ok(None) };
    let (text, name) = (readme.head(BLOCK_BYTES)?, file.path.file_name().unwrap_or_default());
    let (text, name) = (decode(&text), name.to_string_lossy());
    let is_named =
        |word| Pattern::new(word).is_ok_and(|of| of.matches(name.trim_end_matches(".gz")));
    let lines = Vec::from_iter(text.lines());
    let title =
        lines.iter().position(|line| is_title(line) && line.split([' ', ',', ':']).any(is_named));
    // The summary above the descriptions gives each file's name, its width and its rows.
    let summary = lines.iter().take_while(|line| !is_title(line));
    let stated_rows =
        summary.skip_while(|line| !line.starts_with("File Summary")).find_map(|line| {
            let mut words = line.split_whitespace();
            words.next().filter(|&listed| listed == name.trim_end_matches(".gz"))?;
            words.next()?.parse::<usize>().ok().and(words.next()?.parse().ok())
        });
    let Some(title) = title else { return Ok(None) };
    let mut heading = Heading { stated_rows, ..described(&lines[title..], &readme)? };
    // The rest of a ReadMe is about other tables, or about the paper.
    let own = 1 + lines[title + 1..].iter().take_while(|line| !is_title(line)).count();
    mark_remarks(&mut heading, &[], &lines[title..title + own]);
    Ok(Some(heading))
}

/// Marks the columns with what the lines `above` their `description` speak of, and the notes that end it.
fn mark_remarks(heading: &mut Heading, above: &[&str], description: &[&str]) {
    let notes = description.split(|line| is_rule(line)).skip(3).flatten();
    let remarks = Remarks::of(&Vec::from_iter(above.iter().chain(notes).copied()).join("\n"));
    remarks.mark_table(heading.spans.iter_mut().map(|span| &mut span.field));
}

/// Whether these `lines` have numbers where the `spans` say, and nothing else there.
fn are_rows(lines: &[&str], spans: &[Span]) -> bool {
    let numeric = spans.iter().filter(|span| span.field.data_type().is_numeric());
    let columns: Result<Vec<_>, _> = numeric.map(|span| span.decode(lines)).collect();
    columns.is_ok_and(|columns| columns.iter().any(|values| values.null_count() < values.len()))
}

fn is_title(line: &str) -> bool {
    let starts =
        |title: &&str| line.get(..title.len()).is_some_and(|of| of.eq_ignore_ascii_case(title));
    ["Byte-by-byte Description", "Byte-per-byte Description"].iter().any(starts)
}

fn is_rule(line: &str) -> bool {
    let line = line.trim_end();
    line.len() >= 20
        && (line.bytes().all(|byte| byte == b'-') || line.bytes().all(|byte| byte == b'='))
}

/// The columns of the description that these `lines` of `file` start with.
fn described(lines: &[&str], file: &InputFile) -> Result<Heading> {
    let unsound = |line: &str| {
        invalid!(
            "{file} has no sound description of its columns at `{:.60}`; correct it",
            line.trim()
        )
    };
    let section = lines.split(|line| is_rule(line)).nth(2).unwrap_or_default();
    let mut columns: Vec<(Span, String)> = Vec::new();
    for line in section.iter().filter(|line| !line.trim().is_empty()) {
        // An explanation goes on in lines that are indented beyond the bytes.
        let has_bytes = line.bytes().take(9).any(|byte| byte.is_ascii_digit())
            && line.trim_start().starts_with(|first: char| first.is_ascii_digit());
        match columns.last_mut() {
            Some((_, explanation)) if !has_bytes => *explanation += &format!(" {}", line.trim()),
            _ => columns.push(column(line).ok_or_else(|| unsound(line))?),
        }
    }
    let gaps = Gaps::between(columns.iter().map(|(span, _)| span.place.clone()));
    // These only fill the space between the others.
    columns.retain(|(span, _)| span.field.name() != "---");
    if columns.is_empty() {
        return Err(unsound(lines[0]));
    }
    let spans = columns.into_iter().map(|(span, explanation)| explained(span, &explanation));
    Ok(Heading { spans: spans.collect(), gaps, counts_bytes: true, stated_rows: None, lines: 0 })
}

/// The column that `line` describes, and the start of its explanation.
fn column(line: &str) -> Option<(Span, String)> {
    let (first, rest) = number_in(line)?;
    let (last, rest) =
        rest.trim_start().strip_prefix('-').map_or(Some((first, rest)), number_in)?;
    let mut words = rest.split_whitespace();
    let (format, unit, name) = (words.next()?, words.next()?, words.next()?);
    // Several values in one column, as in `3F5.1`, are kept as their text.
    let is_repeated = format.starts_with(|first: char| first.is_ascii_digit());
    let kind = if is_repeated { DataType::Utf8 } else { Span::type_of(format)? };
    let place = Some(first.checked_sub(1)?..last).filter(|place| !place.is_empty())?;
    let mut span = Span::new(name, kind, place);
    span.label("unit", if unit.bytes().all(|byte| byte == b'-') { "" } else { unit });
    Some((span, Vec::from_iter(words).join(" ")))
}

/// The number that `text` starts with, and what follows.
fn number_in(text: &str) -> Option<(usize, &str)> {
    let text = text.trim_start();
    let (digits, rest) = text.split_at(text.bytes().take_while(u8::is_ascii_digit).count());
    Some((digits.parse().ok().filter(|&number| number < BLOCK_BYTES)?, rest))
}

/// An explanation may start with a mark for a note, with limits, and with a null: `*[0/90]?=-1`.
fn explained(mut span: Span, explanation: &str) -> Span {
    let mut rest = explanation.trim_start_matches(['*', ' ']);
    if let Some(limits) = rest.strip_prefix(['[', ']']) {
        rest = limits.split_once(['[', ']']).map_or(rest, |(_, after)| after.trim_start());
    }
    if let Some(null) = rest.strip_prefix("?=") {
        let (null, after) = null.split_once(' ').unwrap_or((null, ""));
        (span.null, rest) = (Some(null.trim_matches('"').to_owned()), after);
    }
    span.label("description", rest.trim_start_matches(['?', ' ']));
    span
}
