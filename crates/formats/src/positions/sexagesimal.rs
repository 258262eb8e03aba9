//! Positions that are written as text, in hours or degrees, minutes and seconds.

use std::iter::zip;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field};
use skyweave_batch::{
    PositionUnit, Remarks, SEXAGESIMAL_IN, Topic, convertible, degrees_per_unit, is_placeholder,
    unit_of,
};
use skyweave_error::{Error, Result, invalid};

use crate::Table;
use crate::csv::{has_decimal_comma, number};
use crate::derived::Rule;

/// What may follow the hours or degrees, the minutes and the seconds, besides spaces.
const MARKS: [&str; 3] = [":hHdD°º", ":mM'′’", "sS\"″”'"];

/// One half of a position.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Axis {
    RaInHours,
    RaInDegrees,
    Declination,
}

impl Axis {
    /// The angle in degrees, unless a part is out of its range. Printed seconds may round up to 60.
    pub(super) fn add_up(
        self,
        is_negative: bool,
        [whole, minutes, seconds]: [f64; 3],
    ) -> Option<f64> {
        let scale = if self == Self::RaInHours { 15.0 } else { 1.0 };
        let degrees = ((whole * 60.0 + minutes) * 60.0 + seconds) * scale / 3600.0;
        let fits = whole >= 0.0
            && [minutes, seconds].iter().all(|part| (0.0..=60.0).contains(part))
            && (self == Self::Declination || (!is_negative && degrees <= 360.0));
        fits.then_some(if is_negative { -degrees } else { degrees })
    }

    /// Whether an angle is negative, and the rest of its text. A declination may end in `N` or `S`
    /// in place of a sign. It gives nothing if an `S` could as well be the mark of seconds.
    fn split_sign(self, text: &str) -> Option<(bool, &str)> {
        let negative = text.strip_prefix(['-', '−', '–']);
        let signed = negative.or(text.strip_prefix('+')).map(|rest| (negative.is_some(), rest));
        let angle = text.strip_suffix(['N', 'S', 's']).filter(|_| self == Self::Declination);
        let Some(angle) = angle.map(str::trim_end) else { return signed.or(Some((false, text))) };
        let has_bare_seconds = angle.ends_with(|last: char| last.is_ascii_digit());
        match (text.chars().next_back()?, has_bare_seconds) {
            ('s', true) if angle.contains(['m', 'M']) => signed.or(Some((false, text))),
            ('S', true) if angle.contains('M') => signed.or(Some((false, text))),
            ('s', _) => signed,
            ('S', true) if angle.contains('m') => signed,
            // The southern rows of such a column could not be told from seconds.
            ('N', true) if angle.contains(['m', 'M']) => None,
            (letter, _) => signed.is_none().then_some((letter == 'S', angle)),
        }
    }

    /// The degrees in a text such as `12:30:45.6`, `-00 30.5`, `12h30m45.6s` or `30 15 10 S`.
    fn parse(mut self, text: &str) -> Option<f64> {
        let (is_negative, rest) = self.split_sign(text)?;
        let mut rest = rest.trim_start();
        let (mut parts, mut count) = ([0.0; 3], 0);
        while !rest.is_empty() {
            let length = rest.bytes().take_while(|byte| matches!(byte, b'0'..=b'9' | b'.')).count();
            let (number, after) = rest.split_at(length);
            *parts.get_mut(count)? = number.parse().ok()?;
            let after = after.trim_start();
            self = match (self, after.chars().next()) {
                (Self::Declination, Some('h' | 'H')) => return None,
                (Self::Declination, _) => self,
                (_, Some('h' | 'H')) => Self::RaInHours,
                (_, Some('d' | 'D' | '°' | 'º')) => Self::RaInDegrees,
                _ => self,
            };
            rest = after.trim_start_matches(|mark| MARKS[count].contains(mark)).trim_start();
            if number.contains('.') && !rest.is_empty() {
                return None;
            }
            count += 1;
        }
        self.add_up(is_negative, parts).filter(|_| count > 1)
    }
}

/// Whether `text` is an angle in hours or degrees, minutes and perhaps seconds.
pub(crate) fn is_sexagesimal(text: &str) -> bool {
    Axis::RaInDegrees.parse(text).or(Axis::Declination.parse(text)).is_some()
}

