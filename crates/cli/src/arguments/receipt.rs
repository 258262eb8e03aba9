//! The tables that a batch's receipt is to have.

use std::num::NonZeroU16;

use clap::ValueEnum;
use skyweave_client::{
    Condition, Keep, Match, MatchList, Prior, Radius, Side, Uncertainty, Within,
};
use skyweave_error::{Result, invalid};

use super::question::{ByChoice, FindChoice, KeepChoice};
use super::values;

#[derive(clap::Args)]
#[command(next_help_heading = "Matches")]
#[command(group = clap::ArgGroup::new("tables").args(["matches", "within"]).multiple(true))]
pub(crate) struct ReceiptOptions {
    /// Match the rows with this catalog; may be repeated. The match's NAME is the catalog's by default
    #[arg(long = "match", value_name = "[NAME:]CATALOG[=RADIUS]")]
    matches: Vec<String>,
    /// Pair the rows with the regions of this set that hold them; may be repeated. A map of probability
    /// holds the places up to the credible LEVEL, by default 0.9
    #[arg(long, value_name = "[NAME:]SET[=LEVEL]")]
    within: Vec<String>,
    /// The radius of each match that has none, in arcseconds or with a unit. Any radius may instead
    /// name a column of the catalog, which gives each of its rows its own
    #[arg(short, long, requires = "matches")]
    #[arg(value_parser = values::limit, allow_hyphen_values = true)]
    radius: Option<values::Limit>,
    /// Add these columns to a match's pairs, as in 'optical=right_mag,left_flux'
    #[arg(long, value_name = "NAME=COLUMNS")]
    columns: Vec<String>,
    /// Which partners count in a match: all, nearest, mutual or best [default: all, or nearest with -k]
    #[arg(long, value_name = "NAME=FIND")]
    find: Vec<String>,
    /// How many of the nearest count in a match [default: 1]
    #[arg(short, long, value_name = "NAME=K")]
    k: Vec<String>,
    /// What the nearest are ranked by: separation, or scaled by a column that is the radius [default: separation]
    #[arg(long, value_name = "NAME=BY")]
    by: Vec<String>,
    /// Which of the rows appear in a match: matched, left or unmatched [default: matched]
    #[arg(long, value_name = "NAME=KEEP")]
    keep: Vec<String>,
    /// The epoch of a match: a Julian year, left or right [default: left, if the rows have an --epoch]
    #[arg(long, value_name = "NAME=YEAR")]
    at_epoch: Vec<String>,
    /// Keep a match's pairs that are within so many standard deviations. It then needs no radius
    #[arg(long, value_name = "NAME=K")]
    sigma: Vec<String>,
    /// Give a match's pairs probabilities, if this share of the rows have a counterpart
    #[arg(long, value_name = "NAME=SHARE")]
    completeness: Vec<String>,
    /// The catalog's rows per square degree, for that [default: measured around each row]
    #[arg(long, value_name = "NAME=ROWS", requires = "completeness")]
    density: Vec<String>,
    /// The order of the HEALPix pixels in which the density is measured [default: 8]
    #[arg(long, value_name = "NAME=ORDER", requires = "completeness")]
    density_order: Vec<String>,
    /// Filter each side of a match that has these columns, as in 'optical=mag < 20'
    #[arg(long = "where", value_name = "NAME=SQL")]
    either_where: Vec<String>,
    /// Filter the rows for a match. All of them are still stored
    #[arg(long, value_name = "NAME=SQL")]
    left_where: Vec<String>,
    /// Filter the catalog of a match
    #[arg(long, value_name = "NAME=SQL")]
    right_where: Vec<String>,
}

impl ReceiptOptions {
    pub(crate) fn matches(&self) -> Result<MatchList> {
        let by_radius = self.matches.iter().map(|text| self.plain(text));
        let by_region = self.within.iter().map(|text| with_regions(text));
        let plain = by_radius.chain(by_region).collect::<Result<Vec<_>>>()?;
        let options = [
            ("--columns", &self.columns),
            ("--find", &self.find),
            ("-k", &self.k),
            ("--by", &self.by),
            ("--keep", &self.keep),
            ("--at-epoch", &self.at_epoch),
            ("--sigma", &self.sigma),
            ("--completeness", &self.completeness),
            ("--density", &self.density),
            ("--density-order", &self.density_order),
            ("--where", &self.either_where),
            ("--left-where", &self.left_where),
            ("--right-where", &self.right_where),
        ];
        for (option, texts) in options {
            let is_stray = |text: &&String| plain.iter().all(|of| value_for(of, text).is_none());
            if let Some(stray) = texts.iter().find(is_stray) {
                let name = plain.first().map_or("NAME", |first| &first.name);
                return Err(invalid!(
                    "{option} '{stray}' does not say which match it is for; begin it with the name of a --match, as in '{name}=...'"
                ));
            }
        }
        let complete = |of: &Match| {
            self.complete(of).map_err(|error| error.within(format_args!("the match '{}'", of.name)))
        };
        plain.iter().map(complete).collect()
    }

