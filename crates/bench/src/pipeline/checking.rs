//! Checking every claim against the reference. Fields share no sky, so each is checked alone.

use std::collections::HashMap;

use rayon::prelude::*;
use skyweave_error::Result;
use skyweave_reference::{self as reference, Find, Source, TOLERANCE_ARCSEC, separation_arcsec};
use skyweave_synth::{Measurement, Spot};

use super::feeds::Stream;
use super::maps_and_hosts::GALAXIES;
use super::objects::Replay;
use super::plan::{Part, Plan};
use super::questions::{INFRARED, OPTICAL, Question, Subject};
use super::record::{Answered, Played, ReadBack};
use super::shape::{DETECTIONS, Wanted};
use super::tables::spots_of;
use crate::astronomers::{CONE_DEG, FIELD_RADIUS_ARCSEC, Kind};
use crate::bench::VISIT_RADIUS_ARCSEC;
use crate::check::Truth;
use crate::digest::{Claim, Digest};

/// A batch that was stored. The earlier ones have no answer, and come before every version.
#[derive(Clone, Copy)]
struct Stored<'a> {
    part: &'a Part,
    version: u64,
    /// What became of it, and of its second sending if it had one.
    answers: [Option<&'a Answered>; 2],
}

impl<'a> Stored<'a> {
    fn answers(&self) -> impl Iterator<Item = &'a Answered> + use<'a> {
        self.answers.into_iter().flatten()
    }
}

/// One field, and what was stored in it.
struct FieldCheck<'a> {
    plan: &'a Plan,
    field: usize,
    /// The earlier batches come first.
    batches: Vec<Stored<'a>>,
    /// The rows of all those batches in turn, and the batch of each.
    detections: Vec<Spot>,
    owners: Vec<usize>,
    /// The rows of each reference catalog.
    references: Vec<Vec<Spot>>,
}

/// What the check found.
pub(super) struct Verdict {
    /// Everything that was wrong.
    pub(super) mistakes: Vec<String>,
    /// What could not be checked, and why.
    pub(super) gaps: Vec<String>,
}

/// The batches and questions of one field, with what became of each.
#[derive(Default)]
struct Calls<'a> {
    /// The earlier batches come first.
    stored: Vec<Stored<'a>>,
    asked: Vec<(&'a Question, &'a Answered)>,
    is_in_doubt: bool,
}

impl Plan {
    pub(super) fn check(&self, played: &Played) -> Result<Verdict> {
        let (mut mistakes, mut fields_in_doubt) = (Vec::new(), 0);
        let mut all_rows = vec![Truth::default(); self.pipeline.users()];
        let mut founded = vec![Vec::new(); self.pipeline.users()];
        for (field, calls) in self.calls_by_field(played).into_iter().enumerate() {
            // Any answer there may rightly hold a batch that is in doubt, or rightly lack it.
            if calls.is_in_doubt {
                fields_in_doubt += 1;
                continue;
            }
            let (check, user) = (FieldCheck::new(self, field, calls.stored)?, self.user_of(field));
            check.detections.iter().for_each(|spot| all_rows[user].certain += digest_of(spot));
            check.receipts(&mut mistakes);
            if self.pipeline.has_objects {
                founded[user].extend(check.objects(&mut mistakes));
            }
            check.answers(&calls.asked, &mut mistakes)?;
        }
        for founded in &mut founded {
            founded.sort_unstable();
            let ids = founded.iter().flat_map(|(_, ids)| ids);
            if !ids.is_sorted_by(|older, newer| older < newer) {
                mistakes.push("the ids of new objects do not rise with their versions".into());
            }
        }

        let mut gaps = Vec::from_iter((fields_in_doubt > 0).then(|| {
            format!("the answers on {fields_in_doubt} fields, which have batches in doubt")
        }));
        let faults: Vec<_> = match &played.stored {
            ReadBack::Failed(cause) => {
                gaps.push(format!("what is stored, for {cause}"));
                Vec::new()
            }
            ReadBack::Wrong(fault) => vec![fault.clone()],
            ReadBack::Read { by_user, counted } => {
                let mut whole = Truth::default();
                all_rows.iter().for_each(|truth| whole.merge(truth));
                let each = all_rows.iter().zip(by_user.iter().map(|read| Claim::Rows(*read)));
                let all = each.chain([(&whole, Claim::Count(*counted))]);
                all.filter_map(|(truth, claim)| truth.fault(&claim)).collect()
            }
        };
        mistakes.splice(..0, faults.iter().map(|fault| format!("what is stored: {fault}")));
        Ok(Verdict { mistakes, gaps })
    }