/// `table` with numbers in those halves of its `position` that are sexagesimal text. If it
/// `may_lack` some positions, so are decimal numbers that a few words have turned into text.
pub(super) fn parse_text(
    table: &Table,
    position: [usize; 2],
    unit: Option<PositionUnit>,
    may_lack: bool,
) -> Result<Table> {
    let schema = table.schema();
    let halves = Vec::from_iter(position.into_iter().filter(|&column| table.is_text(column)));
    let names = Vec::from_iter(halves.iter().map(|&column| schema.field(column).name().as_str()));
    let (table, mut rules) = (table.with_text_in(&names)?, Vec::new());
    for column in halves {
        let field = schema.field(column);
        if starts_as_sexagesimal(&table, field)? {
            let axis = axis_of(field, column == position[0], unit)?;
            let said = match axis {
                Axis::RaInDegrees => "deg",
                Axis::RaInHours if unit.is_some() || unit_of(field).is_some() => "hour",
                _ => "",
            };
            let remarks = Remarks::of_column(field);
            let is_doubted = axis == Axis::RaInHours
                && said.is_empty()
                && !Remarks::of(field.name()).has(Topic::Hours)
                && remarks.has(Topic::RaInDegrees)
                && !remarks.has(Topic::Hours);
            let field = in_degrees(field, said);
            rules.push((Some(column), parsing(column, field, axis, [may_lack, is_doubted])));
        } else if may_lack {
            let field = Some(field.clone().with_data_type(DataType::Float64));
            let make = Arc::new(|given: &[ArrayRef], rows| {
                check_has_no_decimal_commas(&given[0], Range::clone(&rows))?;
                check_none_is_sexagesimal(&given[0], rows)?;
                as_numbers(&given[0])
            });
            rules.push((Some(column), Rule { field, needs: vec![column], make }));
        }
    }
    table.deriving(rules)
}

/// Whether more of a column's first angles are sexagesimal than decimal. A stream cannot be looked
/// at beforehand, so it is taken to be.
fn starts_as_sexagesimal(table: &Table, field: &Field) -> Result<bool> {
    if !table.is_repeatable() {
        return Ok(true);
    }
    for batch in table.select(&[field.name()])?.read()? {
        let texts = as_type(batch?.column(0), &DataType::Utf8)?;
        let texts = || texts.as_string::<i32>().iter().flatten().take(1000).map(str::trim);
        let decimal =
            texts().filter(|text| number(text).flatten().is_some_and(f64::is_finite)).count();
        let sexagesimal = texts()
            .filter_map(|text| Axis::RaInHours.parse(text).or(Axis::Declination.parse(text)))
            .count();
        if decimal + sexagesimal > 0 {
            return Ok(sexagesimal >= decimal);
        }
    }
    Ok(unit_of(field).is_some_and(|unit| unit.contains(':')))
}

/// An RA is in hours, unless the caller or its own unit says otherwise.
fn axis_of(field: &Field, is_ra: bool, stated: Option<PositionUnit>) -> Result<Axis> {
    let declared = unit_of(field).unwrap_or_default().trim_matches(['"', '\'']).to_lowercase();
    let name = field.name();
    // astropy calls the usual style `hmsdms`.
    let letters = name.to_lowercase().replace(|letter: char| !letter.is_alphabetic(), "");
    let has = |styles: &[&str]| styles.iter().any(|style| letters.contains(style));
    let hms = has(&["hms", "hhmm", "hour"]) || declared.starts_with('h');
    let dms = has(&["dms", "ddmm", "degminsec"]) || name.contains('°');
    match stated {
        Some(PositionUnit::Radians) => {
            Err(invalid!("column '{name}' is sexagesimal, and so not in radians; leave out unit"))
        }
        None if degrees_per_unit(field).is_some_and(|degrees| degrees != 15.0 || !is_ra) => {
            Err(invalid!(
                "column '{name}' is sexagesimal, but its unit is '{declared:.40}'; set unit to \
                 'hour' or to 'deg' to say which the RA has"
            ))
        }
        _ if !is_ra => Ok(Axis::Declination),
        Some(PositionUnit::Degrees) => Ok(Axis::RaInDegrees),
        None if declared.starts_with("deg") || (has(&["deg"]) && !dms && !hms) => Err(invalid!(
            "column '{name}' is sexagesimal, as an RA in hours is, but its unit is degrees; \
             set unit to 'hour' or to 'deg' to say which it has"
        )),
        None if declared.starts_with('d') || (dms && !hms) => Ok(Axis::RaInDegrees),
        _ => Ok(Axis::RaInHours),
    }
}