    fn plain(&self, text: &str) -> Result<Match> {
        let (names, radius) = match text.split_once('=') {
            Some((names, radius)) => (names, Some(values::limit(radius))),
            None => (text, self.radius.clone().map(Ok)),
        };
        let limit =
            radius.transpose().map_err(|error| error.within(format_args!("--match {text}")))?;
        let (radius, column) = limit.map_or((Radius::UNLIMITED, None), |it| (it.radius, it.column));
        let own_radii = ByChoice::default().with_column(column)?;
        Ok(Match { radius, own_radii, ..named(("--match", text), names)? })
    }

    /// `plain` with all that the other options say about it.
    fn complete(&self, plain: &Match) -> Result<Match> {
        let given = |texts| values_for(plain, texts);
        let find = only("--find", given(&self.find), "all, nearest, mutual or best", |of| {
            FindChoice::from_str(of, true)
        })?;
        let k = only("-k", given(&self.k), "a number from 1 to 65535", str::parse::<NonZeroU16>)?;
        let keep = only("--keep", given(&self.keep), "matched, left or unmatched", |of| {
            KeepChoice::from_str(of, true)
        })?;
        let at_epoch =
            only("--at-epoch", given(&self.at_epoch), "a year, left or right", str::parse)?;
        let sigma = only("--sigma", given(&self.sigma), "a positive number", str::parse)?;
        let by = only("--by", given(&self.by), "separation or scaled", |of| {
            ByChoice::from_str(of, true)
        })?;
        let column = plain.own_radii.clone().map(|radii| radii.column);
        let own_radii = by.unwrap_or_default().with_column(column)?;
        if sigma.is_none()
            && own_radii.is_none()
            && plain.within.is_none()
            && plain.radius == Radius::UNLIMITED
        {
            return Err(invalid!("add =RADIUS, or give --radius"));
        }
        let completeness =
            only("--completeness", given(&self.completeness), "a share up to 1", str::parse)?;
        let density = only("--density", given(&self.density), "a positive number", str::parse)?;
        let order =
            only("--density-order", given(&self.density_order), "one from 0 to 29", str::parse)?;
        let order = order.unwrap_or(Prior::USUAL_ORDER);
        let prior = completeness.map(|completeness| Prior { completeness, density, order });
        let columns = given(&self.columns).flat_map(|list| list.split(',')).map(str::trim);
        let sides = [
            (None, &self.either_where),
            (Some(Side::Left), &self.left_where),
            (Some(Side::Right), &self.right_where),
        ];
        let conditions = sides.into_iter().flat_map(|(side, texts)| {
            given(texts).map(move |sql| Condition { sql: sql.into(), side })
        });
        Ok(Match {
            find: FindChoice::with_k(find, k)?,
            keep: keep.map_or(Keep::Matched, Keep::from),
            at_epoch,
            uncertainty: Uncertainty { sigma, prior },
            columns: columns.filter(|name| !name.is_empty()).map(String::from).collect(),
            conditions: conditions.collect(),
            own_radii,
            ..plain.clone()
        })
    }
}

/// The match that `[NAME:]CATALOG` names, as yet with no radius. It is part of the `text` of an `option`.
fn named((option, text): (&str, &str), names: &str) -> Result<Match> {
    let (name, catalog) = names.split_once(':').unwrap_or((names, names));
    // The name becomes that of a file.
    if name != catalog && (name.trim().is_empty() || name.contains(['/', '\\'])) {
        return Err(invalid!("{option} {text}: give a name before the colon, with no slash in it"));
    }
    Ok(Match { name: name.trim().into(), ..Match::all_pairs(catalog.trim(), Radius::UNLIMITED) })
}

/// The match that `[NAME:]SET[=LEVEL]` asks for.
fn with_regions(text: &str) -> Result<Match> {
    let (names, within) = match text.split_once('=') {
        Some((names, level)) => {
            let unreadable = |_| invalid!("--within {text}: give a credible level, such as 0.9");
            (names, Within { level: level.trim().parse().map_err(unreadable)? })
        }
        None => (text, Within::default()),
    };
    Ok(Match { within: Some(within), ..named(("--within", text), names)? })
}

/// What follows `NAME=` in `text`, if that names `wanted`.
fn value_for<'a>(wanted: &Match, text: &'a str) -> Option<&'a str> {
    let (name, value) = text.split_once('=')?;
    (name.trim() == wanted.name).then_some(value.trim())
}

fn values_for<'a>(wanted: &Match, texts: &'a [String]) -> impl Iterator<Item = &'a str> {
    texts.iter().filter_map(|text| value_for(wanted, text))
}

/// The value of an `option` that a match may have once.
fn only<'a, Value, Why>(
    option: &str,
    mut texts: impl Iterator<Item = &'a str>,
    choices: &str,
    parse: impl Fn(&str) -> Result<Value, Why>,
) -> Result<Option<Value>> {
    let Some(text) = texts.next() else { return Ok(None) };
    if texts.next().is_some() {
        return Err(invalid!("{option} is given twice; give it once"));
    }
    parse(text).map(Some).map_err(|_| invalid!("{option} is '{text}'; give {choices}"))
}