    fn calls_by_field<'a>(&'a self, played: &'a Played) -> Vec<Calls<'a>> {
        let mut fields = Vec::from_iter(self.fields.iter().map(|_| Calls::default()));
        for part in &self.earlier {
            fields[part.field].stored.push(Stored { part, version: 0, answers: [None; 2] });
        }
        let sent = || self.parts.iter().zip(&played.parts);
        let again = sent().filter(|(part, _)| part.stream == Stream::Again);
        let again = HashMap::<_, _>::from_iter(again.map(|(part, again)| (&part.key, again)));
        for (part, first) in sent() {
            let calls = &mut fields[part.field];
            calls.is_in_doubt |= first.is_in_doubt;
            let answers = [Some(first), again.get(&part.key).copied()];
            let version = answers.iter().flatten().find_map(|answered| answered.version);
            let version = version.filter(|_| part.stream != Stream::Again);
            calls.stored.extend(version.map(|version| Stored { part, version, answers }));
        }
        for asked in self.questions.iter().zip(&played.questions) {
            fields[asked.0.field].asked.push(asked);
        }
        fields
    }
}

impl<'a> FieldCheck<'a> {
    fn new(plan: &'a Plan, field: usize, batches: Vec<Stored<'a>>) -> Result<Self> {
        let spots: Vec<_> = batches.par_iter().map(|batch| plan.spots(batch.part)).collect();
        let rows = spots.iter().enumerate();
        let rows = rows.flat_map(|(at, spots)| spots.iter().map(move |spot| (*spot, at)));
        let (detections, owners) = rows.unzip();
        let mut references = Vec::new();
        for reference in &plan.references {
            const PIECES: u32 = 64;
            let rows = reference.rows_in(plan.fields[field].surroundings());
            let piece = |index| rows.part(index, PIECES)?.map(|batch| spots_of(&batch)).collect();
            let pieces: Vec<Vec<_>> =
                (0..PIECES).into_par_iter().map(piece).collect::<Result<_>>()?;
            references.push(pieces.into_iter().flatten().flatten().collect());
        }
        Ok(Self { plan, field, batches, detections, owners, references })
    }

    fn rows_of(&self, table: u64) -> &[Spot] {
        if table == DETECTIONS { &self.detections } else { &self.references[table as usize - 1] }
    }

    fn receipts(&self, mistakes: &mut Vec<String>) {
        let first_row = self.owners.partition_point(|&at| self.batches[at].answers[0].is_none());
        let truths = self.plan.wanted.iter().map(|wanted| self.pairs_by_batch(first_row, wanted));
        let mut truths: Vec<_> = truths.collect();
        if self.plan.pipeline.has_maps_and_hosts {
            let alerts =
                (&self.detections[first_row..], &self.owners[first_row..], self.batches.len());
            truths.extend(self.plan.truths_of_maps_and_hosts(alerts, self.rows_of(GALAXIES)));
        }
        let batches = self.batches.iter().enumerate();
        let answers =
            batches.flat_map(|(at, batch)| batch.answers().map(move |it| (at, batch, it)));
        for (at, batch, answered) in answers {
            let faults = answered.claims.iter().zip(&truths).map(|(claim, of)| of[at].fault(claim));
            let faults =
                faults.zip(1..).filter_map(|(fault, n)| Some(format!("table {n}, {}", fault?)));
            let other = answered.version.filter(|version| *version != batch.version);
            let other = other.map(|version| format!("versions {} and {version}", batch.version));
            let faults = faults.chain(answered.mistake.clone()).chain(other);
            mistakes.extend(faults.map(|fault| format!("{}: {fault}", batch.part.key)));
        }
    }

    /// The version of each batch, and the ids of the objects that it founded.
    fn objects(&self, mistakes: &mut Vec<String>) -> Vec<(u64, Vec<i64>)> {
        let mut replay = Replay::new(self.plan.pipeline.has_mean_objects);
        let (mut by_version, mut founded) = (Vec::from_iter(0..self.batches.len()), Vec::new());
        by_version.sort_by_key(|&at| self.batches[at].version);
        for at in by_version {
            let batch @ Stored { part, version, .. } = self.batches[at];
            let first = self.owners.partition_point(|&owner| owner < at);
            let mut lists = batch.answers().map(|it| &it.objects[..]).filter(|it| !it.is_empty());
            let given = lists.next().unwrap_or_default();
            let taken = replay.take(&self.detections[first..first + part.rows], given);
            match taken.filter(|_| lists.all(|again| again == given)) {
                Some(ids) => founded.push((version, ids)),
                None => mistakes.push(format!("{}: a row has the wrong object", part.key)),
            }
        }
        founded
    }

    /// What each batch is owed of `wanted`. The detections before `first_row` are left out.
    fn pairs_by_batch(&self, first_row: usize, wanted: &Wanted) -> Vec<Truth> {
        let mut truths = vec![Truth::default(); self.batches.len()];
        let (left, right) = (&self.detections[first_row..], self.rows_of(wanted.table));
        for (left_row, right_row, sep_arcsec) in pairs(left, right, wanted) {
            let (left, right) = (left[left_row], right[right_row]);
            let at = self.owners[first_row + left_row];
            let batch = &self.batches[at];
            // A batch is matched with those before it, and has each pair of its own rows once.
            let counts = wanted.table != DETECTIONS
                || (self.batches[self.owners[right_row]].version < batch.version)
                || (self.owners[right_row] == at && left.id < right.id);
            let mjd = Measurement::mjd_of_exposure(Spot::exposure_of(right.id));
            if counts && wanted.first_mjd(batch.part).is_none_or(|first| mjd >= first) {
                let pair = Digest::of_pair(left.id, right.id, sep_arcsec);
                truths[at].add_pair(pair, sep_arcsec - wanted.radius_arcsec);
            }
        }
        truths
    }

