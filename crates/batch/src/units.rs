//! Whether two spellings are of one unit. Only positions are ever converted, so the only units
//! that are known by name are those of angle.

use std::collections::{BTreeMap, HashMap};
use std::f64::consts::PI;

use arrow::datatypes::{DataType, Field, FieldRef};

use crate::remarks::{add_marks, lasting_marks};
use crate::roles::metadata_without_role;
use crate::stated::{CONVERTED_FROM, SEXAGESIMAL_IN};

/// A longer unit is compared only as text.
const LONGEST_BYTES: usize = 200;

/// The spellings of the hour, which may be a time or an angle.
pub(crate) const HOURS: [&str; 6] = ["h", "hr", "hrs", "hour", "hours", "decimal hours"];

/// Words that leave a degree what it is.
const BESIDE_DEGREES: &str = "angle angular arc dec decimal east fk5 icrs in j2000 j2000.0 \
    latitude longitude north of ra";

/// The way to a field inside a column is known by this many characters, which bounds what deep
/// structs with long names can cost.
const LONGEST_PATH_CHARS: usize = 200;

/// The units of two columns, or of the same field inside both, if their values cannot stand together.
pub fn clashing_units<'a>(ours: &'a Field, theirs: &'a Field) -> Option<[&'a str; 2]> {
    let (ours, theirs) = (measures_of(ours), measures_of(theirs));
    let mut both = ours.into_iter().filter_map(|(key, ours)| Some([ours, *theirs.get(&key)?]));
    both.find(|&[ours, theirs]| {
        let is_same = ours == theirs
            || (is_degrees(ours) && is_degrees(theirs))
            || factors(ours).is_some_and(|ours| Some(ours) == factors(theirs))
            || is_printed_as(ours, theirs)
            || is_printed_as(theirs, ours);
        !is_same
    })
}

/// astropy's files give a scale with only six digits, and a table in memory with all of them.
fn is_printed_as(exact: &str, printed: &str) -> bool {
    let [exact, printed] = [exact, printed].map(|unit| Vec::from_iter(unit.split([' ', '('])));
    let rounded = |word: &str| format!("{:.5e}", word.parse::<f64>().ok()?).parse::<f64>().ok();
    exact.len() == printed.len()
        && exact.into_iter().zip(printed).all(|(word, short)| {
            word == short || rounded(word).is_some_and(|scale| short.parse() == Ok(scale))
        })
}

/// A unit of `given`, or of a field inside it, that the column `known` which it is to join lacks.
///
/// To drop that unit would let the next values come in any other.
pub fn unrecorded_unit<'a>(given: &'a Field, known: &Field) -> Option<&'a str> {
    let known = measures_of(known);
    measures_of(given).into_iter().find(|(key, _)| !known.contains_key(key)).map(|(_, unit)| unit)
}

/// A column's metadata as it is stored. A stored type has no metadata inside it, so the unit of a
/// field such as `flux` in a struct moves up to the column, under the key `unit.flux`.
pub(crate) fn stored_metadata(field: &Field) -> HashMap<String, String> {
    let mut stored = field.clone().with_metadata(metadata_without_role(field));
    let marks = Vec::from_iter(lasting_marks(&stored));
    stored.metadata_mut().remove(crate::MAY_BE_IN);
    add_marks(marks, &mut stored);
    let mut metadata = std::mem::take(stored.metadata_mut());
    // Each batch may have another.
    metadata.remove(crate::EPOCH_OF_FILE);
    metadata.remove(crate::FILLS_SKY_IN);
    metadata.remove(crate::SETTLED_TYPE);
    metadata.remove(crate::VALUES_ALLOW);
    if let Some(unit) = metadata.remove(SEXAGESIMAL_IN).filter(|unit| unit == "deg") {
        metadata.insert(CONVERTED_FROM.into(), unit);
    }
    metadata.extend(inner_measures_of(field).into_iter().map(|(key, unit)| (key, unit.into())));
    metadata
}

/// Half of a catalog's position, which is `known`, once it has taken the `stored` form of a batch's.
/// It remembers that any batch had sexagesimal degrees, for those look just like hours.
pub(crate) fn joined_position(known: &FieldRef, stored: &Field) -> FieldRef {
    let unit = stored.metadata().get(CONVERTED_FROM).filter(|unit| *unit == "deg");
    let (Some(unit), None) = (unit, known.metadata().get(CONVERTED_FROM)) else {
        return known.clone();
    };
    let mut field = Field::clone(known);
    field.metadata_mut().insert(CONVERTED_FROM.into(), unit.clone());
    field.into()
}

