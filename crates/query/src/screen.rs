//! A match's conditions, tried on a table's rows before they are sent.

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::cast;
use skyweave_batch::convertible;
use skyweave_error::{Error, Result};
use skyweave_ledger::Layout;
use tokio_util::sync::CancellationToken;

use crate::filter::{Filter, terms_of};
use crate::guarding::in_any_order;
use crate::terms::Scope;
use crate::{Query, Side, Source};

impl Query {
    /// Which of the `doubted` rows of an `upload` the conditions leave out, on each side that it is.
    /// The `rows` have the columns of `layout`, in any order.
    pub fn leaves_out(
        &self,
        upload: usize,
        layout: &Layout,
        rows: &RecordBatch,
        doubted: &BooleanArray,
    ) -> Result<Vec<bool>> {
        let mut left_out = Vec::from_iter(doubted.values());
        let column = |&at: &usize| {
            let field = layout.schema.field(at);
            cast(&convertible(&rows[field.name().as_str()])?, field.data_type())
                .map_err(Error::internal)
        };
        for (side, source) in [Side::Left, Side::Right].into_iter().zip(self.sources()) {
            if *source != Source::Upload(upload) {
                continue;
            }
            let scope = Scope { sides: vec![(side, layout)], scores: 0, is_match: true };
            let (mut passed, mut filters) = (Vec::from_iter(doubted.values()), Vec::new());
            for condition in
                self.conditions.iter().filter(|of| of.side.is_none_or(|only| only == side))
            {
                for term in terms_of(condition)? {
                    filters.extend(Filter::over(&term, &scope, &CancellationToken::new())?);
                }
            }
            in_any_order(&filters, |filter| {
                let columns = filter.columns.iter().map(column).collect::<Result<_>>()?;
                let tried = filter.batch(columns, rows.num_rows())?;
                filter.narrow_slice(&tried, &mut passed, &|| Ok(()))
            })?;
            left_out
                .iter_mut()
                .zip(passed)
                .for_each(|(is_left_out, passed)| *is_left_out &= !passed);
        }
        Ok(left_out)
    }
}
