//! What must be true of a night: of each answer, and of the store across all the senders.

use std::time::Duration;

use rayon::prelude::*;
use skyweave_error::{Error, Result, invalid};
use skyweave_synth::{Catalog, Night, Visit};

use super::sweep::{Left, Wanted};
use super::{Docket, touch};
use crate::astronomers::{FIELD_RADIUS_ARCSEC, Kind, Question, questions};
use crate::bench::{CATALOGS, VISIT_RADIUS_ARCSEC, name};
use crate::digest::Claim;
use crate::load::share;
use crate::record::{Reading, Record};

const WITH_OPTICAL: Option<(Catalog, f64)> = Some((Catalog::Optical, VISIT_RADIUS_ARCSEC));

/// The visits of a night that is less than this before or after may fall between two readings.
const LONGEST_OVERLAP: Duration = Duration::from_secs(120);

/// A visit of any sender.
struct Sent {
    visit: Visit,
    table: Left,
    /// None if it was not committed.
    version: Option<u64>,
}

impl Docket {
    /// Enters the records of one night's senders, in their order, from among `all` records.
    pub(super) fn enter_night(
        &mut self,
        senders: &[&mut Record],
        all: &[&mut Record],
    ) -> Result<()> {
        let first = &senders[0];
        if senders.array_windows().any(|[one, next]| one.sender == next.sender) {
            return Err(invalid!("a record of night {} is given twice; give it once", first.night));
        }
        let night = Night { duration: first.duration, ..first.survey.night(first.night)? };
        let schedule = night.visits()?;
        let questions = questions(&first.survey, &night, &schedule, first.queries_per_second)?;
        let sent = self.enter_detections(schedule, senders)?;
        let is_whole = senders.len() == first.sender.count as usize;
        for record in senders {
            let questions: Vec<_> = share(&questions, record.sender).collect();
            let indices = record.visits.iter().map(|visit| visit.index);
            if !indices.eq(share(0..sent.len(), record.sender))
                || questions.len() != record.queries.len()
            {
                return Err(invalid!(
                    "a record lacks some of night {}; play it anew",
                    record.night
                ));
            }
            let mut mistakes = broken_promises(record);
            if is_whole {
                mistakes.extend(miscounts(record, &sent, all));
            } else {
                mistakes.push("a sender's record is missing, so the store is not checked".into());
            }
            self.open(mistakes);
            self.enter_visits(record, &sent);
            self.enter_queries(record, &questions, is_whole.then_some(&sent))?;
        }
        Ok(())
    }

    fn enter_detections(&mut self, all: Vec<Visit>, senders: &[&mut Record]) -> Result<Vec<Sent>> {
        let mut records = senders.iter().flat_map(|record| &record.visits).collect::<Vec<_>>();
        records.retain(|record| record.index < all.len());
        let mut versions = vec![None; all.len()];
        records.iter().for_each(|record| versions[record.index] = record.version);
        let tables: Vec<_> = all.par_iter().map(Visit::detections).collect();
        let enter = |((visit, rows), version)| {
            Ok::<_, Error>(Sent { visit, table: self.add_table(&rows)?, version })
        };
        all.into_iter().zip(tables).zip(versions).map(enter).collect()
    }

    fn enter_visits(&mut self, record: &Record, sent: &[Sent]) {
        for visit in record.visits.iter().filter(|visit| visit.wait_ms.is_some()) {
            let Sent { table, visit: Visit { field, .. }, .. } = sent[visit.index];
            for (at, catalog) in CATALOGS.into_iter().enumerate() {
                let join = Some((catalog, VISIT_RADIUS_ARCSEC));
                self.add(
                    format!("visit {} with {}", visit.index, name(catalog)),
                    visit.matches.get(at).copied().map(Claim::Rows).as_slice(),
                    Wanted { left: vec![table], field, is_cut_to_field: false, join },
                );
            }
        }
    }

