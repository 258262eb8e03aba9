//! Finding the version that a time stands for.

use std::ops::Range;
use std::time::Duration;

use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Catalog, Entry, Level, Record, State, Time, Version};
use tokio::time::sleep;

use super::View;
use crate::LARGEST_SKEW;

/// A caller's clock may be a little ahead, so a time that is this near is waited for.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// An entry that was stamped up to this long ago may still be on its way.
const LONGEST_COMMIT: Duration = Duration::from_secs(60);

/// How often an embedded store looks whether such an entry has arrived.
const LOOK_EVERY: Duration = Duration::from_millis(2);

const INSTANT: Duration = Duration::from_micros(1);

impl View {
    /// The last version that had been made by `time`. This fails if the versions' times cannot show which that was.
    pub(crate) async fn version_at(&self, time: Time) -> Result<Version> {
        let state = self.state_after(time).await?;
        let (mut timeline, horizon) = (state.catalogs.timeline.clone(), state.calendar.horizon);
        let store = self.roster.surroundings();
        // The ledger hears of that only with the copy's first change.
        store
            .and_then(|store| store.put_back_at())
            .into_iter()
            .for_each(|then| timeline.leap(then));
        let opened = store.map(|store| store.opened());
        if let Some(began) =
            timeline.began().or(opened).filter(|&of| time < of && !timeline.is_whole())
        {
            return Err(Error::NotFound(format!(
                "nothing had been stored by {time}; all that earlier releases stored counts as of {began}"
            )));
        }
        let found = self.last_dated_by(&state, time).await?;
        if found < horizon {
            return Err(Error::NotFound(format!(
                "the version of {time} has expired; the oldest that is kept is {horizon}"
            )));
        }
        if let Some(lost) = timeline.lost_around(time) {
            return Err(Error::NotFound(format!(
                "this store does not know the version of {time}, for it was restored at {} from a back-up or a copy that ends before {}; the last version there is {found}",
                lost.end, lost.start
            )));
        }
        // A version's own time names it, even if that time is wrong.
        match self.doubt_about(&state, time, found).await? {
            Some(doubt) if self.last_dated_by(&state, time.minus(INSTANT)).await? == found => {
                Err(doubt)
            }
            _ => Ok(found),
        }
    }

    /// Why a later version than the one `found` may have been made by `time`, though it has a later time.
    async fn doubt_about(
        &self,
        state: &State,
        time: Time,
        found: Version,
    ) -> Result<Option<Error>> {
        let timeline = &state.catalogs.timeline;
        let explain = |why: String| {
            format!(
                "the version of {time} is not known, for {why}; ask for a version by its number, or by its batch's time"
            )
        };
        if let Some(Range { start, end }) = timeline.repeated_around(time) {
            let why = format!("the store's clock has gone back from {end} to {start}");
            return Ok(Some(Error::NotFound(explain(why))));
        }
        let Some(clock) = self.roster.time() else { return Ok(None) };
        let limit = clock.at_latest.plus(LONGEST_WAIT);
        if timeline.latest() <= limit.max(time) || self.last_dated_by(state, limit).await? > found {
            return Ok(None);
        }
        let why = format!(
            "it is {}, and a wrong clock has given versions times up to {}",
            clock.now,
            timeline.latest()
        );
        // Another gateway may know the time better.
        let refuse = if self.is_embedded() { Error::NotFound } else { Error::unavailable };
        Ok(Some(refuse(explain(why))))
    }

    /// The last version that has a time up to `time`, or any that has expired if that one has.
    async fn last_dated_by(&self, state: &State, time: Time) -> Result<Version> {
        let timeline = &state.catalogs.timeline;
        if timeline.latest() <= time {
            return Ok(state.version());
        }
        let mut found = timeline.last_without_record(time).unwrap_or_default();
        for catalog in state.catalogs.kept() {
            let after = found.max(Version(state.calendar.horizon.0.saturating_sub(1)));
            found = self.last_batch_by(state, catalog, after, time).await?.unwrap_or(found);
        }
        Ok(found)
    }

    /// Gives a recent time, once an embedded store has all the versions that it will ever have by then. A cluster's
    /// ledger always knows of one, and a copy cannot know what its original has done since.
    pub(crate) async fn wait_for_commits(&self) -> Result<Option<Time>> {
        let Some(store) = self.roster.surroundings().filter(|store| !store.is_copy()) else {
            return Ok(None);
        };
        let time = store.surely_past(Duration::MAX);
        self.state_after(time).await.map(|_| Some(time))
    }

    /// A state that has every version which will ever have a time up to `time`.
    async fn state_after(&self, time: Time) -> Result<State> {
        let state = self.latest().await?.into_state();
        if state.catalogs.timeline.has_passed(time) {
            return Ok(state);
        }
        let clock = self.roster.time().ok_or_else(unsure)?;
        let now = clock.now;
        if time.since(clock.at_latest) > LONGEST_WAIT {
            // If only the nodes' word makes it so, that may be from before this process was paused.
            if !self.is_embedded() && time.since(self.roster.clock.own()) <= LONGEST_WAIT {
                return Err(unsure());
            }
            return Err(invalid!(
                "{time} is in the future, for it is {now}; ask for an earlier time"
            ));
        }
        if now.since(time) > LONGEST_COMMIT {
            return Ok(state);
        }
        if time >= now {
            sleep(time.since(now).min(LONGEST_WAIT) + Duration::from_millis(1)).await;
        }
        let Some(store) = self.roster.surroundings() else {
            let state = self.roster.record(&Entry::Tick).await?;
            return if state.catalogs.timeline.has_passed(time) {
                Ok(state)
            } else {
                Err(unsure())
            };
        };
        // Release 0.6 may be writing too. It does not show its commits, so only an entry can hold them back.
        let is_open_to_0_6 =
            state.level < Level::SECOND && state.catalogs.timeline.began().is_some();
        if is_open_to_0_6
            && !store.is_copy()
            && !self.would_be_first_to_use_a_doubtful_time(store.surely_past(Duration::MAX))
        {
            // A store that cannot be written to must still be read.
            let _ = self.roster.record(&Entry::Tick).await;
        }
        // Otherwise a read must not change an embedded store. It waits until every user's clock has passed the
        // time, and then for the commits that are under way.
        sleep(LARGEST_SKEW.saturating_sub(store.now().since(time))).await;
        loop {
            let is_over =
                !store.is_anybody_committing() || store.now().since(time) > LONGEST_COMMIT;
            let state = self.roster.latest().await?;
            if is_over || state.catalogs.timeline.has_passed(time) {
                return Ok(state);
            }
            sleep(LOOK_EVERY).await;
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
