//! Playing a plan in an open loop, in which every wait runs from the time that was scheduled.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::thread;
use std::time::{Duration, Instant};

use skyweave_client::{Metrics, Sky};
use skyweave_error::{Result, invalid};

use super::calls::Caller;
use super::outcome::Outcome;
use super::plan::Plan;
use super::record::{Played, ReadBack};
use super::shape::{DETECTIONS, Sender};
use super::shares::Share;
use crate::costs::{Costs, Memory, own_cpu_seconds, read_counters};
use crate::load;
use crate::play::unix_time;
use crate::threads::{each_on_time, join, sleep_until};

/// How often the servers' processor time is read in a load with trouble. Asking them for it adds
/// to their work, and so is done less often than reading a meter.
const METER_EVERY: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_secs(5);

/// The counters are read this long before a set start, which leaves time for a thousand nodes'.
const COUNTERS_LEAD: Duration = Duration::from_secs(5);

/// The ways into the store.
pub struct Connections {
    /// One for each of [`Plan::connections`], by its number.
    pub senders: BTreeMap<usize, Sky>,
    /// Those of the people who ask, who take turns. There may be just one.
    pub readers: Vec<Sky>,
}

/// The processor time so far of a cluster on this machine.
#[derive(Clone, Copy)]
pub struct Spent {
    /// That of the ledger's members.
    pub ledger_seconds: f64,
    /// That of all its processes, those included.
    pub all_seconds: f64,
}

impl Plan {
    /// Checks every answer that the senders of one run got. This needs no store.
    pub fn judge(&self, shares: Vec<Played>) -> Result<Outcome> {
        let played = self.join(shares)?;
        Ok(Outcome::new(self, &played, self.check(&played)?))
    }

    /// Plays a share of the plan on a store that has been loaded for it. Once it has begun it gives
    /// a record, whatever becomes of the store. Keep that, and then give it to [`Self::read_back`].
    ///
    /// `meanwhile` runs on a thread from the start. `meter` gives nothing unless the cluster is local.
    pub fn play(
        &self,
        Connections { senders, readers }: &Connections,
        share: Share,
        meanwhile: impl FnOnce() + Send,
        meter: impl Fn() -> Option<Spent> + Sync,
    ) -> Result<Played> {
        let (observer, parts) = (&readers[0], self.parts_of(share));
        let metrics = || read_counters(observer, share.sender, self.call());
        self.check_is_unplayed(observer)?;
        if self.pipeline.sender == Sender::Visits {
            let catalog = self.pipeline.catalog(DETECTIONS, 0);
            senders.values().try_for_each(|sky| sky.expect_visits(&catalog, self.call()))?;
        }
        if let Some(start_at) = share.start_at {
            let late = || invalid!("the start has passed; give a later one");
            let left = start_at.checked_sub(unix_time()).ok_or_else(late)?;
            thread::sleep(left.saturating_sub(COUNTERS_LEAD));
        }
        let set_start = share.start_at.map(|at| Instant::now() + at.saturating_sub(unix_time()));
        let before = (metrics(), own_cpu_seconds(), meter());

        let (caller, making) = (Caller::new(self), self.making());
        let start = set_start.unwrap_or(Instant::now() + 4 * making);
        let start_unix = share.start_at.unwrap_or(unix_time() + 4 * making);
        let questions = load::share(&self.questions, share.sender).zip(readers.iter().cycle());
        let questions = questions.map(|asked| (start + asked.0.due - making, asked));
        let ends = self.pipeline.periods().into_iter().map(|period| (start + period.end, ()));
        let ask_servers = || {
            let now = metrics();
            let costs = Costs::between(&before.0, &now);
            let is_whole = costs.processes > 0 && costs.processes_counted == costs.processes;
            is_whole.then_some(costs.cpu_seconds)
        };
        let (sending, sent) = channel::<()>();
        let watch_costs = || match before.2 {
            _ if self.pipeline.trouble.is_none() || share.sender.index > 0 => Vec::new(),
            Some(_) => readings(start, METER_EVERY, sent, || Some(meter()?.all_seconds)),
            None => readings(start, ASK_EVERY, sent, ask_servers),
        };
        let (answers, questions, memory, cpu_seconds_by_time) = thread::scope(|scope| {
            scope.spawn(|| (sleep_until(start), meanwhile()));
            let memory = scope.spawn(|| each_on_time(ends, |_, ()| Memory::of(&metrics())));
            let costs = scope.spawn(watch_costs);
            let asked = scope.spawn(|| {
                each_on_time(questions, |_, (asked, sky)| caller.ask(sky, start + asked.due, asked))
            });
            let answers = caller.send_all(senders, start, &parts);
            drop(sending);
            (answers, join(asked), join(memory), join(costs))
        });

        let sender_cpu_seconds = own_cpu_seconds() - before.1;
        let spent = meter().zip(before.2);
        let after = metrics();
        let costs = [true, false].map(|is_node| {
            let alike = |all: &[Metrics]| -> Vec<_> {
                all.iter().filter(|one| one.node.is_some() == is_node).cloned().collect()
            };
            Costs::between(&alike(&before.0), &alike(&after))
        });
        Ok(Played {
            load: self.name(),
            share,
            start: start_unix,
            parts: answers,
            questions,
            phases: caller.phases.into_inner(),
            stored: ReadBack::Failed("the sender was stopped before it had read it".into()),
            costs,
            memory,
            cpu_seconds_by_time,
            sender_cpu_seconds,
            ledger_cpu_seconds: spent.map(|(now, then)| now.ledger_seconds - then.ledger_seconds),
        })
    }
}

/// Takes a reading `every` so often until `sent` is closed, and gives each with its time.
fn readings(
    start: Instant,
    every: Duration,
    sent: Receiver<()>,
    read: impl Fn() -> Option<f64>,
) -> Vec<(f64, f64)> {
    let mut readings = Vec::new();
    sleep_until(start);
    loop {
        readings.extend(read().map(|reading| (start.elapsed().as_secs_f64(), reading)));
        let next = start + every * (start.elapsed().div_duration_f64(every) as u32 + 1);
        let wait = next.saturating_duration_since(Instant::now());
        if sent.recv_timeout(wait) != Err(RecvTimeoutError::Timeout) {
            return readings;
        }
    }
}
