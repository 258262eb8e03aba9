//! Checking a night that is over: every answer against the reference, and the store's promises.

mod block;
mod sweep;
#[cfg(test)]
mod tests;
mod truth;

use std::thread;
use std::time::{Duration, Instant};

use rayon::prelude::*;
use skyweave_error::Result;
use skyweave_synth::{Catalog, Cone};

pub(crate) use self::block::touch;
use self::sweep::{Left, Sweep, Wanted};
use crate::astronomers::{FIELD_RADIUS_ARCSEC, Kind, detections_of};
use crate::bench::{Bench, CATALOGS, DETECTIONS, VISIT_RADIUS_ARCSEC, name};
use crate::crowd::JOIN_RADIUS_ARCSEC;
use crate::play::{Claim, Played};
use crate::record::{Checked, Record};
use crate::threads::{CALLS_AT_ONCE, several_at_once};

const PAUSE_FOR_OTHER_SENDERS: Duration = Duration::from_millis(500);

impl Bench {
    /// Checks all that a sender was told. A check that cannot be made counts as a mistake.
    pub fn check(&self, played: &Played) -> Record {
        let (began, mut checked) = (Instant::now(), Checked::default());
        for (at, query) in played.record.queries.iter().enumerate() {
            let floor = query.version_acknowledged;
            if let Some(version) = query.version.filter(|&version| version < floor) {
                checked.mistakes.push(format!("query {at} saw version {version} after {floor}"));
            }
        }
        let flooded = played.record.flood.iter().flat_map(|haul| &haul.sizes);
        for (at, sizes) in flooded.filter(|(_, sizes)| sizes.len() > 1) {
            checked.mistakes.push(format!("the flood's query {at} had each of {sizes:?} rows"));
        }
        let finished = self.versions(played).and_then(|versions| {
            self.check_answers(played, &versions, &mut checked)?;
            self.check_stored_rows(played, &versions, &mut checked)
        });
        checked.mistakes.extend(finished.err().map(|error| format!("the check failed: {error}")));
        checked.seconds = began.elapsed().as_secs_f64();
        Record { checked, ..played.record.clone() }
    }

    /// The version of each visit of the whole night, if it was committed.
    fn versions(&self, played: &Played) -> Result<Vec<Option<u64>>> {
        let schedule = &played.script.schedule;
        // A receipt is matched afresh, which would slow the senders that are still at work.
        let whole = played.detections_before + schedule.iter().map(|v| v.rows as u64).sum::<u64>();
        let patience = Instant::now() + self.timeout;
        while played.script.sender.count > 1
            && self.rows_in(DETECTIONS)? < Some(whole)
            && Instant::now() < patience
        {
            thread::sleep(PAUSE_FOR_OTHER_SENDERS);
        }
        let mut versions = vec![None; schedule.len()];
        played.record.visits.iter().for_each(|visit| versions[visit.index] = visit.version);
        let unknown = versions.iter_mut().zip(schedule).filter(|(version, _)| version.is_none());
        several_at_once(CALLS_AT_ONCE, unknown, |(version, visit)| {
            *version = self.receipt(DETECTIONS, &visit.key)?.map(|receipt| receipt.version.0);
            Ok(())
        })?;
        Ok(versions)
    }

    fn check_stored_rows(
        &self,
        played: &Played,
        versions: &[Option<u64>],
        checked: &mut Checked,
    ) -> Result<()> {
        let committed = played.script.schedule.iter().zip(versions).filter(|(_, at)| at.is_some());
        let rows: u64 = committed.map(|(visit, _)| visit.rows as u64).sum();
        let tonight = self.sky.query(detections_of(played.script.night()), vec![], self.call())?;
        let (found, before) = (tonight.count(self.call())?, played.detections_before);
        let listed = self.rows_in(DETECTIONS)?.unwrap_or(0);
        if (found, listed) != (rows, before + rows) {
            checked.mistakes.push(format!(
                "{rows} detections have receipts, but a search finds {found}, \
                 and the catalog went from {before} to {listed} rows"
            ));
        }
        Ok(())
    }

    fn check_answers(
        &self,
        played: &Played,
        versions: &[Option<u64>],
        checked: &mut Checked,
    ) -> Result<()> {
        let Played { script, record, .. } = played;
        // A visit's table has its place in the schedule, and the uploads come after.
        let mut tables = vec![None; script.schedule.len()];
        script.visits.iter().for_each(|(at, rows)| tables[*at] = Some(rows.clone()));
        let (mut wanted, mut claims) = (Vec::new(), Vec::new());
        for (&(at, _), matches) in script.visits.iter().zip(&played.matches) {
            for (catalog, claim) in CATALOGS.into_iter().zip(matches) {
                let (field, join) =
                    (script.schedule[at].field, Some((catalog, VISIT_RADIUS_ARCSEC)));
                wanted.push(Wanted {
                    left: vec![Left::Table(at)],
                    field,
                    is_cut_to_field: false,
                    join,
                });
                claims.push((format!("visit {at} with {}", name(catalog)), vec![*claim]));
                checked.visit_pairs += downloaded(claim);
            }
        }
        for (at, ((question, upload), query)) in
            script.queries.iter().zip(&record.queries).enumerate()
        {
            let (Some(version), answer) = (query.version, &played.answers[at]) else { continue };
            let (field, optical) = (question.cone, Some((Catalog::Optical, VISIT_RADIUS_ARCSEC)));
            let is_seen = |visit: &usize| {
                versions[*visit].is_some_and(|committed| committed <= version)
                    && touch(&script.schedule[*visit].field, &field)
            };
            let (left, join) = match question.kind {
                Kind::Field => {
                    (vec![Left::Optical], Some((Catalog::Infrared, FIELD_RADIUS_ARCSEC)))
                }
                Kind::Tonight => {
                    ((0..versions.len()).filter(is_seen).map(Left::Table).collect(), optical)
                }
                Kind::Cone => (vec![Left::Optical], None),
                Kind::Upload => (vec![Left::Table(tables.len())], optical),
            };
            tables.extend(upload.clone().map(Some));
            wanted.push(Wanted { left, field, is_cut_to_field: upload.is_none(), join });
            claims
                .push((format!("{} query {at} at version {version}", query.kind), answer.clone()));
            checked.query_rows += answer.iter().map(downloaded).sum::<u64>();
            checked.counts += u64::from(matches!(answer[..], [Claim::Count(_)]));
        }
        if let Some(sizes) = record.join.as_ref().and_then(|haul| haul.sizes.get(&0)) {
            let join = Some((Catalog::Infrared, JOIN_RADIUS_ARCSEC));
            let field = Cone::new(0.0, 90.0, 180.0)?;
            wanted.push(Wanted { left: vec![Left::Optical], field, is_cut_to_field: false, join });
            claims.push(("the join".into(), sizes.iter().copied().map(Claim::Count).collect()));
        }
        let others = |at: usize| script.schedule[at].detections();
        let tables = tables.into_par_iter().enumerate();
        let tables = tables.map(|(at, own)| own.unwrap_or_else(|| others(at))).collect();
        let truths = Sweep { survey: &self.survey, tables, wanted }.run()?;
        for ((subject, claims), truth) in claims.iter().zip(truths) {
            let fault = claims.iter().find_map(|claim| truth.fault(claim));
            checked.mistakes.extend(fault.map(|fault| format!("{subject}: {fault}")));
            checked.borderline += truth.borderline.len() as u64;
        }
        Ok(())
    }
}

fn downloaded(claim: &Claim) -> u64 {
    match claim {
        Claim::Count(_) => 0,
        Claim::Rows(digest) => digest.rows,
    }
}
