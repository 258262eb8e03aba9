//! Listing a catalog's batches, and following them as they come.

use std::collections::HashMap;
use std::time::Duration;

use skyweave_error::{Error, Result};
use skyweave_ledger::{Event, Time, Version};
use skyweave_protocol::{Page, Patience, Poll, Start};

use crate::gateways::{GatewayPeer, Persistence};
use crate::{Call, Session, Sky};

/// One of a catalog's batches.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BatchSummary {
    /// Its key.
    pub key: String,
    /// The first version that has it.
    pub version: Version,
    /// How many rows it has.
    pub rows: u64,
    /// The first version without it, if it has been retracted.
    pub retracted: Option<Version>,
    /// When it was committed, unless an earlier release stored it.
    pub time: Option<Time>,
}

/// A place in a catalog's history, with the events that lead up to it.
///
/// It never changes. [`Sky::follow_on`] gives the next, so a call that fails loses nothing.
#[derive(Clone, Debug)]
pub struct Following {
    catalog: String,
    page: Page,
}

impl Following {
    /// The events since the place before, each with whether it is the last of its version.
    pub fn events(&self) -> impl Iterator<Item = (&Event, bool)> {
        let versions = self.page.events.chunk_by(|earlier, later| earlier.version == later.version);
        versions.flat_map(|all| all.iter().zip((0..all.len()).rev().map(|left| left == 0)))
    }

    /// Whether there is no such catalog yet.
    pub fn awaits_catalog(&self) -> bool {
        self.page.cursor.created.is_none()
    }
}

impl Sky {
    /// The last version that had been committed by `time`, which is what `at` takes.
    ///
    /// A time in the future is `InvalidInput`, and one whose version has expired is `NotFound`.
    pub fn version_at(&self, time: Time, mut call: Call) -> Result<Version> {
        self.ask(&mut call, |gateway| gateway.far.clone().version_at(time))
    }

    /// The batches of `catalog` that came after version `since`, oldest first, retracted ones too.
    pub fn batches(
        &self,
        catalog: &str,
        since: Version,
        mut call: Call,
    ) -> Result<Vec<BatchSummary>> {
        let (mut batches, mut retractions) = (Vec::new(), HashMap::new());
        let mut start = Some(Start::Listing(since));
        while let Some(next) = start {
            let Page { events, cursor, is_last } = self.page(catalog, next, &mut call)?;
            for Event { version, key, rows, is_retraction, time, .. } in events {
                if is_retraction {
                    retractions.insert(key, version);
                } else {
                    batches.push(BatchSummary { key, version, rows, retracted: None, time });
                }
            }
            start = (!is_last).then_some(Start::After(cursor));
        }
        batches.iter_mut().for_each(|batch| batch.retracted = retractions.remove(&batch.key));
        Ok(batches)
    }

    /// Begins to follow `catalog` after version `since`, or else from its first batch. This gives
    /// the first events if there are any, and does not wait for them.
    pub fn follow(
        &self,
        catalog: &str,
        since: Option<Version>,
        mut call: Call,
    ) -> Result<Following> {
        let page = self.page(catalog, since.map_or(Start::Beginning, Start::Since), &mut call)?;
        Ok(Following { catalog: catalog.to_owned(), page })
    }

    /// Waits for the next events. While no gateway can give them, it keeps trying for as long as the
    /// call and its `patience` allow.
    pub fn follow_on(
        &self,
        Following { catalog, page }: &Following,
        patience: Option<Duration>,
        mut call: Call,
    ) -> Result<Following> {
        let poll = Poll::new(catalog, Start::After(page.cursor));
        let next = async { Ok(self.0.session.await_events(poll, patience).await) };
        let stopped = |error| match error {
            Error::Unavailable(_) => Error::unavailable(format!(
                "no news of catalog '{catalog}' came in time; ask again to go on waiting"
            )),
            other => other,
        };
        let page = self.0.runtime.wait(&mut call, next).map_err(stopped)??;
        Ok(Following { catalog: catalog.clone(), page })
    }

    fn page(&self, catalog: &str, start: Start, call: &mut Call) -> Result<Page> {
        self.ask(call, |gateway| gateway.far.clone().history(Poll::new(catalog, start)))
    }
}

impl Session {
    /// The first page that has any events, from where `poll` starts. Faults end this only if no
    /// gateway has given a page for as long as `patience`.
    pub async fn await_events(&self, poll: Poll, patience: Option<Duration>) -> Result<Page> {
        let mut poll = Poll { waits: true, ..poll };
        let persistence = Persistence::of(patience.unwrap_or(Duration::MAX));
        loop {
            let ask = |gateway: GatewayPeer| gateway.far.clone().history(poll.clone());
            let page = self.gateways.call(Patience::BRIEF, persistence, ask).await?;
            if !page.events.is_empty() {
                return Ok(page);
            }
            poll.start = Start::After(page.cursor);
        }
    }
}
