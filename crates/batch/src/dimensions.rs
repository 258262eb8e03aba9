//! What a column's unit measures, and how large it is, so that two units can be compared.

use std::collections::BTreeMap;

use arrow::datatypes::Field;

use crate::units::{HOURS, factors};
use crate::{degrees_per_unit, is_degrees, unit_of};

/// The base in which angles are counted.
pub const DEGREE: &str = "deg";

/// The base in which times are counted.
pub const SECOND: &str = "s";

/// An hour, in that base.
pub const HOUR_SECONDS: f64 = 3600.0;

/// The base in which lengths are counted.
pub const METRE: &str = "m";

const AU_METRES: f64 = 149_597_870_700.0;
const DAY_SECONDS: f64 = 86_400.0;
const YEAR_SECONDS: f64 = 365.25 * DAY_SECONDS;

/// The units that may have one of the [`PREFIXES`].
const PREFIXED: &str = "Hz Jy K W eV g m mag pc s yr";

const PREFIXES: [(&str, f64); 9] = [
    ("n", 1e-9),
    ("u", 1e-6),
    ("µ", 1e-6),
    ("m", 1e-3),
    ("c", 1e-2),
    ("k", 1e3),
    ("M", 1e6),
    ("G", 1e9),
    ("T", 1e12),
];

/// The unit of `field` as a size times some powers of bases. So `mJy` is 0.001 times `Jy` to the
/// power 1. A name that is not known is a base of its own. An hour is a time, though an RA may be in hours.
pub fn dimension_of(field: &Field) -> Option<(f64, BTreeMap<String, i32>)> {
    let unit = unit_of(field)?;
    if HOURS.contains(&&*unit.to_lowercase()) {
        return Some((HOUR_SECONDS, [(SECOND.into(), 1)].into()));
    }
    if let Some(degrees) = if is_degrees(unit) { Some(1.0) } else { degrees_per_unit(field) } {
        return Some((degrees, [(DEGREE.into(), 1)].into()));
    }
    let ((mut size, names), mut powers) = (factors(unit)?, BTreeMap::new());
    for (name, power) in &names {
        let (own_size, base) = in_base(name);
        size *= own_size.powi(*power);
        let (above, below) = base.split_once('/').map_or((base, None), |(a, b)| (a, Some(b)));
        let bases = above.split('*').map(|base| (base, *power));
        for (base, power) in bases.chain(below.map(|base| (base, -power))) {
            *powers.entry(base.to_owned()).or_default() += power;
        }
    }
    powers.retain(|_, power| *power != 0);
    (size.is_normal() && size > 0.0).then_some((size, powers))
}

/// The size of the unit with this `name`, and the base, or the product or quotient of bases, that it is counted in.
fn in_base(name: &str) -> (f64, &str) {
    match name {
        "rad" => (1_f64.to_degrees(), DEGREE),
        "arcmin" => (1.0 / 60.0, DEGREE),
        "arcsec" => (1.0 / 3600.0, DEGREE),
        "mas" => (1.0 / 3.6e6, DEGREE),
        "uas" => (1.0 / 3.6e9, DEGREE),
        "sec" | "second" | "seconds" => (1.0, "s"),
        "min" => (60.0, "s"),
        _ if HOURS.contains(&name) => (HOUR_SECONDS, "s"),
        "d" | "day" | "days" => (DAY_SECONDS, "s"),
        "yr" | "a" | "year" | "years" => (YEAR_SECONDS, "s"),
        "J" => (1.0, "W*s"),
        "erg" | "ergs" => (1e-7, "W*s"),
        "Angstrom" | "angstrom" | "AA" => (1e-10, METRE),
        "micron" => (1e-6, METRE),
        "AU" | "au" => (AU_METRES, METRE),
        // A parsec is an AU for each arcsecond. So an angle times a distance is a size, as people write it.
        "pc" | "parsec" => (AU_METRES * 3600.0, "m/deg"),
        "lyr" | "ly" => (299_792_458.0 * YEAR_SECONDS, METRE),
        // The IAU's nominal values of 2015.
        "solRad" | "Rsun" | "R_sun" => (6.957e8, METRE),
        "jupiterRad" | "Rjup" | "R_jup" => (7.1492e7, METRE),
        "earthRad" | "Rgeo" | "Rearth" | "R_earth" => (6.3781e6, METRE),
        "solMass" | "Msun" | "M_sun" => (1.988_41e33, "g"),
        "jupiterMass" | "Mjup" | "M_jup" => (1.898_12e30, "g"),
        "earthMass" | "Mgeo" | "Mearth" | "M_earth" => (5.972_17e27, "g"),
        "solLum" | "Lsun" | "L_sun" => (3.828e26, "W"),
        _ => {
            let split = |(prefix, size): (&str, f64)| {
                let rest = name.strip_prefix(prefix)?;
                let (own_size, base) = in_base(PREFIXED.split(' ').find(|it| *it == rest)?);
                Some((size * own_size, base))
            };
            PREFIXES.into_iter().find_map(split).unwrap_or((1.0, name))
        }
    }
}
