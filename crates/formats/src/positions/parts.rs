//! Positions in the columns `RAh`, `RAm`, `RAs`, `DE-`, `DEd`, `DEm` and `DEs`, as printed catalogs
//! have them. The seconds may be left out.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array};
use arrow::datatypes::{DataType, Field, Float64Type, Schema};
use skyweave_batch::{PositionUnit, is_degrees, is_label, unit_of};
use skyweave_error::{Result, invalid};

use super::own_names::words_in;
use super::sexagesimal::{Axis, as_numbers, as_type, in_degrees};
use crate::derived::Rule;

const SECONDS: &str = "s ss sec secs second seconds as asec arcs arcsec arcsecond arcseconds";
const RA_PARTS: [&str; 3] = ["RAh", "RAm", "RAs"];
const DEC_PARTS: [&str; 3] = ["DEd", "DEm", "DEs"];

/// The units that each part may declare.
const RA_UNITS: [&str; 3] = [
    "h hh hr hrs hour hours hourangle",
    "m mm min mins minute minutes",
    "s ss sec secs second seconds",
];
const DEC_UNITS: [&str; 3] =
    ["d dd deg", "m mm min ' am amin arcm arcmin arcminute arcminutes minute minutes", SECONDS];

/// The columns `ra` and `dec` of a table that has such parts. The caller may have `stated` a unit.
pub(super) fn sums(schema: &Schema, stated: Option<PositionUnit>) -> Result<Option<[Rule; 2]>> {
    let find = |name: &str| schema.fields().find(name).map(|(column, _)| column);
    let parts = |[whole, minutes, seconds]: [&str; 3]| {
        let all = Vec::from_iter([find(whole)?, find(minutes)?].into_iter().chain(find(seconds)));
        all.iter().all(|&column| may_be_numbers(schema.field(column))).then_some(all)
    };
    let (Some(ra), Some(dec), Some(sign)) = (parts(RA_PARTS), parts(DEC_PARTS), find("DE-")) else {
        return Ok(None);
    };
    if schema.fields().iter().any(|field| is_further_part(field.name())) {
        return Ok(None);
    }
    check_is_in_hours(stated)?;
    for (half, units) in
        [(&ra, RA_UNITS), (&dec, DEC_UNITS)].into_iter().filter(|_| stated.is_none())
    {
        zip(half, units).try_for_each(|(&part, units)| check_unit(schema.field(part), units))?;
    }
    let all = [&ra[..], &dec, &[sign]].concat();
    for (half, [.., seconds]) in [(&ra, RA_PARTS), (&dec, DEC_PARTS)] {
        if let [_, minutes] = half[..]
            && let Some(next) = seconds_after(minutes, (&all, ra.len() == 3), schema)
        {
            return Err(invalid!(
                "column '{}' follows '{}', and may hold the seconds of that sexagesimal angle; \
                 call it {seconds} if it does, and otherwise put it before the position",
                next.name(),
                schema.field(minutes).name()
            ));
        }
    }
    let rule = |name: &'static str, axis, parts: Vec<usize>, sign: Option<usize>| {
        let field = Some(in_degrees(schema.field(parts[0]), "hour").with_name(name));
        let count = parts.len();
        let make = move |given: &[ArrayRef], _| add_parts(axis, &given[..count], given.get(count));
        Rule { field, needs: parts.into_iter().chain(sign).collect(), make: Arc::new(make) }
    };
    Ok(Some([
        rule("ra", Axis::RaInHours, ra, None),
        rule("dec", Axis::Declination, dec, Some(sign)),
    ]))
}

/// Leading zeros make text of a CSV's numbers.
fn may_be_numbers(field: &Field) -> bool {
    field.data_type().is_numeric() || field.data_type().is_string()
}

/// Refuses parts whose names the caller contradicts.
fn check_is_in_hours(stated: Option<PositionUnit>) -> Result<()> {
    let said = match stated {
        Some(PositionUnit::Degrees) => "degrees",
        Some(PositionUnit::Radians) => "radians",
        _ => return Ok(()),
    };
    Err(invalid!(
        "column 'RAh' is named as the hours of a sexagesimal angle, but unit says {said}; {REMEDY}"
    ))
}

const REMEDY: &str = "set unit to 'hour' if the parts are as they are named, and otherwise add them up in decimal degrees";

