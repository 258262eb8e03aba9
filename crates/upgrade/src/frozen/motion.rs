//! Which columns of a catalog say how its rows move and how well they are known, and how a match uses them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use skyweave_sky::{Prior, Quantity};

/// The columns of a layout that have its rows' epochs, proper motions and errors.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Motion {
    /// The column of each quantity that the rows have.
    pub(crate) columns: BTreeMap<Quantity, usize>,
    /// Whether any batch so far has named an epoch or a motion. If not, they were only recognised by their
    /// usual names, and they change nothing until a match asks for an epoch. Errors are always named.
    pub(crate) is_declared: bool,
    /// Whether the first batch did, so that every row was checked as it arrived.
    pub(crate) was_always_declared: bool,
}

/// The epoch to which the rows of a pair are moved before their separation is measured.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum AtEpoch {
    /// This Julian year.
    Year(f64),
    /// That of the pair's left row.
    Left,
    /// That of the pair's right row.
    Right,
}

/// What a match makes of the errors of its rows. By default it ignores them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Uncertainty {
    /// A pair is within so many standard deviations.
    pub(crate) sigma: Option<f64>,
    /// With this, each pair gets a probability.
    pub(crate) prior: Option<Prior>,
}
