//! What a caller says about a table's positions, which overrules what the table itself suggests.

use std::str::FromStr;

use arrow::datatypes::Field;
use skyweave_error::{Error, Result, invalid};

use crate::frames::{OTHER_FRAME, STATED_FRAME};
use crate::{Remarks, unit_of};

/// The key of a field's metadata that names the unit which it was converted from at its sender's word.
pub(crate) const CONVERTED_FROM: &str = "converted_from";

/// The key of a field's metadata that marks degrees which a reader made from sexagesimal values, and
/// which have therefore used up any stated unit. It is not stored. For an RA it gives the unit that
/// the values were said to be in, and is empty if nothing said so.
pub const SEXAGESIMAL_IN: &str = "sexagesimal_in";

/// A unit in which positions may be given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PositionUnit {
    /// Both halves are in degrees.
    Degrees,
    /// RA is in hours, and declination in degrees.
    Hours,
    /// Both halves are in radians.
    Radians,
}

impl PositionUnit {
    /// How a caller spells it.
    pub(crate) fn option(self) -> &'static str {
        ["deg", "hour", "rad"][self as usize]
    }

    /// What messages call it.
    pub(crate) fn plural(self) -> &'static str {
        ["degrees", "hours", "radians"][self as usize]
    }

    /// How to settle whether positions that seem to be in this unit are so.
    pub(crate) fn remedy(self) -> String {
        let (option, plural) = (self.option(), self.plural());
        format!("set unit to '{option}' to convert from {plural}, or to 'deg' if these are degrees")
    }
}

impl FromStr for PositionUnit {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.to_lowercase().as_str() {
            "deg" | "degree" | "degrees" => Ok(Self::Degrees),
            "h" | "hour" | "hours" | "hourangle" => Ok(Self::Hours),
            "rad" | "radian" | "radians" => Ok(Self::Radians),
            _ => Err(invalid!("the unit is '{text:.40}'; give 'deg', 'hour' or 'rad'")),
        }
    }
}

/// The one frame in which positions may be given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Icrs;

impl FromStr for Icrs {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        text.eq_ignore_ascii_case("icrs").then_some(Self).ok_or_else(|| {
            invalid!(
                "the frame is '{text:.40}', but only 'icrs' can be given; \
                 convert the positions with astropy's SkyCoord"
            )
        })
    }
}

/// The unit and the frame of a table's positions, as far as its sender has stated them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stated {
    /// Their unit.
    pub unit: Option<PositionUnit>,
    /// Their frame.
    pub frame: Option<Icrs>,
}

impl Stated {
    /// Whether anything is stated.
    pub fn is_any(self) -> bool {
        self != Self::default()
    }

    /// Labels one half of a position, as if its file had declared what is stated.
    pub fn label(self, field: &mut Field, is_ra: bool) {
        // What stands where a unit would may be a frame, and a stated unit does not settle that.
        Remarks::of(unit_of(field).unwrap_or_default()).only_frames().mark(field);
        let labels = field.metadata_mut();
        if self.frame.is_some() {
            labels.remove(OTHER_FRAME);
            labels.insert(STATED_FRAME.into(), "ICRS".into());
        }
        let unit = match self.unit.filter(|_| !labels.contains_key(SEXAGESIMAL_IN)) {
            None => return,
            Some(PositionUnit::Hours) if is_ra => PositionUnit::Hours,
            Some(PositionUnit::Radians) => PositionUnit::Radians,
            Some(_) => PositionUnit::Degrees,
        };
        labels.insert("unit".into(), unit.option().into());
        if unit != PositionUnit::Degrees {
            labels.insert(CONVERTED_FROM.into(), unit.option().into());
        }
    }
}