/// Refuses a `part` that declares another unit than one of these `units`.
fn check_unit(part: &Field, units: &str) -> Result<()> {
    let Some(declared) = unit_of(part) else { return Ok(()) };
    let unit = if is_degrees(declared) { "deg".into() } else { declared.to_lowercase() };
    if units.split(' ').any(|listed| listed == unit) || (units == SECONDS && unit == "\"") {
        return Ok(());
    }
    Err(invalid!(
        "column '{}' is named as a part of a sexagesimal angle, but it is declared in '{declared:.40}'; {REMEDY}",
        part.name()
    ))
}

/// The column after these `minutes`, if it may hold their seconds. Any column may follow the last of
/// `all` the parts, so there it must be named or described as seconds, unless they are to be expected:
/// whole arcminutes are far coarser than an RA that `has_seconds_of_ra`.
fn seconds_after<'a>(
    minutes: usize,
    (all, has_seconds_of_ra): (&[usize], bool),
    schema: &'a Schema,
) -> Option<&'a Field> {
    let next = schema.fields().get(minutes + 1).filter(|_| !all.contains(&(minutes + 1)))?;
    let is_seconds = |word: &str| SECONDS.split(' ').any(|listed| listed == word);
    let has_seconds = |text: &str| {
        let lower = text.to_lowercase();
        lower.split(|it: char| !it.is_alphabetic()).any(is_seconds)
            || words_in(text).iter().any(|word| is_seconds(word))
    };
    let (name, description) = (next.name(), next.metadata().get("description"));
    // `S1400` is a flux, and `e_RAm` an error.
    let is_flux =
        name.strip_prefix('S').is_some_and(|rest| rest.starts_with(|it: char| !it.is_alphabetic()));
    let first_word = words_in(name).into_iter().next().unwrap_or_default();
    let is_nameless = ["", "col", "column", "unnamed", "de", "dec", "dem"].contains(&&*first_word);
    let is_other = !may_be_numbers(next)
        || is_label(name)
        || name.get(1..).is_some_and(|rest| rest.starts_with("_RA") || rest.starts_with("_DE"))
        || unit_of(next).is_some_and(|unit| !has_seconds(unit) || unit.contains(['/', '-']));
    let is_called_so = (has_seconds(name) && !is_flux)
        || is_nameless
        || description.is_some_and(|text| text.contains("eclination") && has_seconds(text));
    let is_expected = has_seconds_of_ra
        && !schema.field(minutes).data_type().is_floating()
        && !(is_flux || description.is_some() || name.to_lowercase().contains("mag"));
    (!is_other && (is_called_so || is_expected || all.iter().any(|&part| part > minutes)))
        .then_some(next)
}

/// Whether a column is named as seconds, tenths or the like that [`from_parts`] would leave out.
fn is_further_part(name: &str) -> bool {
    let parts = || SECONDS.split(' ').chain(["ds", "cs", "ms", "mas", "dm", "cm"]);
    let plain = name.to_lowercase().replace(['_', ' '], "");
    let mut endings = ["ra", "de", "dec"].iter().filter_map(|axis| plain.strip_prefix(axis));
    // The last two are surveys.
    !["RAs", "DEs", "DES", "RASS"].contains(&name)
        && endings.any(|ending| parts().any(|part| part == ending))
}

/// A row whose parts make no angle gets a null.
fn add_parts(axis: Axis, parts: &[ArrayRef], signs: Option<&ArrayRef>) -> Result<ArrayRef> {
    let parts = parts.iter().map(as_numbers);
    let parts = parts.collect::<Result<Vec<_>>>()?;
    let signs = signs.map(|signs| as_type(signs, &DataType::Utf8)).transpose()?;
    let angle = |row: usize| {
        let part = |at: usize| {
            let values = parts.get(at)?.as_primitive::<Float64Type>();
            values.is_valid(row).then(|| values.value(row))
        };
        let sign = signs.as_ref().filter(|signs| signs.is_valid(row));
        let is_negative = match sign.map_or("", |signs| signs.as_string::<i32>().value(row).trim())
        {
            "" | "+" => false,
            "-" | "−" => true,
            _ => return None,
        };
        axis.add_up(is_negative, [part(0)?, part(1)?, part(2).unwrap_or(0.0)])
    };
    Ok(Arc::new(Float64Array::from_iter((0..parts[0].len()).map(angle))))
}
