//! Playing a plan in an open loop, in which every wait runs from the time that was scheduled.

use std::thread;
use std::time::{Duration, Instant};

use skyweave_client::{Call, Metrics, Query, Sky, Source};
use skyweave_error::{Error, Result};

use super::calls::{Answered, Caller};
use super::outcome::{Outcome, PERIODS};
use super::plan::{Part, Plan};
use super::shape::DETECTIONS;
use super::tables::wrong_column;
use crate::costs::{Costs, Memory, own_cpu_seconds};
use crate::digest::Digest;
use crate::threads::{CALLS_AT_ONCE, each_on_time, join, several_at_once, sleep_until};

/// A batch's columns are made this long before it is due, so that this is no part of its wait.
const MAKING: Duration = Duration::from_millis(30);

/// The ways into the store. Calls take turns among them, so there may be just one of each kind.
pub struct Connections {
    /// One for each of [`Plan::connections`].
    pub senders: Vec<Sky>,
    /// Those of the people who ask.
    pub readers: Vec<Sky>,
}

/// All that was seen while a plan was played.
pub(super) struct Played {
    /// One for each of the plan's parts.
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
    /// Plays the plan on a store that has been loaded for it, and checks every answer.
    ///
    /// `meanwhile` runs on a thread from the start. `ledger_cpu_seconds` reads a meter, if there is one.
    pub fn play(
        &self,
        connections: &Connections,
        meanwhile: impl FnOnce() + Send,
        ledger_cpu_seconds: impl Fn() -> Option<f64>,
    ) -> Result<Outcome> {
        let played = self.play_unchecked(connections, meanwhile, ledger_cpu_seconds)?;
        Ok(Outcome::new(self, &played, self.check(&played)?))
    }

    pub(super) fn play_unchecked(
        &self,
        Connections { senders, readers }: &Connections,
        meanwhile: impl FnOnce() + Send,
        ledger_cpu_seconds: impl Fn() -> Option<f64>,
    ) -> Result<Played> {
        let call = || Call::default().within(Some(self.pipeline.timeout));
        let observer = &readers[0];
        // A cluster that does not survive has no costs, but its waits are still wanted.
        let metrics = || observer.metrics(call()).unwrap_or_default();
        let before = (metrics(), own_cpu_seconds(), ledger_cpu_seconds());

        let (caller, start) = (Caller::new(self), Instant::now() + 4 * MAKING);
        let parts = self.parts.iter().map(|part| (start + part.due - MAKING, part));
        let send = |_, part: &Part| {
            caller.send(&senders[part.connection % senders.len()], start + part.due, part)
        };
        let questions = self.questions.iter().zip(readers.iter().cycle());
        let questions = questions.map(|asked| (start + asked.0.due - MAKING, asked));
        let watch_memory = |period| {
            sleep_until(start + self.pipeline.duration * period / PERIODS);
            Memory::of(&metrics())
        };
        let (mut parts, questions, memory) = thread::scope(|scope| {
            scope.spawn(meanwhile);
            let memory = scope.spawn(|| (1..=PERIODS).map(watch_memory).collect());
            let asked = scope.spawn(|| {
                each_on_time(questions, |_, (asked, sky)| caller.ask(sky, start + asked.due, asked))
            });
            (each_on_time(parts, send), join(asked), join(memory))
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
        self.settle_doubts(observer, &mut parts)?;
        let stored = self.read_back(observer)?;
        Ok(Played {
            parts,
            questions,
            stored,
            costs,
            memory,
            sender_cpu_seconds,
            ledger_cpu_seconds,
        })
    }

    /// A batch whose outcome is unknown may have been committed, and later answers must then hold it.
    fn settle_doubts(&self, sky: &Sky, parts: &mut [Answered]) -> Result<()> {
        let is_in_doubt = |answered: &Answered| {
            answered.version.is_none() && matches!(answered.error, Some(Error::OutcomeUnknown(_)))
        };
        let doubts = self.parts.iter().zip(parts).filter(|(_, answered)| is_in_doubt(answered));
        let catalog = self.pipeline.catalog(DETECTIONS);
        let look_up = |(part, answered): (&Part, &mut Answered)| {
            let receipt = sky.receipt(&catalog, &part.key, Call::default())?;
            answered.version = receipt.map(|receipt| receipt.version.0);
            Ok(())
        };
        several_at_once(CALLS_AT_ONCE, doubts, look_up).map(drop)
    }

    /// Reads every column of every detection.
    fn read_back(&self, sky: &Sky) -> Result<Result<Digest, String>> {
        let all = Query::search(Source::Catalog(self.pipeline.catalog(DETECTIONS)));
        let mut digest = Digest::default();
        for batch in sky.query(all, Vec::new(), Call::default())?.rows(Call::default()) {
            let batch = [batch?];
            if let Some(name) = wrong_column(&batch, "", DETECTIONS, self.pipeline.measurements())?
            {
                return Ok(Err(format!("the column {name} is wrong or missing")));
            }
            digest += Digest::of_rows(&batch)?;
        }
        Ok(Ok(digest))
    }
}
