//! Which columns of a catalog say how its rows move, and the epoch at which a match compares them.

use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, invalid};

/// The Julian years that an epoch may be. Any other number is a Julian date or a placeholder.
pub const YEARS: RangeInclusive<f64> = 1000.0..=3000.0;

/// The columns of a layout that have its rows' epochs and proper motions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Motion {
    /// The column of epochs, in Julian years.
    pub epoch: Option<usize>,
    /// The columns of motion to the east, already times cos dec, and to the north.
    pub pm: Option<[usize; 2]>,
    /// Whether the sender named any of them. If not, they were only recognised by their usual names,
    /// and they change nothing until a match asks for an epoch.
    pub is_declared: bool,
}

impl Motion {
    /// The columns of the epoch, the motion to the east, and the motion to the north.
    pub fn columns(self) -> [Option<usize>; 3] {
        [self.epoch, self.pm.map(|[east, _]| east), self.pm.map(|[_, north]| north)]
    }

    /// The epoch at which a batch with this motion is matched with `right`, unless another is asked for.
    pub fn epoch_of_receipt(self, right: Self) -> Option<AtEpoch> {
        (self.is_declared && right.pm.is_some()).then_some(AtEpoch::Left)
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

/// Succeeds if `year`, which a message calls `what`, can be an epoch.
pub fn check_year(what: &str, year: f64) -> Result<()> {
    if YEARS.contains(&year) {
        return Ok(());
    }
    let value = if year.is_nan() { "null or NaN".to_owned() } else { year.to_string() };
    Err(invalid!(
        "{what} is {value}; give a Julian year from 1000 to 3000, which is 2000 + (MJD - 51544.5) / 365.25"
    ))
}
