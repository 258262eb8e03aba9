//! One column of an ASCII table, which is a table of fixed width under a FITS header.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Float64Type};
use skyweave_error::{Result, invalid};

use super::KEPT;
use super::header::Header;
use super::linear::values_of;
use crate::fixed::Span;
use crate::input::InputFile;

pub(super) struct AsciiColumn {
    pub(super) span: Span,
    /// TSCAL and TZERO, if they change the values.
    scaling: Option<(f64, f64)>,
}

impl AsciiColumn {
    /// The `number`th column, unless its keywords are unsound.
    pub(super) fn new(header: &Header, number: usize) -> Option<Self> {
        let key = |stem: &str| format!("{stem}{number}");
        let form = header.text(&key("TFORM"))?;
        let kind = Span::type_of(form)?;
        let (width, decimals) = form[1..].split_once('.').unwrap_or((&form[1..], "0"));
        let start = header.number::<usize>(&key("TBCOL"), None)?.checked_sub(1)?;
        let end = start.checked_add(width.parse().ok()?)?;
        if end > header.number("NAXIS1", None)? {
            return None;
        }
        let scale = header.number(&key("TSCAL"), Some(1.0))?;
        let scaling = Some((scale, header.number(&key("TZERO"), Some(0.0))?))
            .filter(|&scaling| kind.is_numeric() && scaling != (1.0, 0.0));
        let name = header.text(&key("TTYPE")).map_or_else(|| format!("col{number}"), str::to_owned);
        let implied_decimals = if kind.is_floating() { decimals.parse().ok()? } else { 0 };
        let kind = if scaling.is_some() { DataType::Float64 } else { kind };
        let null = header.text(&key("TNULL")).map(str::to_owned);
        let mut span = Span { null, implied_decimals, ..Span::new(&name, kind, start..end) };
        for (stem, label) in KEPT {
            span.label(label, header.text(&key(stem)).unwrap_or_default());
        }
        Some(Self { span, scaling })
    }

    pub(super) fn decode(&self, rows: &[&str], file: &InputFile) -> Result<ArrayRef> {
        let values = self.span.decode(rows).map_err(|(_, flaw)| invalid!("{file} {flaw}"))?;
        let Some(scaling) = self.scaling else { return Ok(values) };
        let stored = values.as_primitive::<Float64Type>();
        Ok(Arc::new(stored.unary::<_, Float64Type>(values_of(
            scaling,
            self.span.field.name(),
            file,
        ))))
    }
}
