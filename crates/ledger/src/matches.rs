//! What a batch is matched with as it arrives.
//!
//! The ledger keeps this with the batch, so that its receipt can be given again.

use std::fmt;
use std::num::NonZeroU16;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skyweave_sky::Radius;

use crate::{AtEpoch, Uncertainty};

/// The tables of one receipt. Most batches of a night ask for the same, and then share the list.
pub type MatchList = Arc<[Match]>;

/// One table of a receipt. The batch's rows are on the left.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Match {
    /// What the receipt calls the table.
    pub name: String,
    /// The catalog on the right.
    pub catalog: String,
    /// The greatest separation of a pair, inclusive.
    pub radius: Radius,
    /// Which of a left row's partners count.
    pub find: Find,
    /// Which left rows appear.
    pub keep: Keep,
    /// The epoch at which pairs are measured. With none, it is the batch's own, if it has declared one.
    pub at_epoch: Option<AtEpoch>,
    /// What is made of the rows' errors.
    pub uncertainty: Uncertainty,
    /// The columns to add after `left_id`, `right_id` and `sep_arcsec`, named as in a query.
    #[serde(deserialize_with = "crate::lists::bounded")]
    pub columns: Vec<String>,
    /// Rows take part only if they meet all of these.
    #[serde(deserialize_with = "crate::lists::bounded")]
    pub conditions: Vec<Condition>,
    /// If set, this takes the place of the radius.
    #[serde(default)]
    pub own_radii: Option<OwnRadii>,
    /// If set, the catalog is a set of regions, and the radius must be unlimited.
    #[serde(default)]
    pub within: Option<Within>,
}

/// Pairs each left row with every region of a set that holds it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Within {
    /// A map of probability holds the places whose credible levels are no more than this.
    pub level: f64,
}

impl Default for Within {
    fn default() -> Self {
        Self { level: 0.9 }
    }
}

/// A radius for each right row, within which it is the partner of any left row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnRadii {
    /// The right side's column of them, which may be named with its unit, as in `size:arcmin`.
    pub column: String,
    /// Whether the nearest partners are those with the least separation over their radius.
    pub is_scaled: bool,
}

impl Match {
    /// Whether the rows of a batch of `catalog` bring radii that this match will use.
    pub fn takes_radii_from(&self, catalog: &str) -> bool {
        self.own_radii.is_some() && self.catalog == catalog
    }

    /// Every pair with `catalog` within `radius`, in a table that is named after that catalog.
    pub fn all_pairs(catalog: impl Into<String>, radius: Radius) -> Self {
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
            own_radii: None,
            within: None,
        }
    }

    /// Every name and condition in it.
    pub fn texts(&self) -> impl Iterator<Item = &String> {
        let conditions = self.conditions.iter().map(|condition| &condition.sql);
        let radii = self.own_radii.iter().map(|radii| &radii.column);
        [&self.name, &self.catalog].into_iter().chain(&self.columns).chain(conditions).chain(radii)
    }
}

/// Which of a left row's partners count. A row is never its own partner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Find {
    /// All. In a self-match each pair comes once, with the smaller id on the left. The exception
    /// is [`Keep::Left`], where every row is on the left of all its pairs.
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
pub enum Keep {
    /// Those with a partner.
    Matched,
    /// Those with a partner and those without.
    Left,
    /// Those without.
    Unmatched,
    /// Every left row, and also each right row with no partner, which has nulls on the left.
    Both,
    /// The part of [`Keep::Both`] that finds those right rows, which are this match's left rows. Its
    /// columns and conditions name the sides as the caller did. Only a gateway asks for this.
    Exchanged,
}

/// One of the two sides of a match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    /// The side whose rows own their pairs.
    Left,
    /// The other.
    Right,
}

impl fmt::Display for Side {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(if *self == Self::Left { "left" } else { "right" })
    }
}

/// A SQL condition that filters rows before they are matched, such as `mag < 20`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// The condition. A column is called `mag`, or `left_mag` or `right_mag` to pick a side.
    pub sql: String,
    /// The side to filter. If none, each `AND` term filters every side that has its columns.
    /// A term that needs both sides, or `sep_arcsec`, is a test that each pair must pass.
    pub side: Option<Side>,
}
