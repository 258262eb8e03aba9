//! What a column's unit measures, and how large it is, so that two units can be compared.

use std::collections::BTreeMap;

use arrow::datatypes::Field;

use crate::topics::is_in;
use crate::units::{HOURS, factors};
use crate::{degrees_per_unit, is_degrees, unit_of};

/// The base in which angles are counted.
pub const DEGREE: &str = "deg";

/// The base in which times are counted.
pub const SECOND: &str = "s";

/// An hour, in that base.
pub const HOUR_SECONDS: f64 = 3600.0;

/// A Julian year, in that base.
pub const YEAR_SECONDS: f64 = 365.25 * 24.0 * HOUR_SECONDS;

/// The base in which lengths are counted.
pub const METRE: &str = "m";

/// The base in which magnitudes of any system are counted.
pub const MAGNITUDE: &str = "mag";

/// No multiple of one of these is another.
const KNOWN_BASES: &str = "deg s m g K mag %";

/// What files write where a column has no unit.
const NO_UNIT: &str = "- -- --- [-] [---] ? none n/a na null nan unitless dimensionless dex [sun]";

/// The units that may have one of the [`PREFIXES`].
const PREFIXED: &str = "Hz Jy K W eV g m mag pc s yr rad arcsec";

const PREFIXES: [(&str, f64); 10] = [
    ("n", 1e-9),
    ("u", 1e-6),
    ("µ", 1e-6),
    ("μ", 1e-6),
    ("m", 1e-3),
    ("c", 1e-2),
    ("k", 1e3),
    ("M", 1e6),
    ("G", 1e9),
    ("T", 1e12),
];

/// The names of a unit, and how many of some other units it is. A name that is missing here does no
/// harm, because it is then refused beside any other. The Sun and the planets have the IAU's values of 2015.
const UNITS: &[(&str, f64, &str)] = &[
    ("degree degrees", 1.0, "deg"),
    ("rad radian radians", 180.0 / std::f64::consts::PI, "deg"),
    ("hourangle", 15.0, "deg"),
    ("arcmin", 1.0 / 60.0, "deg"),
    ("arcsec", 1.0 / 3600.0, "deg"),
    ("mas", 1e-3, "arcsec"),
    ("uas µas", 1e-6, "arcsec"),
    ("sr", 1.0, "rad2"),
    ("sec second seconds", 1.0, "s"),
    ("min minute minutes", 60.0, "s"),
    ("h hr hrs hour hours", HOUR_SECONDS, "s"),
    ("d day days JD jd MJD mjd BJD HJD", 24.0, "h"),
    ("yr yrs a year years", 365.25, "d"),
    ("Hz", 1.0, "s-1"),
    ("Angstrom Angstroms AA Å", 1e-10, "m"),
    ("micron microns", 1e-6, "m"),
    ("AU au", 149_597_870_700.0, "m"),
    // A parsec is an AU for each arcsecond. So an angle times a distance is a size, as people write it.
    ("pc parsec", 1.0, "AU/arcsec"),
    ("lyr ly", 299_792_458.0, "m yr/s"),
    ("solRad Rsun Rsol", 6.957e8, "m"),
    ("jupiterRad Rjup Rjupiter R_J", 7.1492e7, "m"),
    ("earthRad Rgeo Rearth R_E", 6.3781e6, "m"),
    ("solMass Msun Msol", 1.988_41e33, "g"),
    ("jupiterMass Mjup Mjupiter M_J", 1.898_12e30, "g"),
    ("earthMass Mgeo Mearth M_E", 5.972_17e27, "g"),
    ("J", 1.0, "kg m2 s-2"),
    ("erg ergs", 1e-7, "J"),
    ("eV", 1.602_176_634e-19, "J"),
    ("W", 1.0, "J/s"),
    ("solLum Lsun Lsol", 3.828e26, "W"),
    ("Jy jansky", 1e-26, "W m-2 Hz-1"),
    ("maggy maggies mgy", 3631.0, "Jy"),
    ("nanomaggy nanomaggies nmgy", 1e-9, "maggy"),
    ("kelvin", 1.0, "K"),
    ("Mag MAG mags magnitude magnitudes ABmag STmag vegamag", 1.0, "mag"),
    ("percent", 1.0, "%"),
    ("ppm", 1e-4, "%"),
    ("count counts cts", 1.0, "ct"),
    ("electron electrons", 1.0, "e"),
    ("photon photons", 1.0, "ph"),
    ("ADU", 1.0, "adu"),
    ("pixel pixels px", 1.0, "pix"),
    // A peak in `Jy/beam` is compared with a total in `Jy`, and an AB magnitude with a Vega one.
    ("beam AB ST Vega Julian", 1.0, ""),
];

