//! Which columns of a catalog say how its rows move and how well they are known, and how a match uses them.

use std::collections::BTreeMap;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};
use skyweave_sky::{Prior, Quantity};

use crate::Find;

/// The remedy for an epoch that is not one of [`skyweave_sky::YEARS`].
pub const GIVE_A_YEAR: &str =
    "give a Julian year from 1000 to 3000, which is 2000 + (MJD - 51544.5) / 365.25";

/// The columns of a layout that have its rows' epochs, proper motions and errors.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Motion {
    /// The column of each quantity that the rows have.
    pub columns: BTreeMap<Quantity, usize>,
    /// Whether any batch so far has named an epoch or a motion. If not, they were only recognised by their
    /// usual names, and they change nothing until a match asks for an epoch. Errors are always named.
    pub is_declared: bool,
    /// Whether the first batch did, so that every row was checked as it arrived.
    pub was_always_declared: bool,
}

impl Motion {
    /// Whether the rows have `quantity`.
    pub fn has(&self, quantity: Quantity) -> bool {
        self.columns.contains_key(&quantity)
    }

    /// Whether their positions have errors.
    pub fn has_errors(&self) -> bool {
        self.columns.keys().any(|quantity| !quantity.is_of_time())
    }

    /// Whether it matters at which epoch they are matched.
    pub fn changes_with_time(&self) -> bool {
        self.has(Quantity::PmEast) || self.has(Quantity::PmErrorEast)
    }

    /// Whether each row's `quantity` is checked as it arrives.
    pub fn is_checked(&self, quantity: Quantity) -> bool {
        self.is_declared || quantity.is_of_errors()
    }

    /// The epoch at which a batch with this motion is matched with `right`, unless another is asked for.
    pub fn epoch_of_receipt(&self, right: &Self) -> Option<AtEpoch> {
        (self.is_declared && right.changes_with_time()).then_some(AtEpoch::Left)
    }
}

/// The epoch to which the rows of a pair are moved before their separation is measured.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum AtEpoch {
    /// This Julian year.
    Year(f64),
    /// That of the pair's left row.
    Left,
    /// That of the pair's right row.
    Right,
}

impl FromStr for AtEpoch {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.trim() {
            "left" => Ok(Self::Left),
            "right" => Ok(Self::Right),
            year => year.trim_start_matches('J').parse().map(Self::Year).map_err(|_| {
                invalid!(
                    "at_epoch is '{text}'; give a Julian year such as 2016.0, 'left' or 'right'"
                )
            }),
        }
    }
}

/// What a match makes of the errors of its rows. By default it ignores them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Uncertainty {
    /// A pair is within so many standard deviations.
    pub sigma: Option<f64>,
    /// With this, each pair gets a probability.
    pub prior: Option<Prior>,
}

impl Uncertainty {
    /// Whether both sides need errors. The answer then has `sep_sigma`.
    pub fn uses_errors(&self) -> bool {
        self.sigma.is_some() || self.prior.is_some()
    }

    /// The order of the pixels in which right rows are counted, if the prior needs that.
    pub fn counted_order(&self) -> Option<u8> {
        self.prior.filter(|prior| prior.density.is_none()).map(|prior| prior.order)
    }

    /// Succeeds if this makes sense for a match that is to `find` such partners.
    pub fn check(&self, find: Find) -> Result<()> {
        if let Some(sigma) = self.sigma.filter(|sigma| !(*sigma > 0.0 && sigma.is_finite())) {
            return Err(invalid!("sigma is {sigma}; give a positive number, such as 5"));
        }
        match (self.prior, find) {
            (Some(prior), Find::All | Find::Best) => prior.check(),
            (Some(_), _) => {
                Err(invalid!("a prior weighs all of a row's candidates; find 'all' or 'best'"))
            }
            (None, Find::Best) => {
                Err(invalid!("find is 'best', which needs a prior; give one, or find 'nearest'"))
            }
            (None, _) => Ok(()),
        }
    }
}