/// Every unit of a column, by the key that it has in the stored metadata.
fn measures_of(field: &Field) -> BTreeMap<String, &str> {
    let mut all = inner_measures_of(field);
    all.extend(measure_of(field).map(|own| ("unit".to_owned(), own)));
    all
}

/// The units of the fields inside a column, whether or not it has been stored.
pub(crate) fn inner_measures_of(field: &Field) -> BTreeMap<String, &str> {
    let stored = field.metadata().iter().filter(|(key, _)| key.starts_with("unit."));
    let mut all = stored.map(|(key, unit)| (key.clone(), unit.as_str())).collect();
    add_measures_within(field.data_type(), "unit", &mut all);
    all
}

fn add_measures_within<'a>(kind: &'a DataType, path: &str, all: &mut BTreeMap<String, &'a str>) {
    use DataType as T;
    let mut add = |name: &str, inner: &'a Field| {
        let path = path.chars().chain(['.']).chain(name.chars()).take(LONGEST_PATH_CHARS);
        let path = String::from_iter(path);
        add_measures_within(inner.data_type(), &path, all);
        all.extend(measure_of(inner).map(|unit| (path, unit)));
    };
    match kind {
        T::Struct(members) => members.iter().for_each(|member| add(member.name(), member)),
        // Libraries differ in what they call a list's items.
        T::List(item)
        | T::LargeList(item)
        | T::ListView(item)
        | T::LargeListView(item)
        | T::FixedSizeList(item, _)
        | T::Map(item, _) => add("item", item),
        _ => {}
    }
}

/// The unit of a column or a field itself.
pub(crate) fn measure_of(field: &Field) -> Option<&str> {
    frequency_of(field).or(unit_of(field))
}

/// A period of pandas is a count of days, months or the like, so its frequency is its unit.
fn frequency_of(field: &Field) -> Option<&str> {
    field.extension_type_metadata().filter(|_| field.extension_type_name() == Some("pandas.period"))
}

/// How many degrees a column's unit is, if that is a known unit of angle other than the degree.
pub fn degrees_per_unit(field: &Field) -> Option<f64> {
    let unit = unit_of(field).filter(|unit| !is_degrees(unit))?;
    match unit.to_lowercase().as_str() {
        hours if HOURS.contains(&hours) => return Some(15.0),
        "rad" | "radian" | "radians" | "angle[rad]" => return Some(180.0 / PI),
        _ => {}
    }
    let (scale, powers) = factors(unit)?;
    let (name, _) =
        powers.first_key_value().filter(|(_, power)| powers.len() == 1 && **power == 1)?;
    let degrees = match name.as_str() {
        "rad" | "radian" | "radians" => 180.0 / PI,
        "mrad" => 0.18 / PI,
        "hourangle" => 15.0,
        "deg" => 1.0,
        "mdeg" => 1e-3,
        "arcmin" => 1.0 / 60.0,
        "arcsec" => 1.0 / 3600.0,
        "mas" => 1.0 / 3.6e6,
        "uas" => 1.0 / 3.6e9,
        _ => return None,
    };
    Some(scale * degrees)
}

/// How many mas/yr the unit of a column of proper motion is. One with no unit is taken to be in those.
pub fn mas_per_year(field: &Field) -> skyweave_error::Result<f64> {
    let Some(unit) = unit_of(field) else { return Ok(1.0) };
    let scale = factors(unit).and_then(|(scale, powers)| {
        let with_power = |power| {
            powers.iter().find(|(_, its)| **its == power).map(|(name, _)| name.to_lowercase())
        };
        let mas = match with_power(1)?.as_str() {
            "uas" => 1e-3,
            "mas" => 1.0,
            "arcsec" => 1e3,
            "deg" => 3.6e6,
            "rad" => 3.6e6_f64.to_degrees(),
            _ => return None,
        };
        let is_yearly = matches!(with_power(-1)?.as_str(), "yr" | "year" | "a");
        (is_yearly && powers.len() == 2).then_some(scale * mas)
    });
    scale.filter(|scale| scale.is_normal() && *scale > 0.0).ok_or_else(|| {
        skyweave_error::invalid!(
            "column '{}' is in '{unit}'; give proper motions in mas/yr",
            field.name()
        )
    })
}

/// A column's unit, unless it has none.
pub fn unit_of(field: &Field) -> Option<&str> {
    field.metadata().get("unit").map(|unit| unit.trim()).filter(|unit| !unit.is_empty())
}

