//! Notices the line of totals that a spreadsheet may have under its rows.
//!
//! A row may be called `total` too, as an eclipse is. So no other row may have its label. In a table of
//! positions that is enough, for a line of any statistics would pass for a star. In another, its numbers
//! must show it.

use std::borrow::Cow;
use std::iter::zip;

use skyweave_error::{Error, Result, invalid};

use super::blocks::Sheet;
use crate::positions::names_a_position;

const LABELS: [&str; 7] = ["total", "totals", "grand total", "subtotal", "sum", "mean", "average"];

/// The label of such a line that a row starts with, if any. An empty row has no say.
pub(super) fn label_of(fields: &[Cow<str>]) -> Option<Option<&'static str>> {
    let first = fields.iter().find(|field| !field.is_empty())?.trim_end_matches(':');
    Some(LABELS.into_iter().find(|label| label.eq_ignore_ascii_case(first)))
}

/// The numbers of one column.
#[derive(Clone, Default)]
struct Tally {
    sum: f64,
    count: u64,
    first: Option<f64>,
    varies: bool,
    /// How many are not zero.
    addends: u64,
}

impl Tally {
    fn add(&mut self, value: f64) {
        self.varies |= *self.first.get_or_insert(value) != value;
        self.addends += u64::from(value != 0.0);
        (self.sum, self.count) = (self.sum + value, self.count + 1);
    }

    /// Whether `field` is their sum, or else their `mean`, as far as it has digits.
    fn gives(&self, field: &str, is_mean: bool) -> bool {
        let places = field.split_once('.').map_or(0, |(_, digits)| digits.len());
        let result = if is_mean { self.sum / self.count as f64 } else { self.sum };
        // The numbers that were added may have had more digits than they show.
        let steps = if is_mean { 1.0 } else { (self.count as f64).sqrt() };
        let rounding = 0.1_f64.powi(places as i32) * steps / 2.0;
        let is_near = |value: f64| (value - result).abs() <= rounding + 1e-9 * result.abs();
        field.parse().is_ok_and(is_near) && if is_mean { self.varies } else { self.addends > 1 }
    }
}

/// Why a `sheet` whose last row has this `label` cannot be read, if so. This reads it again.
pub(super) fn refusal(sheet: &Sheet, label: &str) -> Result<Option<Error>> {
    let (mut tallies, mut last) = (vec![Tally::default(); sheet.layout.names.len()], Vec::new());
    let mut namesakes = 0_u64;
    for block in sheet.blocks() {
        sheet.parse(&block?, &[], |fields, is_hashed, _| {
            if let Some(own) = label_of(fields).flatten() {
                namesakes += u64::from(own == label);
                last = Vec::from_iter(fields.iter().map(|field| field.to_string()));
            } else if !is_hashed {
                for (tally, field) in zip(&mut tallies, fields) {
                    field
                        .parse()
                        .into_iter()
                        .filter(|x: &f64| x.is_finite())
                        .for_each(|x| tally.add(x));
                }
            }
            Ok(())
        })?;
    }
    let is_mean = matches!(label, "mean" | "average");
    let numbers = last.iter().filter(|field| field.parse().is_ok_and(|x: f64| x != 0.0)).count();
    let results = |kinds: &[bool]| {
        let columns = zip(&tallies, &last);
        columns.filter(|(tally, field)| kinds.iter().any(|&kind| tally.gives(field, kind))).count()
    };
    let adds_up =
        2 * results(&[is_mean]) >= numbers.max(1) || results(&[true, false]) >= numbers.max(1);
    Ok((namesakes == 1 && (adds_up || names_a_position(&sheet.layout.names))).then(|| {
        invalid!(
            "the last row of {} may give the totals or the means of the others; \
             delete it or, if it is a row like them, move it further up",
            sheet.file
        )
    }))
}