    fn answers(&self, asked: &[(&Question, &Answered)], mistakes: &mut Vec<String>) -> Result<()> {
        let is_asked = |kind| asked.iter().any(|(of, _)| of.subject == Subject::Astronomer(kind));
        let with_optical = Wanted::ids(OPTICAL, VISIT_RADIUS_ARCSEC);
        let tonight = is_asked(Kind::Tonight).then(|| self.pairs_by_batch(0, &with_optical));
        let field = is_asked(Kind::Field).then(|| {
            self.all_pairs(self.rows_of(OPTICAL), &Wanted::ids(INFRARED, FIELD_RADIUS_ARCSEC))
        });
        let upload = is_asked(Kind::Upload)
            .then(|| self.all_pairs(&self.plan.targets_in(self.field), &with_optical));
        let middle = self.plan.middle_of(self.field)?.centre_deg();
        let cone = is_asked(Kind::Cone)
            .then(|| rows_within(self.rows_of(OPTICAL).iter(), middle, CONE_DEG * 3600.0));

        let check = |(question, answered): &(&Question, &Answered)| {
            let version = answered.version?;
            let is_shown = |at: usize| self.batches[at].version <= version;
            let truth = match question.subject {
                Subject::LightCurve(Spot { ra_deg, dec_deg, .. }) => {
                    let shown =
                        self.detections.iter().zip(&self.owners).filter(|row| is_shown(*row.1));
                    rows_within(shown.map(|row| row.0), (ra_deg, dec_deg), VISIT_RADIUS_ARCSEC)
                }
                Subject::Astronomer(Kind::Tonight) => {
                    let mut sum = Truth::default();
                    let shown =
                        tonight.iter().flatten().enumerate().filter(|(at, _)| is_shown(*at));
                    shown.for_each(|(_, truth)| sum.merge(truth));
                    sum
                }
                Subject::Astronomer(Kind::Field) => field.clone()?,
                Subject::Astronomer(Kind::Upload) => upload.clone()?,
                Subject::Astronomer(Kind::Cone) => cone.clone()?,
            };
            let fault = answered.claims.iter().find_map(|claim| truth.fault(claim));
            let fault = fault.or(answered.mistake.clone())?;
            Some(format!("{:?} at version {version}: {fault}", question.subject))
        };
        mistakes.par_extend(asked.par_iter().filter_map(check));
        Ok(())
    }

    fn all_pairs(&self, left: &[Spot], wanted: &Wanted) -> Truth {
        let (mut truth, right) = (Truth::default(), self.rows_of(wanted.table));
        for (left_row, right_row, sep_arcsec) in pairs(left, right, wanted) {
            let pair = Digest::of_pair(left[left_row].id, right[right_row].id, sep_arcsec);
            truth.add_pair(pair, sep_arcsec - wanted.radius_arcsec);
        }
        truth
    }
}

/// The left row, the right row and the separation of each pair, borderline ones included.
pub(super) fn pairs(
    left: &[Spot],
    right: &[Spot],
    wanted: &Wanted,
) -> impl Iterator<Item = (usize, usize, f64)> + use<> {
    let sources = |spots: &[Spot]| -> Vec<_> {
        spots.par_iter().map(|spot| Source::new(spot.id, spot.ra_deg, spot.dec_deg)).collect()
    };
    let (left, right) = (sources(left), sources(right));
    let question = reference::Question {
        find: wanted.nearest.map_or(Find::All, |count| Find::Nearest(count.get().into())),
        ..reference::Question::between(&left, &right, wanted.radius_arcsec + TOLERANCE_ARCSEC)
    };
    question.answer().into_iter().filter_map(|row| Some((row.left, row.right?, row.sep_arcsec?)))
}

fn rows_within<'a>(
    rows: impl Iterator<Item = &'a Spot>,
    centre_deg: (f64, f64),
    radius_arcsec: f64,
) -> Truth {
    let mut truth = Truth::default();
    // Rows that are too far in declination alone need no trigonometry.
    for spot in rows.filter(|spot| (spot.dec_deg - centre_deg.1).abs() * 3599.0 <= radius_arcsec) {
        let sep_arcsec = separation_arcsec(centre_deg, (spot.ra_deg, spot.dec_deg));
        truth.add_pair(digest_of(spot), sep_arcsec - radius_arcsec);
    }
    truth
}

fn digest_of(spot: &Spot) -> Digest {
    Digest::of_row(spot.id, spot.ra_deg, spot.dec_deg)
}
