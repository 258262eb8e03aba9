//! The night itself: an open loop, in which every wait runs from the time that was scheduled.

use std::thread;
use std::time::{Duration, Instant, SystemTime};

use skyweave_error::{Result, invalid};

use crate::astronomers::detections_of;
use crate::bench::{Bench, DETECTIONS};
use crate::costs::{Costs, own_cpu_seconds, read_counters};
use crate::record::{Reading, Record, VisitRecord};
use crate::script::Script;
use crate::sender::Sender;
use crate::threads::{CALLS_AT_ONCE, each_on_time, join, several_at_once, sleep_until};

/// The counters are read this long before a set start, so that they leave out the wait for it.
pub(crate) const LEAD: Duration = Duration::from_secs(2);

/// How often, and how many times, a sender that has finished looks whether the others have.
pub(crate) const PAUSE_FOR_OTHER_SENDERS: Duration = Duration::from_millis(500);
const MOST_PAUSES: usize = 10;

/// The time on the wall, by which senders agree on a start and faults are placed in a night.
#[expect(clippy::disallowed_methods, reason = "it times the answers, and changes none")]
pub fn unix_time() -> Duration {
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

impl Bench {
    /// Plays a night, at once or at a Unix time, and gives its record, which is not yet checked.
    /// `meanwhile` runs on a thread from its start.
    pub fn play(
        &self,
        script: &Script,
        start_at: Option<Duration>,
        meanwhile: impl FnOnce() + Send,
    ) -> Result<Record> {
        if let Some(start_at) = start_at {
            let late = || invalid!("the start has passed; give a later one");
            thread::sleep(start_at.checked_sub(unix_time()).ok_or_else(late)?.saturating_sub(LEAD));
        }
        let catalog_before = self.read_catalog()?;
        // A silent node can hold up the counters, which must not hold up a set start.
        let (sky, part, call) = (self.sky.clone(), script.sender, self.call());
        let metrics_before = thread::spawn(move || read_counters(&sky, part, call));
        while start_at.is_none() && !metrics_before.is_finished() {
            thread::sleep(Duration::from_millis(1));
        }
        let (now, now_unix) = (Instant::now(), unix_time());
        let start_unix = start_at.unwrap_or(now_unix);
        let start = now + start_unix.saturating_sub(now_unix) - now_unix.saturating_sub(start_unix);
        sleep_until(start);

        let cpu_before = own_cpu_seconds();
        let sender = Sender::new(self, script, start_unix);
        let visits =
            script.visits.iter().map(|own| (start + script.schedule[own.0].send_offset, own));
        let askers = self.astronomers.iter().cycle().chain(std::iter::repeat(&self.sky));
        let queries = script.queries.iter().zip(askers);
        let queries = queries.map(|(own, sky)| (start + own.0.send_offset, (own, sky)));
        let (mut visits, catalog_after, queries) = thread::scope(|scope| {
            scope.spawn(meanwhile);
            let asked =
                scope.spawn(|| each_on_time(queries, |due, (own, sky)| sender.ask(sky, due, own)));
            let visits = each_on_time(visits, |due, own| sender.send(due, own));
            (visits, self.read_catalog_after(script, catalog_before), join(asked))
        });
        let sender_cpu_seconds = own_cpu_seconds() - cpu_before;

        let metrics_before = metrics_before.join().unwrap_or_default();
        let costs = Costs::between(&metrics_before, &read_counters(&self.sky, part, self.call()));
        let readings_after = catalog_after.and_then(|catalog| {
            self.look_up_failures(script, &mut visits)?;
            Ok((catalog, self.search_for(script.night())?))
        });
        Ok(Record {
            survey: self.survey,
            night: script.night(),
            start: start_unix,
            duration: script.night.duration,
            queries_per_second: script.queries_per_second,
            sender: script.sender,
            visits,
            queries,
            catalog_before,
            readings_after: readings_after.map_err(|error| error.to_string()),
            fault: None,
            join: None,
            flood: None,
            costs,
            sender_cpu_seconds,
            checked: None,
        })
    }

    /// Connects to every gateway and node, and if this `is_first` of the senders, has each gateway
    /// call every node.
    pub fn warm_connections(&self, is_first: bool) -> Result<()> {
        if self.rows_in(DETECTIONS)?.is_some() {
            self.sky.expect_visits(DETECTIONS, self.call())?;
        }
        let processes = self.sky.metrics(self.call())?;
        // Calls take turns among the gateways.
        let others = processes.iter().filter(|metrics| is_first && metrics.node.is_none()).skip(1);
        several_at_once(CALLS_AT_ONCE, others, |_| self.sky.metrics(self.call()).map(drop))
            .map(drop)
    }

    fn read_catalog(&self) -> Result<Reading> {
        let catalog = self.summary(DETECTIONS)?;
        Ok(catalog
            .map_or_else(Reading::default, |it| Reading { version: it.version.0, rows: it.rows }))
    }

    /// Gives the other senders a moment to finish, since what follows would slow them.
    fn read_catalog_after(&self, script: &Script, before: Reading) -> Result<Reading> {
        let rows: u64 = script.schedule.iter().map(|visit| visit.rows as u64).sum();
        for _ in 0..if script.sender.count > 1 { MOST_PAUSES } else { 0 } {
            thread::sleep(PAUSE_FOR_OTHER_SENDERS);
            if self.read_catalog()?.rows >= before.rows + rows {
                break;
            }
        }
        self.read_catalog()
    }

    /// A visit that failed may have been committed all the same, and queries must then hold it.
    fn look_up_failures(&self, script: &Script, visits: &mut [VisitRecord]) -> Result<()> {
        let failed = visits.iter_mut().filter(|visit| visit.version.is_none());
        let look_up = |visit: &mut VisitRecord| {
            let receipt = self.receipt(DETECTIONS, &script.schedule[visit.index].key)?;
            visit.version = receipt.map(|receipt| receipt.version.0);
            Ok(())
        };
        several_at_once(CALLS_AT_ONCE, failed, look_up).map(drop)
    }

    fn search_for(&self, night: u16) -> Result<Reading> {
        let answer = self.sky.query(detections_of(night), vec![], self.call())?;
        Ok(Reading { version: answer.version().0, rows: answer.count(self.call())? })
    }
}
