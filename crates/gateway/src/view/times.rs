//! Finding the version that a time stands for.

use std::time::Duration;

use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Catalog, Entry, Record, State, Time, Version};
use tokio::time::sleep;

use super::View;

/// A caller's clock may be a little ahead, so a time that is this near is waited for.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// An entry that was stamped up to this long ago may still be on its way.
const LONGEST_COMMIT: Duration = Duration::from_secs(60);

impl View {
    /// The last version that had been made by `time`.
    pub(crate) async fn version_at(&self, time: Time) -> Result<Version> {
        let state = self.state_after(time).await?;
        let (timeline, horizon) = (&state.catalogs.timeline, state.calendar.horizon);
        let mut found = match timeline.began().or(self.roster.clock.alone_since()) {
            Some(began)
                if time < began && timeline.last_without_record(began) != Some(Version(0)) =>
            {
                return Err(Error::NotFound(format!(
                    "nothing had been stored by {time}; all that earlier releases stored counts as of {began}"
                )));
            }
            _ if timeline.latest() <= time => return Ok(state.version()),
            _ => timeline.last_without_record(time).unwrap_or_default(),
        };
        for catalog in state.catalogs.kept() {
            let after = found.max(Version(horizon.0.saturating_sub(1)));
            found = self.last_batch_by(&state, catalog, after, time).await?.unwrap_or(found);
        }
        if found < horizon {
            return Err(Error::NotFound(format!(
                "the version of {time} has expired; the oldest that is kept is {horizon}"
            )));
        }
        Ok(found)
    }

    /// A state that has every version which will ever have a time up to `time`.
    async fn state_after(&self, time: Time) -> Result<State> {
        let state = self.latest().await?.into_state();
        if state.catalogs.timeline.has_passed(time) {
            return Ok(state);
        }
        let clock = &self.roster.clock;
        let (now, latest) = clock.now().zip(clock.at_latest()).ok_or_else(unsure)?;
        if time.since(latest) > LONGEST_WAIT {
            // If only the nodes' word makes it so, that may be from before this process was paused.
            if time.since(clock.own()) <= LONGEST_WAIT {
                return Err(unsure());
            }
            return Err(invalid!(
                "{time} is in the future, for it is {now}; ask for an earlier time"
            ));
        }
        if now.since(time) > LONGEST_COMMIT || state.catalogs.timeline.began().is_none() {
            return Ok(state);
        }
        if time >= now {
            sleep(time.since(now).min(LONGEST_WAIT) + Duration::from_millis(1)).await;
        }
        match self.roster.record(&Entry::Tick).await {
            // A store that cannot be written to has no commit under way, and must still be read.
            Err(_) if self.is_embedded() => Ok(state),
            Ok(state) if !state.catalogs.timeline.has_passed(time) => Err(unsure()),
            ticked => ticked,
        }
    }

    /// The last batch of `catalog` that had been stored by `time`, if that is `after` some version.
    async fn last_batch_by(
        &self,
        state: &State,
        catalog: &Catalog,
        after: Version,
        time: Time,
    ) -> Result<Option<Version>> {
        let is_early = |record: &Record| record.batch.time <= Some(time);
        if let Some(record) = catalog.unfiled_records().rev().find(|record| is_early(record)) {
            return Ok(Some(record.batch.version).filter(|&version| version > after));
        }
        // The batch that is sought is in the files, and no later than `last`.
        let (mut found, mut last) = (after, catalog.filed.through());
        while found < last {
            let middle = Version(found.0.midpoint(last.0));
            match self.keys.records_after(state, catalog, middle, 1).await?.first() {
                Some(next) if is_early(next) => found = next.batch.version,
                Some(next) => last = next.before.last,
                None => break,
            }
        }
        Ok(Some(found).filter(|&version| version > after))
    }
}

fn unsure() -> Error {
    Error::unavailable("this gateway is not sure what time it is; try again")
}
