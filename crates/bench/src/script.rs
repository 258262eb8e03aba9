//! All that one sender will send, made beforehand so that the night measures only the engine.

use std::time::Duration;

use arrow::array::RecordBatch;
use rayon::prelude::*;
use skyweave_client::Part;
use skyweave_error::{Error, Result, invalid};
use skyweave_synth::{Night, Pointing, Visit};

use crate::astronomers::{Question, questions};
use crate::bench::{Bench, DETECTIONS};
use crate::load::share;
use crate::threads::{CALLS_AT_ONCE, several_at_once};

/// Which night to play, how fast, and which share of it.
#[derive(Clone, Copy, Debug)]
pub struct Workload {
    /// The night's number; if none, the first that the store lacks.
    pub night: Option<u16>,
    /// The visits are sent evenly over this time.
    pub duration: Duration,
    /// How often the astronomers ask, all senders together.
    pub queries_per_second: f64,
    /// Which sender this is. Each takes every so many visits and queries.
    pub sender: Part,
}

/// One sender's share of a night, in memory.
pub struct Script {
    pub(crate) night: Night,
    pub(crate) sender: Part,
    pub(crate) queries_per_second: f64,
    /// The visits of all the senders.
    pub(crate) schedule: Vec<Visit>,
    /// This sender's visits: their places in the schedule, and their detections.
    pub(crate) visits: Vec<(usize, RecordBatch)>,
    /// This sender's queries, with their uploads.
    pub(crate) queries: Vec<(Question, Option<RecordBatch>)>,
}

impl Script {
    /// The number of the night.
    pub fn night(&self) -> u16 {
        self.night.number
    }

    /// The middle of the run through the bulge, when the load is greatest, from the night's start.
    pub fn peak(&self) -> Option<Duration> {
        let run = self.schedule.iter().filter(|visit| visit.pointing == Pointing::BulgeRun);
        run.clone().nth(run.count() / 2).map(|visit| visit.send_offset)
    }
}

impl Bench {
    /// Makes a sender's share of a night that the store does not have yet.
    pub fn script(&self, workload: Workload) -> Result<Script> {
        let Workload { duration, queries_per_second, sender, .. } = workload;
        if !(0.0..=1e4).contains(&queries_per_second) {
            return Err(invalid!(
                "cannot ask {queries_per_second} queries a second; give 0 to 10000"
            ));
        }
        let night = Night { duration, ..self.survey.night(self.new_night(workload)?)? };
        let schedule = night.visits()?;
        let own: Vec<_> = share(0..schedule.len(), sender).collect();
        let visits = own.into_par_iter().map(|at| (at, schedule[at].detections())).collect();
        let questions = questions(&self.survey, &night, &schedule, queries_per_second)?;
        let questions: Vec<_> = share(questions, sender).collect();
        let uploads: Vec<_> = questions.par_iter().map(Question::upload).collect();
        let queries = questions.into_iter().zip(uploads).collect();
        Ok(Script { night, sender, queries_per_second, schedule, visits, queries })
    }

    fn new_night(&self, workload: Workload) -> Result<u16> {
        let mut refusal = invalid!("every night has been played; use an empty store");
        for number in workload.night.map_or(0..=u16::MAX, |number| number..=number) {
            // Senders that choose a night must all choose alike, and so must each look at all of it.
            let part = workload.night.map_or(Part { index: 0, count: 1 }, |_| workload.sender);
            match self.refuse_if_played(number, part) {
                Err(played @ Error::Conflict(_)) => refusal = played,
                checked => return checked.map(|()| number),
            }
        }
        Err(refusal)
    }

    /// A key that is sent again stores nothing, and so would be timed as a very quick visit.
    fn refuse_if_played(&self, number: u16, part: Part) -> Result<()> {
        let refuse = |visit: Visit| match self.receipt(DETECTIONS, &visit.key)? {
            Some(_) => Err(Error::conflict(format!(
                "night {number} has been played on this store; choose another, or name none"
            ))),
            None => Ok(()),
        };
        let mut visits = share(self.survey.night(number)?.visits()?, part);
        // A receipt that is there is matched afresh, so one is tried alone first.
        visits.next().map(refuse).transpose()?;
        several_at_once(CALLS_AT_ONCE, visits, refuse).map(drop)
    }
}
