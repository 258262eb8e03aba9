//! The search by which a gateway finds the rows that have some ids, wherever on the sky they are.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{ArrayRef, make_comparator};
use arrow::compute::SortOptions;
use skyweave_error::{Error, Result};
use skyweave_ledger::{IdList, Layout};

use crate::{Binding, Output, Pushdown, Query, Side, Source, Task, Test};

impl Task {
    /// Finds the rows of `catalog` that have any of `ids`, which are of the type that its `layout` has.
    /// The answer has these `columns`, and then each row's key, its place in its batch and its version.
    pub fn looking_up(
        (catalog, layout): (&str, &Arc<Layout>),
        ids: IdList,
        columns: &[usize],
    ) -> Result<Self> {
        Self::looking_up_by((catalog, layout), (layout.id, ids), columns)
    }

    /// The same for the ids in any one `column`, such as that of the objects.
    pub fn looking_up_by(
        (catalog, layout): (&str, &Arc<Layout>),
        (column, ids): (usize, IdList),
        columns: &[usize],
    ) -> Result<Self> {
        let filters = vec![(Side::Left, Test::among(Output::Column(Side::Left, column), ids))];
        let outputs = columns.iter().map(|&column| Output::Column(Side::Left, column)).collect();
        Self::new(Binding {
            query: Query::search(Source::Catalog(catalog.into())),
            layouts: vec![layout.clone()],
            is_of_batches: false,
            is_for_group: false,
            is_spread: true,
            is_count: false,
            pushdown: Some(Pushdown { filters, outputs, ..Pushdown::default() }),
        })
    }
}

/// Sets aside the rows whose id in `column` is not among the `listed`, which are in order.
pub fn keep_among(listed: &ArrayRef, column: &ArrayRef, selected: &mut [bool]) -> Result<()> {
    let order = make_comparator(listed, column, SortOptions::default()).map_err(Error::internal)?;
    let is_listed = |row| {
        let mut left = 0..listed.len();
        while !left.is_empty() {
            let middle = left.start.midpoint(left.end);
            match order(middle, row) {
                Ordering::Less => left.start = middle + 1,
                Ordering::Equal => return true,
                Ordering::Greater => left.end = middle,
            }
        }
        false
    };
    (0..).zip(selected).for_each(|(row, selected)| *selected = *selected && is_listed(row));
    Ok(())
}
