//! Playing a plan in an open loop, in which every wait runs from the time that was scheduled.

use std::thread;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use skyweave_client::{Call, Metrics, Query, Sky, Source};
use skyweave_error::{Error, Result, invalid};

use super::calls::{Answered, Caller};
use super::outcome::{Outcome, PERIODS};
use super::plan::{Part, Plan};
use super::shape::DETECTIONS;
use super::shares::Share;
use super::tables::wrong_column;
use crate::astronomers::region_of;
use crate::costs::{Costs, Memory, own_cpu_seconds};
use crate::digest::Digest;
use crate::load;
use crate::play::{LEAD, PAUSE_FOR_OTHER_SENDERS, unix_time};
use crate::threads::{CALLS_AT_ONCE, each_on_time, join, several_at_once, sleep_until};

/// A batch's columns are made this long before it is due, so that this is no part of its wait.
pub(super) const MAKING: Duration = Duration::from_millis(30);

/// The ways into the store. Calls take turns among them, so there may be just one of each kind.
pub struct Connections {
    /// One for each of [`Plan::connections`].
    pub senders: Vec<Sky>,
    /// Those of the people who ask.
    pub readers: Vec<Sky>,
}

/// All that one sender saw while a plan was played. It has not been checked.
#[derive(Clone, Serialize, Deserialize)]
pub struct Played {
    /// The plan's name.
    pub(super) load: String,
    pub(super) share: Share,
    /// One for each of its parts.
    pub(super) parts: Vec<Answered>,
    /// One for each of its questions.
    pub(super) questions: Vec<Answered>,
    /// The detections as they were read afterwards, or what was wrong with them.
    pub(super) stored: Result<Digest, String>,
    /// What the nodes spent, and the gateways.
    pub(super) costs: [Costs; 2],
    /// The servers' memory at the end of each period.
    pub(super) memory: Vec<Memory>,
    pub(super) sender_cpu_seconds: f64,
    pub(super) ledger_cpu_seconds: Option<f64>,
}

impl Plan {
    /// Checks every answer that the senders of one run got. This needs no store.
    pub fn judge(&self, shares: Vec<Played>) -> Result<Outcome> {
        let played = self.join(shares)?;
        Ok(Outcome::new(self, &played, self.check(&played)?))
    }

    /// Plays a share of the plan on a store that has been loaded for it.
    ///
    /// `meanwhile` runs on a thread from the start. `ledger_cpu_seconds` reads a meter, if there is one.
    pub fn play(
        &self,
        Connections { senders, readers }: &Connections,
        share: Share,
        meanwhile: impl FnOnce() + Send,
        ledger_cpu_seconds: impl Fn() -> Option<f64>,
    ) -> Result<Played> {
        let call = || Call::default().within(Some(self.pipeline.timeout));
        let observer = &readers[0];
        // A cluster that does not survive has no costs, but its waits are still wanted.
        let metrics = || observer.metrics(call()).unwrap_or_default();
        self.check_is_unplayed(observer)?;
        if let Some(start_at) = share.start_at {
            let late = || invalid!("the start has passed; give a later one");
            thread::sleep(start_at.checked_sub(unix_time()).ok_or_else(late)?.saturating_sub(LEAD));
        }
        let set_start = share.start_at.map(|at| Instant::now() + at.saturating_sub(unix_time()));
        let before = (metrics(), own_cpu_seconds(), ledger_cpu_seconds());

        let (caller, start) = (Caller::new(self), set_start.unwrap_or(Instant::now() + 4 * MAKING));
        let parts = self.senders_of_parts(share.sender.count);
        let parts = parts.filter(|(sender, _)| *sender == share.sender.index as usize);
        let parts = Vec::from_iter(parts.map(|(_, part)| part));
        let questions = load::share(&self.questions, share.sender).zip(readers.iter().cycle());
        let questions = questions.map(|asked| (start + asked.0.due - MAKING, asked));
        let watch_memory = |period| {
            sleep_until(start + self.pipeline.duration * period / PERIODS);
            Memory::of(&metrics())
        };
        let (mut answers, questions, memory) = thread::scope(|scope| {
            scope.spawn(meanwhile);
            let memory = scope.spawn(|| (1..=PERIODS).map(watch_memory).collect());
            let asked = scope.spawn(|| {
                each_on_time(questions, |_, (asked, sky)| caller.ask(sky, start + asked.due, asked))
            });
            (caller.send_all(senders, start, &parts), join(asked), join(memory))
        });

        let sender_cpu_seconds = own_cpu_seconds() - before.1;
        let ledger_cpu_seconds = ledger_cpu_seconds().zip(before.2).map(|(now, then)| now - then);
        let after = metrics();
        let costs = [true, false].map(|is_node| {
            let alike = |all: &[Metrics]| -> Vec<_> {
                all.iter().filter(|one| one.node.is_some() == is_node).cloned().collect()
            };
            Costs::between(&alike(&before.0), &alike(&after))
        });
        self.settle_doubts(observer, &parts, &mut answers)?;
        let stored = self.read_back(observer, share, start)?;
        Ok(Played {
            load: self.name(),
            share,
            parts: answers,
            questions,
            stored,
            costs,
            memory,
            sender_cpu_seconds,
            ledger_cpu_seconds,
        })
    }

