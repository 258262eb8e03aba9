//! A unit's rows with the largest [radii of their own](crate::radii).

use std::sync::Arc;

use arrow::array::{Float64Array, UInt32Array};
use skyweave_error::Result;

use super::run::Run;
use crate::radii::ROWS_PER_SCOUT;
use crate::{Piece, Task};

impl Task {
    pub(super) fn scout(&self, run: &Run<'_>, mut radii: Vec<f64>) -> Result<Piece> {
        let (mut rows, mut piece) =
            (Vec::from_iter(run.points().selected_rows()), Piece::default());
        rows.retain(|&row| !radii[row].is_nan());
        if rows.len() > ROWS_PER_SCOUT {
            let (_, &mut last, _) = rows
                .select_nth_unstable_by(ROWS_PER_SCOUT - 1, |&a, &b| radii[b].total_cmp(&radii[a]));
            radii[last] = 0.0 - radii[last];
            rows.truncate(ROWS_PER_SCOUT);
        }
        let radii = Float64Array::from_iter_values(rows.iter().map(|&row| radii[row]));
        let rows = UInt32Array::from_iter_values(rows.into_iter().map(|row| row as u32));
        let column = |_, column| run.take(column, &rows);
        self.add_rows(&mut piece, rows.len(), || {
            self.batch(rows.len(), column, Some(Arc::new(radii)), &[])
        })?;
        Ok(piece)
    }
}
