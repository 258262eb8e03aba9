//! Parsers for the values of options.

use std::time::Duration;

use skyweave_client::{Angle, Part, Radius};
use skyweave_error::{Result, invalid};
use skyweave_synth::Cone;

/// `1.5`, in arcseconds, or `500mas`, `1.5arcsec`, `2arcmin` or `0.1deg`.
pub(crate) fn radius(text: &str) -> Result<Radius> {
    let number = text.trim_end_matches(char::is_alphabetic);
    Radius::from_arcsec(match (number.trim().parse::<f64>(), &text[number.len()..]) {
        (Ok(mas), "mas") => mas / 1000.0,
        (Ok(arcsec), "" | "arcsec") => arcsec,
        (Ok(arcmin), "arcmin") => arcmin * 60.0,
        (Ok(degrees), "deg") => Angle::up_to_degrees(degrees).arcsec(),
        _ => return Err(invalid!("give a number, alone or with mas, arcsec, arcmin or deg")),
    })
}

/// The radius of a match: one for all its pairs, or a column of its right side.
#[derive(Clone)]
pub(crate) struct Limit {
    pub(crate) radius: Radius,
    pub(crate) column: Option<String>,
}

/// A radius, or the name of a column, which starts with a letter or an underscore.
pub(crate) fn limit(text: &str) -> Result<Limit> {
    let is_name = text.starts_with(|first: char| first.is_alphabetic() || first == '_');
    match is_name && text.parse::<f64>().is_err() {
        true => Ok(Limit { radius: Radius::UNLIMITED, column: Some(text.into()) }),
        false => Ok(Limit { radius: radius(text)?, column: None }),
    }
}

pub(crate) fn seconds(text: &str) -> Result<Duration> {
    let duration = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    duration.ok_or_else(|| invalid!("give a number of seconds, such as 30 or 0.5"))
}

/// `2/8`, counted from 0.
pub(crate) fn part(text: &str) -> Result<Part> {
    let part = text.split_once('/').and_then(|(index, count)| {
        Some(Part { index: index.parse().ok()?, count: count.parse().ok()? })
    });
    part.filter(|part| part.index < part.count)
        .ok_or_else(|| invalid!("number the parts from 0, as in 0/8 to 7/8"))
}

/// Exactly `N` numbers, separated by commas.
pub(crate) fn degrees<const N: usize>(text: &str) -> Result<[f64; N]> {
    numbers(text)?.try_into().map_err(|_| invalid!("give {N} numbers, separated by commas"))
}

/// `RA,DEC,RADIUS`, as a patch of a synthetic sky.
pub(crate) fn cone(text: &str) -> Result<Cone> {
    let [ra_deg, dec_deg, radius_deg] = degrees(text)?;
    Cone::new(ra_deg, dec_deg, radius_deg)
}

/// Pairs of RA and declination, all separated by commas.
pub(crate) fn vertices(text: &str) -> Result<Box<[[f64; 2]]>> {
    match numbers(text)?.as_chunks() {
        (vertices, []) => Ok(vertices.into()),
        _ => Err(invalid!("give an RA and a declination for each vertex")),
    }
}

fn numbers(text: &str) -> Result<Vec<f64>> {
    let parse = |number: &str| {
        number.trim().parse().map_err(|_| invalid!("'{number}' is not a number; give degrees"))
    };
    text.split(',').map(parse).collect()
}

pub(crate) fn days(text: &str) -> Result<Duration, String> {
    let seconds = text.parse::<f64>().map(|days| days * 86_400.0);
    let duration = seconds.ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    duration.ok_or_else(|| "give a number of days, such as 30".into())
}
