//! What lies outside the columns of a table of fixed width. A sign or a digit there shows that the
//! row does not line up with its header.

use std::borrow::Cow;
use std::ops::Range;

use super::span::{Span, characters_at};

/// The places in a line that no column takes, of which the last has no end.
pub(super) struct Gaps(Vec<Range<usize>>);

impl Gaps {
    pub(super) fn between(places: impl Iterator<Item = Range<usize>>) -> Self {
        let (mut places, mut gaps, mut end) = (Vec::from_iter(places), Vec::new(), 0);
        places.sort_by_key(|place| place.start);
        for place in places {
            gaps.extend((place.start > end).then_some(end..place.start));
            end = end.max(place.end);
        }
        gaps.push(end..usize::MAX);
        Self(gaps)
    }

    /// Refuses a `line` that has more than spaces and separators outside its columns.
    pub(super) fn check(&self, line: &str) -> Result<(), String> {
        let is_idle = |mark: char| mark.is_whitespace() || "|:;,/&()[]".contains(mark);
        let stray = |gap: &Range<usize>| {
            Some(characters_at(line, gap.clone()).trim_matches(is_idle)).filter(|it| !it.is_empty())
        };
        self.0.iter().find_map(stray).map_or(Ok(()), |text| {
            Err(format!(
                "has `{text:.40}` outside the columns that are described; \
                 line the row up with them, or describe that column too"
            ))
        })
    }

    /// A `line` of UTF-8 with a character for each place. The description of the `spans` counts bytes,
    /// but an editor counts characters, so it is read in whichever way leaves nothing over.
    pub(super) fn lined_up<'a>(
        &self,
        line: &'a str,
        spans: &[Span],
    ) -> Result<Cow<'a, str>, String> {
        let mut ends = Vec::from_iter(spans.iter().map(|span| span.place.end.min(line.len())));
        ends.sort_unstable();
        let (mut by_bytes, mut start) = (String::new(), 0);
        for end in ends.into_iter().chain([line.len()]) {
            let Some(cell) = line.get(start..end) else { return Ok(line.into()) };
            by_bytes.extend(cell.chars().chain(std::iter::repeat(' ')).take(cell.len()));
            start = end;
        }
        let differs = |span: &Span| {
            let [one, other] = [line, &by_bytes].map(|it| characters_at(it, span.place.clone()));
            one.trim() != other.trim()
        };
        match (self.check(line), self.check(&by_bytes)) {
            (Err(_), Ok(())) => Ok(by_bytes.into()),
            (Ok(()), Ok(())) if spans.iter().any(differs) => Err("has a letter of several bytes, \
                and its columns may be counted in bytes or in letters; spell it in ASCII"
                .into()),
            _ => Ok(line.into()),
        }
    }
}