    fn enter_queries(
        &mut self,
        record: &Record,
        questions: &[&Question],
        sent: Option<&[Sent]>,
    ) -> Result<()> {
        let uploads: Vec<_> = questions.par_iter().map(|question| question.upload()).collect();
        for (at, query) in record.queries.iter().enumerate().filter(|(_, it)| it.wait_ms.is_some())
        {
            let (field, version) = (questions[at].cone, query.version.unwrap_or(0));
            let is_seen = |sent: &&Sent| {
                sent.version.is_some_and(|committed| committed <= version)
                    && touch(&sent.visit.field, &field)
            };
            let (left, join) = match (questions[at].kind, &uploads[at], sent) {
                (_, Some(upload), _) => (vec![self.add_table(upload)?], WITH_OPTICAL),
                (Kind::Tonight, _, Some(sent)) => {
                    (sent.iter().filter(is_seen).map(|sent| sent.table).collect(), WITH_OPTICAL)
                }
                (Kind::Tonight, _, None) => continue,
                (Kind::Field, ..) => {
                    (vec![Left::Optical], Some((Catalog::Infrared, FIELD_RADIUS_ARCSEC)))
                }
                (Kind::Cone | Kind::Upload, ..) => (vec![Left::Optical], None),
            };
            self.add(
                format!("{} query {at} at version {version}", query.kind),
                &query.claims,
                Wanted { left, field, is_cut_to_field: uploads[at].is_none(), join },
            );
        }
        if let Some(sizes) = record.join.as_ref().and_then(|haul| haul.sizes.get(&0)) {
            let counts: Vec<_> = sizes.iter().copied().map(Claim::Count).collect();
            self.add("the join".into(), &counts, Wanted::whole_join()?);
        }
        Ok(())
    }
}

/// What one record shows to be wrong by itself.
fn broken_promises(record: &Record) -> Vec<String> {
    let stale = record.queries.iter().enumerate().filter_map(|(at, query)| {
        let (version, floor) = (query.version?, query.version_acknowledged);
        (version < floor).then(|| format!("query {at} saw version {version} after {floor}"))
    });
    let flooded = record.flood.iter().flat_map(|haul| &haul.sizes);
    let unsteady = flooded.filter(|(_, sizes)| sizes.len() > 1);
    let unsteady =
        unsteady.map(|(at, sizes)| format!("the flood's query {at} had each of {sizes:?} rows"));
    stale.chain(unsteady).collect()
}

/// Where a sender's readings of the store differ from the receipts of all the senders.
fn miscounts(record: &Record, sent: &[Sent], all: &[&mut Record]) -> Option<String> {
    let Reading { version: first, rows: before } = record.catalog_before;
    let (after, search) = match &record.readings_after {
        Ok(readings) => readings,
        Err(error) => return Some(format!("the store was not read after the night: {error}")),
    };
    let own = record.visits.iter().filter_map(|visit| Some((visit, visit.version?)));
    for (visit, version) in own {
        // One that is older was stored already. One that failed may have landed after the readings.
        if version <= first || visit.wait_ms.is_some() && version > after.version {
            let index = visit.index;
            return Some(format!(
                "visit {index} has version {version}, which is not of this night"
            ));
        }
    }
    let rows_until = |last: u64| {
        let committed = sent.iter().filter(|sent| sent.version.is_some_and(|at| at <= last));
        committed.map(|sent| sent.visit.rows as u64).sum::<u64>()
    };
    let is_neighbour = |other: &&&mut Record| {
        let gap = other.start.abs_diff(record.start).saturating_sub(record.duration);
        other.night != record.night && gap < LONGEST_OVERLAP
    };
    let overlap = all.iter().filter(is_neighbour).flat_map(|other| &other.visits);
    let overlap =
        overlap.filter(|it| it.version.is_some_and(|at| first < at && at <= after.version));
    let growth = rows_until(after.version).saturating_sub(rows_until(first))
        + overlap.map(|visit| visit.rows as u64).sum::<u64>();
    let searched = rows_until(search.version);
    ((after.rows, search.rows) != (before + growth, searched)).then(|| {
        format!(
            "{growth} detections have receipts, but the catalog went from {before} to {} rows, \
             and a search for {searched} finds {}",
            after.rows, search.rows
        )
    })
}
