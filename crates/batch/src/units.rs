//! Whether two spellings are of one unit. Only positions are ever converted, so the only units
//! that are known by name are those of angle.

use std::collections::BTreeMap;
use std::f64::consts::PI;

use arrow::datatypes::Field;

/// A longer unit is compared only as text.
const LONGEST_BYTES: usize = 200;

/// Words that leave a degree what it is.
const BESIDE_DEGREES: &str = "angle angular arc dec decimal east fk5 icrs in j2000 j2000.0 \
    latitude longitude north of ra";

/// The units of two columns, if both have one and their values cannot stand together.
pub fn clashing_units<'a>(ours: &'a Field, theirs: &'a Field) -> Option<[&'a str; 2]> {
    let (ours, theirs) = (measure_of(ours)?, measure_of(theirs)?);
    let is_same = ours == theirs
        || (is_degrees(ours) && is_degrees(theirs))
        || factors(ours).is_some_and(|ours| Some(ours) == factors(theirs));
    (!is_same).then_some([ours, theirs])
}

/// The unit of `given`, if the column `known` that it is to join has none.
///
/// To drop that unit would let the next values come in any other.
pub fn unrecorded_unit<'a>(given: &'a Field, known: &Field) -> Option<&'a str> {
    measure_of(given).filter(|_| measure_of(known).is_none())
}

fn measure_of(field: &Field) -> Option<&str> {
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
        "h" | "hr" | "hrs" | "hour" | "hours" | "decimal hours" => return Some(15.0),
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

/// A column's unit, unless it has none.
pub fn unit_of(field: &Field) -> Option<&str> {
    field.metadata().get("unit").map(|unit| unit.trim()).filter(|unit| !unit.is_empty())
}

/// Files say it in many ways, such as `DEG` and `Angle[deg]`. Some mean `mdeg` or `square deg`.
pub(crate) fn is_degrees(unit: &str) -> bool {
    let unit = unit.to_lowercase();
    let words = unit.split([' ', '_', ',', '[', ']', '(', ')']);
    let words = words.map(|word| word.trim_end_matches('.')).filter(|word| !word.is_empty());
    let mut words = words.filter(|&word| !BESIDE_DEGREES.split(' ').any(|idle| idle == word));
    matches!(words.next(), Some("deg" | "degs" | "degree" | "degrees" | "°"))
        && words.next().is_none()
}

/// The scale, and each name's power. So `mas / yr`, `mas yr-1` and `mas.yr**-1` have the same.
fn factors(unit: &str) -> Option<(f64, BTreeMap<String, i32>)> {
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
            let name = Some(name.to_owned()).filter(|name| !name.is_empty())?;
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
