//! The first pass over CSV: the types that each column fits, and which doubtful lines are rows.

use std::borrow::Cow;
use std::iter::zip;

use skyweave_error::{Error, Result};

use super::blocks::{Block, Sheet};
use super::layout::flawed;
use super::values::Fit;

/// What some blocks of one file hold. Its fits are in the file's order.
#[derive(Default)]
pub(super) struct Survey {
    pub(super) blocks: Vec<Rows>,
    pub(super) plain: Vec<Fit>,
    /// Of the lines that start with `#` and yet have a field for each column. Empty if there are none.
    pub(super) hashed: Vec<Fit>,
    /// The first such line that has a space after its `#`, as comments have.
    spaced_line: Option<u64>,
    /// The first line that is the same as the header. Its fields are not in the fits.
    pub(super) repeated_header: Option<u64>,
}

/// How many lines of each kind a block has.
#[derive(Clone, Copy, Default)]
pub(super) struct Rows {
    pub(super) plain: usize,
    pub(super) hashed: usize,
}

impl Survey {
    pub(super) fn of(sheet: &Sheet, block: &Block) -> Result<Self> {
        let names = &sheet.layout.names;
        let mut survey = Self { plain: vec![Fit::ANY; names.len()], ..Self::default() };
        let mut rows = Rows::default();
        let may_have_decimal_commas = sheet.layout.delimiter == b';' && !sheet.is_vizier;
        sheet.parse(block, |fields, is_hashed, line| {
            let fits = if is_hashed {
                rows.hashed += 1;
                if fields[0].starts_with("# ") {
                    survey.spaced_line.get_or_insert_with(line);
                }
                survey.hashed.resize(names.len(), Fit::ANY);
                &mut survey.hashed
            } else {
                rows.plain += 1;
                if fields == names.as_slice() {
                    survey.repeated_header.get_or_insert_with(line);
                    return Ok(());
                }
                &mut survey.plain
            };
            if may_have_decimal_commas && let Some(field) = fields.iter().find(has_decimal_comma) {
                let flaw = format!(
                    "has `{field:.40}`, which may be a number with a decimal comma; \
                     save the table with decimal points, and commas between its fields"
                );
                return Err(flawed(&sheet.file, line(), flaw));
            }
            zip(fits, fields).for_each(|(fit, field)| fit.admit(field));
            Ok(())
        })?;
        survey.blocks.push(rows);
        Ok(survey)
    }

    /// Adds what the next blocks of the same file hold.
    pub(super) fn extend(&mut self, next: Self) {
        for (fits, more) in [(&mut self.plain, next.plain), (&mut self.hashed, next.hashed)] {
            fits.resize(fits.len().max(more.len()), Fit::ANY);
            zip(fits, more).for_each(|(fit, more)| fit.merge(more));
        }
        self.blocks.extend(next.blocks);
        self.spaced_line = self.spaced_line.or(next.spaced_line);
        self.repeated_header = self.repeated_header.or(next.repeated_header);
    }

    /// Whether the lines that start with `#` and have all their fields are rows, given what the
    /// table's other rows have in this file's `first` column.
    ///
    /// astropy takes them for comments in a TSV, and for rows in a CSV, where a name may be `#12`.
    /// But among numbers such a line has been commented out, and if all are such, they are the table.
    pub(super) fn keeps_hashed(&self, sheet: &Sheet, first: Fit) -> Result<bool, Error> {
        if first.is_typed() || (sheet.layout.delimiter == b'\t' && first.has_text()) {
            return Ok(false);
        }
        let flaw = "may be a comment or a row; \
            delete it if it is a comment, and put its first field in quotes if it is a row";
        self.spaced_line.map_or(Ok(true), |line| Err(flawed(&sheet.file, line, flaw)))
    }
}

fn has_decimal_comma(field: &&Cow<str>) -> bool {
    field.contains(',') && field.replace('.', "").replacen(',', ".", 1).parse::<f64>().is_ok()
}