/// Files say it in many ways, such as `DEG` and `Angle[deg]`. Some mean `mdeg` or `square deg`.
pub fn is_degrees(unit: &str) -> bool {
    let unit = unit.to_lowercase();
    let words = unit.split([' ', '_', ',', '[', ']', '(', ')']);
    let words = words.map(|word| word.trim_end_matches('.')).filter(|word| !word.is_empty());
    let mut words = words.filter(|&word| !BESIDE_DEGREES.split(' ').any(|idle| idle == word));
    matches!(words.next(), Some("deg" | "degs" | "degree" | "degrees" | "°"))
        && words.next().is_none()
}

/// The scale, and each name's power. So `mas / yr`, `mas yr-1` and `mas.yr**-1` have the same.
pub(crate) fn factors(unit: &str) -> Option<(f64, BTreeMap<String, i32>)> {
    // The Gaia archive used to put the quantity before a unit, as in `Angle[mas]`.
    let bracketed = ["Angle[", "Angular Velocity["].iter().find_map(|kind| unit.strip_prefix(kind));
    let unit = bracketed.and_then(|rest| rest.strip_suffix(']')).unwrap_or(unit);
    let unit = Some(unit).filter(|unit| unit.len() <= LONGEST_BYTES)?.replace('^', "**");
    let unit = unit.strip_prefix("10**").map_or(unit.clone(), |rest| format!("1e{rest}"));
    // `nanomaggy` does not start with a number.
    let number = |text: &str| text.parse().ok().filter(|scale: &f64| scale.is_finite());
    let scaled = |end| Some((number(unit.get(..end)?)?, &unit[end..]));
    let (scale, rest) = (1..=unit.len()).rev().find_map(scaled).unwrap_or((1.0, &unit));
    let (mut powers, mut brackets, mut is_divisor) = (BTreeMap::new(), Vec::new(), false);
    for piece in rest.replace("**", "").split_inclusive([' ', '.', '*', '/', '(', ')']) {
        let word = piece.trim_end_matches([' ', '.', '*', '/', '(', ')']);
        let is_inverted = is_divisor != (brackets.last() == Some(&true));
        if !word.is_empty() {
            let name = word.trim_end_matches(|last| matches!(last, '0'..='9' | '-' | '+'));
            let power: i16 = if name == word { 1 } else { word[name.len()..].parse().ok()? };
            let name = Some(short_name(name).to_owned()).filter(|name| !name.is_empty())?;
            *powers.entry(name).or_default() += i32::from(power) * if is_inverted { -1 } else { 1 };
        }
        match &piece[word.len()..] {
            "(" => brackets.push(is_inverted),
            ")" => drop(brackets.pop()),
            _ => {}
        }
        is_divisor = piece.ends_with('/') || (is_divisor && piece == " ");
    }
    Some((scale, powers))
}

fn short_name(name: &str) -> &str {
    match name.strip_suffix('s').unwrap_or(name) {
        "milliarcsec" | "milliarcsecond" => "mas",
        "arcsec" | "arcsecond" => "arcsec",
        "arcmin" | "arcminute" => "arcmin",
        "year" => "yr",
        _ => name,
    }
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::DataType;

    use super::*;

    #[test]
    fn a_unit_clashes_with_every_other_and_with_no_spelling_of_its_own() {
        let units = [
            &["mas / yr", "mas/yr", "mas yr-1", "mas.yr**-1", "yr^-1*mas"][..],
            &["mas yr"],
            &["1e-17 erg / (s cm2)", "10**-17 erg/s/cm^2", "1e-17erg/(s.cm**2)"],
            &["erg / (s cm2)", "erg.s-1.cm-2"],
            &["erg / s cm2"],
            &["nanomaggy / arcsec2", "nanomaggy.arcsec**-2"],
            &["Jy"],
            &["1.23456789 Jy", "1.23457 Jy"],
            &["1.2346 Jy"],
            &["mJy"],
            &["MJy"],
            &["m(1/2)"],
            &["m(1/3)"],
            &["deg", "DEGREES", "Angle[deg]", "°", "Degree", "deg.", "decimal degrees (J2000)"],
            &["deg C"],
            &["square deg"],
            &["mdeg"],
            &["10-7 deg"],
            &["deg / s"],
            &["deg2", "deg deg"],
        ];
        let field = |unit: &str| {
            Field::new("x", DataType::Null, true)
                .with_metadata([("unit".into(), unit.into())].into())
        };
        for ours in units.concat() {
            for theirs in units.concat() {
                let is_same = units.iter().any(|all| all.contains(&ours) && all.contains(&theirs));
                let clashes = clashing_units(&field(ours), &field(theirs)).is_some();
                assert_ne!(clashes, is_same, "{ours} and {theirs}");
            }
        }
    }
}