/// A unit as a size times some powers of bases. So `km/s` is 1000 times `m` to the power 1 and `s` to
/// the power -1. A name that is not known is a base of its own.
pub struct Dimension {
    /// How many of its bases it is.
    pub size: f64,
    /// The power of each base.
    pub powers: BTreeMap<String, i32>,
    /// Whether one of its angles comes from a parsec.
    pub has_parsecs: bool,
    /// Whether the column has the decimal logarithm of a value in this unit.
    pub is_logarithm: bool,
}

/// Whether `base` is known to measure something that no other known base does.
pub fn is_known_base(base: &str) -> bool {
    is_in(KNOWN_BASES, base)
}

/// The unit that `field` declares. An hour is a time, though an RA may be in hours.
pub fn dimension_of(field: &Field) -> Option<Dimension> {
    let unit = unit_of(field)?;
    let lower = unit.to_lowercase();
    if is_in(NO_UNIT, &lower) || lower.starts_with("dimensionless") {
        return None;
    } else if HOURS.contains(&&*lower) {
        return Some(Dimension::of_base(HOUR_SECONDS, SECOND));
    } else if let Some(size) = if is_degrees(unit) { Some(1.0) } else { degrees_per_unit(field) } {
        return Some(Dimension::of_base(size, DEGREE));
    }
    let (inner, is_logarithm) = unwrapped(unit);
    let mut dimension = Dimension { powers: BTreeMap::new(), ..Dimension::of_base(1.0, "") };
    if dimension.multiply(&respelt(inner), 1).is_none() || !dimension.size.is_normal() {
        dimension = Dimension::of_base(1.0, inner);
    }
    dimension.powers.retain(|_, power| *power != 0);
    dimension.is_logarithm = is_logarithm && !dimension.powers.contains_key(MAGNITUDE);
    Some(dimension)
}

/// The unit inside `log(K)`, the CDS's `[K]` or Gaia's `Temperature[K]`, and whether it is under a logarithm.
fn unwrapped(unit: &str) -> (&str, bool) {
    let inside = |open, close| unit.strip_suffix(close)?.split_once(open);
    match (inside('(', ')'), inside('[', ']')) {
        (Some((function, inner)), _) | (_, Some((function, inner)))
            if is_in("log log10 dex", function.trim()) =>
        {
            (inner, true)
        }
        (_, Some((quantity, inner))) => (inner, quantity.is_empty()),
        _ => (unit, false),
    }
}

/// The same unit without the quotes of VOTable, with `e` for `e-`, and with `1e-3` for the CDS's `10-3`.
fn respelt(unit: &str) -> String {
    let unit = format!("{} ", unit.replace('\'', ""));
    let unit = ["/", ".", " "]
        .iter()
        .fold(unit, |unit, next| unit.replace(&format!("e-{next}"), &format!("e{next}")));
    match unit.strip_prefix("10").filter(|rest| rest.starts_with(['+', '-'])) {
        Some(power) => format!("1e{power}"),
        None => unit,
    }
}

impl Dimension {
    fn of_base(size: f64, base: &str) -> Self {
        Self { size, powers: [(base.into(), 1)].into(), has_parsecs: false, is_logarithm: false }
    }

    /// Multiplies it by a `power` of a `unit`, if that can be read.
    fn multiply(&mut self, unit: &str, power: i32) -> Option<()> {
        let (scale, names) = factors(unit).filter(|(scale, _)| *scale > 0.0)?;
        self.size *= scale.powi(power);
        for (name, own) in names {
            let power = own.checked_mul(power)?;
            self.has_parsecs |= name == "pc" || name == "parsec";
            if let Some((size, others)) = definition_of(&name) {
                self.size *= size.powi(power);
                self.multiply(others, power)?;
            } else {
                *self.powers.entry(name).or_default() += power;
            }
        }
        Some(())
    }
}

/// How many of which other units the one with this `name` is. Long names may be in any case.
fn definition_of(name: &str) -> Option<(f64, &str)> {
    let plain = name.replace('_', "");
    let is_it =
        |listed: &str| listed == name || listed.len() > 3 && listed.eq_ignore_ascii_case(&plain);
    let listed = UNITS.iter().find(|(names, ..)| names.split(' ').any(is_it));
    let prefixed = |(prefix, size): (&str, f64)| {
        Some((size, name.strip_prefix(prefix).filter(|rest| is_in(PREFIXED, rest))?))
    };
    listed
        .map(|&(_, size, others)| (size, others))
        .or_else(|| PREFIXES.into_iter().find_map(prefixed))
}
