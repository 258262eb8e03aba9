//! Judging the pairs of a match.

use std::path::PathBuf;

use skyweave_client::{AtEpoch, Find, Join, Keep, on_own_thread};
use skyweave_error::{Result, invalid};
use skyweave_reference::{self as reference, Question};

use super::{rows, stars};
use crate::arguments::{OutputOptions, QuestionOptions};
use crate::terminal;

const EXAMPLES: &str = "\
The reference holds both sides in memory. It needs --radius or --sigma, and cannot check --moc, --where or --keep both.
The exit code is 1 if any pair is missing, extra, repeated, or has a wrong separation or probability.

Examples:
  skyweave verify gaia.parquet targets.csv pairs.parquet --radius 1
  skyweave verify optical infrared --store sky --radius 1 --find mutual";

/// Check a match, or groups, against an independent reference
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, mut_args = hide_if_refused)]
pub(crate) struct Pairs {
    #[command(flatten)]
    question: QuestionOptions,
    /// A file with left_id, right_id and perhaps sep_arcsec [default: the engine's own answer]
    #[arg(help_heading = None)]
    pairs: Option<PathBuf>,
}

/// These are parsed only so that a command copied from `match` is refused with a reason.
fn hide_if_refused(option: clap::Arg) -> clap::Arg {
    let is_refused = option.get_long().is_some_and(|name| name == "moc" || name.ends_with("where"));
    option.hide(is_refused)
}

impl Pairs {
    /// Prints a report, and tells whether the pairs are correct.
    pub(super) fn check(self) -> Result<bool> {
        let watch = self.question.store.watch();
        let region = self.question.region.for_reference()?;
        if !self.question.conditions().is_empty() {
            return Err(invalid!(
                "the reference has no SQL, so it cannot check a --where; \
                 filter the rows into a file, and verify that"
            ));
        }
        let asked = self.question.ask(Vec::new(), &OutputOptions::default(), &watch)?;
        if asked.join.keep == Keep::Both || !self.question.has_limit() {
            return Err(invalid!(
                "the reference checks the partners of left rows within a radius; give --radius as a number, and leave out --keep both"
            ));
        }
        let (claims, scores) = match &self.pairs {
            Some(path) => rows::claims_in_file(path, asked.answer.schema(), &watch)?,
            None => rows::claims(
                asked.answer.rows(watch.call_with_bar("matching")),
                &asked.answer.schema(),
            )
            .map_err(|error| asked.blame(error))?,
        };
        let [left, right] = &asked.sides.sources;
        let at_epoch = self.question.at_epoch.or(rows::implied_epoch(&asked, &watch)?);
        let uncertainty = self.question.uncertainty();
        let has_stars = at_epoch.is_some() || uncertainty.uses_errors();
        let read = |side| rows::sources(side, has_stars, &asked, &watch);
        let (right, right_stars) = (left != right).then(|| read(right)).transpose()?.unzip();
        let (left, left_stars) = read(left)?;
        let (join, claimed) = (asked.join.clone(), claims.len() as u64);
        let report = on_own_thread("reference", watch.call(), move || {
            let place = |region: reference::Region| -> (Vec<_>, Vec<_>) {
                let of_row = |row: &reference::Source| {
                    let is_borderline = region.is_borderline(row.ra_deg, row.dec_deg);
                    (is_borderline || region.contains(row.ra_deg, row.dec_deg), is_borderline)
                };
                left.iter().map(of_row).unzip()
            };
            let (selected, borderline) = region.map(place).unzip();
            let sides = [&left[..], right.as_deref().unwrap_or(&left)];
            let densities =
                uncertainty.prior.map(|prior| stars::densities(&prior, sides)).transpose()?;
            let astrometry = reference::Astrometry {
                stars: [&left_stars, right_stars.as_deref().unwrap_or(&left_stars)],
                epoch: at_epoch.map(|at_epoch| match at_epoch {
                    AtEpoch::Year(year) => reference::Epoch::Year(year),
                    AtEpoch::Left => reference::Epoch::Left,
                    AtEpoch::Right => reference::Epoch::Right,
                }),
                sigma: uncertainty.sigma,
                prior: uncertainty.prior.map(|prior| prior.completeness).zip(densities.as_deref()),
            };
            let question = Question {
                astrometry: has_stars.then_some(astrometry),
                right: right.as_deref(),
                selected: selected.as_deref(),
                borderline: borderline.as_deref(),
                ..translate(&join, &left)
            };
            Ok(reference::Report {
                wrong_scores: question.check_scores(&claims, &scores),
                ..question.check(&claims)
            })
        })?;
        terminal::print(&report)?;
        watch.summarize(format_args!("checked {}", terminal::rows(claimed)));
        Ok(report.is_correct())
    }
}

fn translate<'a>(join: &Join, left: &'a [reference::Source]) -> Question<'a> {
    let find = match join.find {
        Find::All => reference::Find::All,
        Find::Best => reference::Find::Best,
        Find::Nearest(k) => reference::Find::Nearest(k.get().into()),
        Find::Mutual => reference::Find::Mutual,
    };
    let keep = match join.keep {
        Keep::Matched => reference::Keep::Matched,
        Keep::Left | Keep::Both => reference::Keep::Left,
        Keep::Unmatched | Keep::Exchanged => reference::Keep::Unmatched,
    };
    Question { find, keep, ..Question::within(left, join.radius.angle().arcsec()) }
}
