//! Leaves out the rows that have no valid position, if the caller asks for that or filters them out.

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::{is_null, not, or};
use skyweave_batch::{Intake, Measures, Purpose, convertible};
use skyweave_error::{Error, Result};
use skyweave_formats::valid_positions;
use skyweave_query::Query;
use skyweave_sky::Radius;

use crate::Input;

impl Input {
    /// The rows that have a valid position, and the number of the others. If the table `is_matched`
    /// and its rows are numbered, they keep the numbers that they have in the whole table.
    pub fn without_invalid_rows(mut self, is_matched: bool) -> Result<(Self, u64)> {
        if !self.table.is_repeatable() {
            self.table = self.table.lasting()?;
        }
        if is_matched {
            self = self.with_sound_ids()?.with_lasting_numbers()?;
        }
        let names = self.names.clone().with_position_in(&self.table.schema())?;
        let position = [&names.ra, &names.dec].map(|name| name.as_deref().unwrap_or_default());
        let (table, skipped) = self.table.without_invalid_rows(position)?;
        Ok((Self { table, ..self }, skipped))
    }

    /// A gateway checks every row of an `upload` before it applies the conditions of its `query`. So
    /// a row that it would refuse is left out here, if the conditions would leave it out anyway.
    pub(crate) fn screened_for(self, query: &Query, upload: usize) -> Result<Self> {
        let input = self.with_lasting_numbers()?;
        let (layout, query, schema) =
            (input.as_upload()?.layout, query.clone(), input.table.schema());
        let keep = move |rows: &RecordBatch| {
            let [id, ra, dec] = layout.role_names().unwrap_or_default().map(|name| &rows[name]);
            let has_no_position = not(&valid_positions(ra, dec)?);
            let doubted =
                has_no_position.and_then(|of| or(&of, &is_null(id)?)).map_err(Error::internal)?;
            // An error or an epoch that was given as a number has no column here, and is sound.
            let given = |at: usize| rows.column_by_name(layout.schema.field(at).name());
            let is_checked =
                |it| layout.motion.is_checked(it) && given(layout.motion.columns[&it]).is_some();
            let measures = Measures::read(&layout, is_checked, |at| {
                given(at)
                    .ok_or_else(|| Error::internal("a column is missing"))
                    .and_then(convertible)
            })?;
            let is_doubted = |row| doubted.value(row) || measures.may_refuse(row);
            let doubted = BooleanArray::from(Vec::from_iter((0..rows.num_rows()).map(is_doubted)));
            if doubted.true_count() == 0 {
                return not(&doubted).map_err(Error::internal);
            }
            not(&BooleanArray::from(query.leaves_out(upload, &layout, rows, &doubted)?))
                .map_err(Error::internal)
        };
        let columns = Vec::from_iter(schema.fields().iter().map(|field| field.name().as_str()));
        Ok(Self { table: input.table.keeping(&columns, None, keep)?, ..input })
    }

    /// The same table, with a column for the numbers of its rows if those are its ids.
    fn with_lasting_numbers(mut self) -> Result<Self> {
        let layout = self.as_upload()?.layout;
        let id = layout.schema.field(layout.id).name();
        (self.table, self.names.id) = (self.table.numbered_in(id)?, Some(id.clone()));
        Ok(self)
    }

    fn as_upload(&self) -> Result<Intake> {
        Intake::new(&self.table.schema(), &self.names, Purpose::Upload(Radius::ZERO))
    }
}