    /// A batch whose outcome is unknown may have been committed, and later answers must then hold it.
    fn settle_doubts(&self, sky: &Sky, parts: &[&Part], answers: &mut [Answered]) -> Result<()> {
        let is_in_doubt = |answered: &Answered| {
            answered.version.is_none() && matches!(answered.error, Some(Error::OutcomeUnknown(_)))
        };
        let doubts =
            parts.iter().copied().zip(answers).filter(|(_, answered)| is_in_doubt(answered));
        let catalog = self.pipeline.catalog(DETECTIONS);
        let look_up = |(part, answered): (&Part, &mut Answered)| {
            let receipt = sky.receipt(&catalog, &part.key, Call::default())?;
            answered.version = receipt.map(|receipt| receipt.version.0);
            Ok(())
        };
        several_at_once(CALLS_AT_ONCE, doubts, look_up).map(drop)
    }

    /// Reads every column of every detection. Several senders each read some of the fields.
    fn read_back(&self, sky: &Sky, share: Share, start: Instant) -> Result<Result<Digest, String>> {
        let all = Query::search(Source::Catalog(self.pipeline.catalog(DETECTIONS)));
        let mut queries = vec![all.clone()];
        if share.sender.count > 1 {
            self.await_other_senders(sky, start)?;
            let regions = load::share(&self.fields, share.sender);
            let regions = regions.map(|field| region_of(field.surroundings()));
            let within = |region: Result<_>| Ok(Query { region: Some(region?), ..all.clone() });
            queries = regions.map(within).collect::<Result<_>>()?;
        }
        let (mut digest, count) = (Digest::default(), self.pipeline.measurements());
        for query in queries {
            for batch in sky.query(query, Vec::new(), Call::default())?.rows(Call::default()) {
                let batch = [batch?];
                if let Some(name) = wrong_column(&batch, "", DETECTIONS, count)? {
                    return Ok(Err(format!("the column {name} is wrong or missing")));
                }
                digest += Digest::of_rows(&batch)?;
            }
        }
        Ok(Ok(digest))
    }

    /// Waits until every batch is stored, or else the last one's time is up.
    fn await_other_senders(&self, sky: &Sky, start: Instant) -> Result<()> {
        let end = start + self.pipeline.duration + self.pipeline.timeout + LEAD;
        let rows = self.earlier.iter().chain(&self.parts).map(|part| part.spots.len() as u64).sum();
        while Instant::now() < end && self.detections_in(sky)? < Some(rows) {
            thread::sleep(PAUSE_FOR_OTHER_SENDERS);
        }
        Ok(())
    }
}
