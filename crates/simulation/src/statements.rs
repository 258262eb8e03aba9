//! Searches and distance joins written in SQL, and the sums that the reference's pairs come to.

use std::collections::BTreeMap;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use skyweave_query::{Keep, Query, Source, Statement};
use skyweave_reference::Question;

use crate::stars::id;

const GROUPS: i64 = 7;

/// What a statement makes of its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Select {
    Rows,
    /// One [`Sums`] of all the pairs.
    Totals,
    /// One for each remainder of the left id.
    Groups,
}

/// A group, how many pairs it has, and the sums of their left and right ids. A null counts as 0.
pub(crate) type Sums = [i64; 4];

impl Select {
    /// The statement for a `query` that has no region, and finds all pairs if it is a match.
    pub(crate) fn statement(self, query: &Query) -> Statement {
        let table = |source: &Source| match source {
            Source::Catalog(name) => name.clone(),
            Source::Upload(_) => "targets".to_owned(),
        };
        let uploads = query.sources().filter(|of| matches!(of, Source::Upload(_))).map(table);
        let left = table(&query.left);
        let text = query.join.as_ref().map_or(format!("SELECT * FROM {left}"), |join| {
            let apart = "separation_arcsec(a.ra, a.dec, b.ra, b.dec)";
            let (right, radius_arcsec) = (table(&join.right), join.radius.angle().arcsec());
            let kind = if join.keep == Keep::Left { "LEFT" } else { "INNER" };
            let from = format!("FROM {left} a {kind} JOIN {right} b ON {apart} <= {radius_arcsec}");
            let sums = "count(*) AS pairs, sum(a.id) AS lefts, sum(b.id) AS rights";
            match self {
                Self::Rows => {
                    format!("SELECT a.id, b.id AS right_id, {apart} AS sep_arcsec {from}")
                }
                Self::Totals => format!("SELECT 0 AS part, {sums} {from}"),
                Self::Groups => {
                    format!("SELECT a.id % {GROUPS} AS part, {sums} {from} GROUP BY part")
                }
            }
        });
        Statement { uploads: uploads.collect(), at: query.at, ..Statement::new(text) }
    }

    /// The rows of the true answer in order, unless they are the pairs themselves.
    pub(crate) fn expected(self, question: &Question) -> Option<Vec<Sums>> {
        let (groups, mut all) = match self {
            Self::Rows => return None,
            Self::Totals => (1, BTreeMap::from([(0, [0; 4])])),
            Self::Groups => (GROUPS, BTreeMap::new()),
        };
        for row in question.answer() {
            let left = id(&question.left[row.left]);
            let right = question.right.zip(row.right).map_or(0, |(rows, at)| id(&rows[at]));
            let [_, pairs, lefts, rights] =
                all.entry(left % groups).or_insert([left % groups, 0, 0, 0]);
            (*pairs, *lefts, *rights) = (*pairs + 1, *lefts + left, *rights + right);
        }
        Some(all.into_values().collect())
    }
}

/// The rows of an answer, in order.
pub(crate) fn sums(batches: &[RecordBatch]) -> Vec<Sums> {
    let value = |column: &ArrayRef, row| {
        if column.is_null(row) { 0 } else { column.as_primitive::<Int64Type>().value(row) }
    };
    let mut all = Vec::new();
    for batch in batches {
        let of_row = |row| std::array::from_fn(|column| value(batch.column(column), row));
        all.extend((0..batch.num_rows()).map(of_row));
    }
    all.sort_unstable();
    all
}
