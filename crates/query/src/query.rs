//! What a caller asks. Everything here changes the answer; nothing here tunes speed.

use serde::{Deserialize, Serialize};
use skyweave_ledger::{
    AtEpoch, Condition, Find, Keep, Match, OwnRadii, Uncertainty, Version, Within,
};
use skyweave_sky::{Radius, Region};

/// A search of one table or, with a [`Join`], a match of two.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    /// The rows that are searched or matched.
    pub left: Source,
    /// If set, they are only the rows of the batch with this key, and the answer is of that batch's
    /// version, as its receipt is.
    pub batch: Option<String>,
    /// What they are matched with, if anything.
    pub join: Option<Join>,
    /// The epoch to which a match moves its rows. With none, nothing moves, unless a batch or a table
    /// has declared its epoch or its motion.
    pub at_epoch: Option<AtEpoch>,
    /// What a match makes of its rows' errors.
    pub uncertainty: Uncertainty,
    /// Selects left rows only, by their stored positions.
    pub region: Option<Region>,
    /// For a search, the columns to return; all if none is named.
    ///
    /// For a match, the columns to add after `left_id`, `right_id` and `sep_arcsec`: `left_mag`,
    /// `right_mag`, or `mag` for each side that has one. `*` stands for every column.
    #[serde(deserialize_with = "skyweave_ledger::lists::bounded")]
    pub columns: Vec<String>,
    /// Rows take part only if they meet all of these.
    #[serde(deserialize_with = "skyweave_ledger::lists::bounded")]
    pub conditions: Vec<Condition>,
    /// The snapshot to ask; the latest if none.
    pub at: Option<Version>,
    /// If set, this takes the place of the join's radius, which must be unlimited.
    #[serde(default)]
    pub own_radii: Option<OwnRadii>,
    /// If set, the join's right side is a set of regions, and its radius must be unlimited. The answer
    /// has `credible_level` in place of `sep_arcsec`.
    #[serde(default)]
    pub within: Option<Within>,
}

impl Query {
    /// Whether testing many cells or rows against its region could take seconds.
    pub fn has_costly_region(&self) -> bool {
        self.region.as_ref().is_some_and(Region::is_costly)
    }

    /// Every row and column of `left`.
    pub fn search(left: Source) -> Self {
        Self {
            left,
            batch: None,
            join: None,
            at_epoch: None,
            uncertainty: Uncertainty::default(),
            region: None,
            columns: Vec::new(),
            conditions: Vec::new(),
            at: None,
            own_radii: None,
            within: None,
        }
    }

    /// Every pair of a `left` row and a `right` row within `radius`.
    pub fn all_pairs(left: Source, right: Source, radius: Radius) -> Self {
        let join = Join { right, radius, find: Find::All, keep: Keep::Matched };
        Self { join: Some(join), ..Self::search(left) }
    }

    /// What `wanted` asks about the rows of `catalog`.
    pub fn of_match(catalog: &str, wanted: &Match) -> Self {
        let Match {
            catalog: right,
            radius,
            find,
            keep,
            at_epoch,
            uncertainty,
            columns,
            conditions,
            own_radii,
            within,
            name: _,
        } = wanted.clone();
        let join = Some(Join { right: Source::Catalog(right), radius, find, keep });
        Self {
            join,
            at_epoch,
            uncertainty,
            columns,
            conditions,
            own_radii,
            within,
            ..Self::search(Source::Catalog(catalog.into()))
        }
    }

    /// The left source, and then the right one if there is one.
    pub fn sources(&self) -> impl Iterator<Item = &Source> {
        std::iter::once(&self.left).chain(self.join.as_ref().map(|join| &join.right))
    }

    /// The names of those that are stored.
    pub fn catalogs(&self) -> impl Iterator<Item = &str> {
        self.sources().filter_map(|source| match source {
            Source::Catalog(name) => Some(&**name),
            Source::Upload(_) => None,
        })
    }
}

/// Where rows come from. A match with the same source on both sides is a self-match.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// A stored catalog.
    Catalog(String),
    /// One of the tables that come with the query and are not stored, counted from 0.
    Upload(usize),
}

/// The right side of a match, and which pairs are wanted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    /// The rows that left rows are matched with.
    pub right: Source,
    /// The greatest separation of a pair, inclusive.
    pub radius: Radius,
    /// Which of a left row's partners count.
    pub find: Find,
    /// Which left rows appear.
    pub keep: Keep,
}

impl Join {
    /// Whether each pair is in the answer whatever other partners its left row has, and nothing else is.
    pub fn is_every_pair(&self) -> bool {
        (self.find, self.keep) == (Find::All, Keep::Matched)
    }
}