/// An RA `is_doubted` if only its own letters, as in `12h30m`, may show it to be in hours.
fn parsing(column: usize, field: Field, axis: Axis, [may_lack, is_doubted]: [bool; 2]) -> Rule {
    let name = field.name().clone();
    let make = move |given: &[ArrayRef], rows: Range<u64>| {
        let parse = |(row, text): (u64, Option<&str>)| {
            let text = text.unwrap_or_default().trim();
            let degrees = axis.parse(text);
            if is_doubted && degrees.is_some() && degrees != Axis::RaInDegrees.parse(text) {
                return Err(invalid!(
                    "column '{name}' is sexagesimal, as an RA in hours is, but a remark or a \
                     description speaks of degrees; set unit to 'hour' or to 'deg' to say which it has"
                ));
            }
            // An angle in another form is not skipped, for it casts doubt on how the rest were read.
            let is_other_angle = || {
                Axis::RaInDegrees.parse(text).is_some()
                    || number(text)
                        .flatten()
                        .is_some_and(|number: f64| (-90.0..=360.0).contains(&number))
            };
            if degrees.is_some()
                || (may_lack && !is_other_angle())
                || text.is_empty()
                || is_placeholder(text)
            {
                return Ok(degrees);
            }
            let (whole, remedy) = match axis {
                Axis::RaInHours => ("hours", ", or set unit to 'deg' if the column has degrees"),
                _ => ("degrees", ""),
            };
            let error = invalid!(
                "column '{name}' has '{text:.40}', which is not {whole}, minutes and seconds; \
                 correct it{remedy}"
            );
            Err(error.at_row(0, row))
        };
        let texts = as_type(&given[0], &DataType::Utf8)?;
        check_has_no_decimal_commas(&texts, rows.clone())?;
        let degrees = zip(rows, texts.as_string::<i32>()).map(parse);
        Ok(Arc::new(degrees.collect::<Result<Float64Array>>()?) as ArrayRef)
    };
    Rule { field: Some(field), needs: vec![column], make: Arc::new(make) }
}

/// A position such as `12,5` is not missing, so its row must not be skipped.
fn check_has_no_decimal_commas(values: &ArrayRef, rows: Range<u64>) -> Result<()> {
    for (row, text) in zip(rows, as_type(values, &DataType::Utf8)?.as_string::<i32>()) {
        if let Some(text) = text.filter(|text| text.split([':', ' ']).any(has_decimal_comma)) {
            let error =
                invalid!("the position has '{text:.40}', with a decimal comma; write a point");
            return Err(error.at_row(0, row));
        }
    }
    Ok(())
}

/// Nor is a sexagesimal position among decimal ones.
fn check_none_is_sexagesimal(values: &ArrayRef, rows: Range<u64>) -> Result<()> {
    let is_angle = |text: &&str| is_sexagesimal(text);
    for (row, text) in zip(rows, as_type(values, &DataType::Utf8)?.as_string::<i32>()) {
        if let Some(text) = text.map(str::trim).filter(is_angle) {
            let error = invalid!(
                "the position has '{text:.40}', among others in decimal degrees; send the \
                 sexagesimal rows as a table of their own"
            );
            return Err(error.at_row(0, row));
        }
    }
    Ok(())
}

/// The column keeps its description and its frame, which may yet show that it is not ICRS.
pub(super) fn in_degrees(field: &Field, said_unit: &str) -> Field {
    let mut field = field.clone().with_data_type(DataType::Float64);
    // What stands where a unit would may be a frame, as `(B1950)` under the names is.
    Remarks::of(unit_of(&field).unwrap_or_default()).only_frames().mark(&mut field);
    field.metadata_mut().insert("unit".into(), "deg".into());
    field.metadata_mut().insert(SEXAGESIMAL_IN.into(), said_unit.into());
    field.metadata_mut().remove("xtype");
    field
}

/// Text is read as in a CSV, and a word in it becomes NaN.
pub(super) fn as_numbers(values: &ArrayRef) -> Result<ArrayRef> {
    if values.data_type().is_numeric() {
        return as_type(values, &DataType::Float64);
    }
    let texts = as_type(values, &DataType::Utf8)?;
    let read = |text: Option<&str>| number(text?.trim()).unwrap_or(Some(f64::NAN));
    Ok(Arc::new(Float64Array::from_iter(texts.as_string::<i32>().iter().map(read))))
}

pub(super) fn as_type(values: &ArrayRef, kind: &DataType) -> Result<ArrayRef> {
    cast(&convertible(values)?, kind).map_err(Error::internal)
}
