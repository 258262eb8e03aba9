//! Checking records, with no store at hand: every claim against the reference, in one pass.

mod block;
mod night;
mod sweep;
#[cfg(test)]
mod tests;
mod trial;
mod truth;

use std::time::Instant;

use arrow::array::RecordBatch;
use skyweave_error::{Error, Result, invalid};

pub(crate) use self::block::touch;
use self::sweep::{Left, Sweep, Wanted};
pub(crate) use self::truth::Truth;
use crate::bench::Survey;
use crate::digest::Claim;
use crate::record::{Checked, Record};
use crate::trial::Trial;

/// Checks records of one sky, which is generated once for them all, and notes in each what was found.
///
/// A night needs the records of all its senders. A check that cannot be made counts as a mistake.
pub fn check(nights: &mut [Record], trials: &mut [Trial]) -> Result<()> {
    let began = Instant::now();
    let mut surveys = nights.iter().map(|it| it.survey).chain(trials.iter().map(|it| it.survey));
    let Some(survey) = surveys.next() else { return Ok(()) };
    if surveys.any(|other| other.key() != survey.key()) {
        return Err(invalid!("the records are of several skies; check each sky's on their own"));
    }
    let mut docket = Docket::default();
    let mut nights: Vec<_> = nights.iter_mut().collect();
    nights.sort_by_key(|record| (record.start, record.night, record.sender.index));
    for senders in nights.chunk_by(|one, next| one.is_of_same_night(next)) {
        docket.enter_night(senders, &nights)?;
    }
    trials.iter().try_for_each(|trial| docket.enter_trial(trial))?;
    let nights = nights.into_iter().map(|record| &mut record.checked);
    let places = nights.chain(trials.iter_mut().map(|trial| &mut trial.checked));
    for (place, checked) in places.zip(docket.settle(&survey)?) {
        *place = Some(Checked { seconds: began.elapsed().as_secs_f64(), ..checked });
    }
    Ok(())
}

/// The claims of several records, gathered so that one sweep can settle them.
#[derive(Default)]
struct Docket {
    tables: Vec<RecordBatch>,
    wanted: Vec<Wanted>,
    /// For each that is wanted: the number of its record, what to call it, and what was claimed.
    cases: Vec<(usize, String, Vec<Claim>)>,
    /// What has been found of each record. The last is the one that is being entered.
    findings: Vec<Checked>,
}

impl Docket {
    /// Begins the next record, with what is already known to be wrong with it.
    fn open(&mut self, mistakes: Vec<String>) {
        self.findings.push(Checked { mistakes, ..Checked::default() });
    }

    fn add_table(&mut self, rows: &RecordBatch) -> Result<Left> {
        let ids_and_positions = rows.project(&[0, 1, 2]).map_err(Error::internal)?;
        self.tables.push(ids_and_positions);
        Ok(Left::Table(self.tables.len() - 1))
    }

    fn add(&mut self, subject: String, claims: &[Claim], wanted: Wanted) {
        self.wanted.push(wanted);
        self.cases.push((self.findings.len() - 1, subject, claims.to_vec()));
    }

    fn settle(self, survey: &Survey) -> Result<Vec<Checked>> {
        let Self { tables, wanted, cases, mut findings } = self;
        let truths = Sweep { survey, tables, wanted }.run()?;
        for ((record, subject, claims), truth) in cases.into_iter().zip(truths) {
            let unanswered = claims.is_empty().then(|| "its answer was not recorded".into());
            let fault = claims.iter().find_map(|claim| truth.fault(claim)).or(unanswered);
            findings[record].mistakes.extend(fault.map(|fault| format!("{subject}: {fault}")));
            findings[record].borderline += truth.borderline.len() as u64;
        }
        Ok(findings)
    }
}
