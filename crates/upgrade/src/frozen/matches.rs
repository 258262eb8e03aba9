//! What a batch is matched with as it arrives.
//!
//! The ledger keeps this with the batch, so that its receipt can be given again.

use std::num::NonZeroU16;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skyweave_sky::Radius;

use super::{AtEpoch, Uncertainty};

/// The tables of one receipt. Most batches of a night ask for the same, and then share the list.
pub(crate) type MatchList = Arc<[Match]>;

/// One table of a receipt. The batch's rows are on the left.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Match {
    /// What the receipt calls the table.
    pub(crate) name: String,
    /// The catalog on the right.
    pub(crate) catalog: String,
    /// The greatest separation of a pair, inclusive.
    pub(crate) radius: Radius,
    /// Which of a left row's partners count.
    pub(crate) find: Find,
    /// Which left rows appear.
    pub(crate) keep: Keep,
    /// The epoch at which pairs are measured. With none, it is the batch's own, if it has declared one.
    pub(crate) at_epoch: Option<AtEpoch>,
    /// What is made of the rows' errors.
    pub(crate) uncertainty: Uncertainty,
    /// The columns to add after `left_id`, `right_id` and `sep_arcsec`, named as in a query.
    pub(crate) columns: Vec<String>,
    /// Rows take part only if they meet all of these.
    pub(crate) conditions: Vec<Condition>,
}

impl Match {
    /// Every pair with `catalog` within `radius`, in a table that is named after that catalog.
    pub(crate) fn all_pairs(catalog: impl Into<String>, radius: Radius) -> Self {
        let (catalog, (columns, conditions)) = (catalog.into(), Default::default());
        let (find, keep) = (Find::All, Keep::Matched);
        Self {
            name: catalog.clone(),
            catalog,
            radius,
            find,
            keep,
            at_epoch: None,
            uncertainty: Uncertainty::default(),
            columns,
            conditions,
        }
    }
}

/// Which of a left row's partners count. A row is never its own partner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Find {
    /// All. In a self-match each pair comes once, with the smaller id on the left. The exception
    /// is `Keep::Left`, where every row is on the left of all its pairs.
    All,
    /// This many of the nearest. Ties go to the smaller id, and then to the earlier row.
    Nearest(NonZeroU16),
    /// The nearest, if the left row is also its nearest, among left rows in the region or out.
    Mutual,
    /// The likeliest by a prior. Ties go to the smaller id.
    Best,
}

/// Which left rows appear. One with no partner has nulls on the right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Keep {
    /// Those with a partner.
    Matched,
    /// Those with a partner and those without.
    Left,
    /// Those without.
    Unmatched,
    /// Every left row, and also each right row with no partner, which has nulls on the left.
    Both,
    /// The part of `Keep::Both` that finds those right rows, which are this match's left rows. Its
    /// columns and conditions name the sides as the caller did. Only a gateway asks for this.
    Exchanged,
}

/// One of the two sides of a match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Side {
    /// The side whose rows own their pairs.
    Left,
    /// The other.
    Right,
}

/// A SQL condition that filters rows before they are matched, such as `mag < 20`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Condition {
    /// The condition. A column is called `mag`, or `left_mag` or `right_mag` to pick a side.
    pub(crate) sql: String,
    /// The side to filter. If none, each `AND` term filters every side that has its columns.
    /// A term that needs both sides, or `sep_arcsec`, is a test that each pair must pass.
    pub(crate) side: Option<Side>,
}
