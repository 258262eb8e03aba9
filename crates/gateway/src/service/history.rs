//! Pages of a catalog's history, and waiting for the next.
//!
//! A call that waits holds no lease, no state and no place among its user's queries.

use std::time::Duration;

use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Event, Named, State, Version};
use skyweave_protocol::{Cursor, Page, Poll, Start};
use tokio::time::{Instant, sleep};

use crate::Gateway;
use crate::view::names::check_catalog_name;

/// After this long a call gets an empty page, and its client asks again.
const LONGEST_WAIT: Duration = Duration::from_secs(5);

/// While any calls wait, the gateway asks the ledger this often, once for all of them.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// A page ends with the version in which its withdrawn ids come to so much.
const MOST_BYTES_OF_IDS: usize = 8 << 20;

/// When a waiting call last asked the ledger.
#[derive(Default)]
pub(super) struct LastLook(Mutex<Option<Instant>>);

impl LastLook {
    /// Whether it is time to ask again. If so, that falls to this caller.
    fn claim_next(&self) -> bool {
        let mut last = self.0.lock();
        let is_due = last.is_none_or(|at| at.elapsed() >= LOOK_EVERY);
        if is_due {
            *last = Some(Instant::now());
        }
        is_due
    }
}

impl Gateway {
    pub(super) async fn read_history(&self, mut poll: Poll) -> Result<Page> {
        // Nobody should wait for a catalog that cannot come.
        check_catalog_name(skyweave_ledger::governing_name(&poll.catalog))?;
        let began = Instant::now();
        let mut page = self.page_of(self.view.latest().await?.into_state(), &poll).await?;
        while poll.waits && page.events.is_empty() && began.elapsed() < LONGEST_WAIT {
            sleep(LOOK_EVERY).await;
            let state = match self.last_look.claim_next() {
                true => self.view.roster.next().await?,
                false => self.view.roster.ledger.known(),
            };
            if state.version() > page.cursor.version {
                poll.start = Start::After(page.cursor);
                page = self.page_of(state, &poll).await?;
            }
        }
        Ok(page)
    }

    async fn page_of(&self, mut state: State, poll: &Poll) -> Result<Page> {
        let horizon = state.calendar.horizon;
        if let Start::After(Cursor { version, digest: Some(_), .. }) = poll.start
            && version >= horizon
        {
            state = self.view.keys.recall_totals(state, version).await?;
        }
        let (named, after) = locate(&state, &poll.catalog, poll.start)?;
        let (mut events, mut is_last) = (Vec::new(), true);
        let mut lapsed =
            if let Start::After(cursor) = poll.start { cursor.lapsed } else { Version(0) };
        if let Some(Named { catalog, until, .. }) = named {
            let most = poll.most_events.clamp(1, Poll::MOST_EVENTS);
            let mut read =
                self.view.keys.records_after(&state, catalog, after, usize::from(most) + 1).await?;
            let mut versions;
            let has_name = |(version, _): &(Version, _)| until.is_none_or(|until| *version < until);
            (versions, is_last) =
                whole_versions(catalog.events_after(after, &read).take_while(has_name), most);

            // The ledger does not list what a retention has retracted, so those events are added here.
            lapsed = lapsed.max(catalog.retention.last_retracted_by(after));
            let by = versions.last().filter(|_| !is_last).map_or(state.version(), |last| last.0);
            let aged = self.view.keys.lapsed(&state, catalog, (lapsed, by), most.into()).await?;
            if !aged.is_empty() {
                // If there are more of them, these are over `most`, and so the page ends among them.
                let are_all = aged.len() <= usize::from(most);
                versions.extend(aged.iter().map(|(at, record)| (*at, record.batch.version)));
                versions.sort_unstable();
                read.extend(aged.into_iter().map(|(_, record)| record));
                let is_whole;
                (versions, is_whole) = whole_versions(versions.into_iter(), most);
                is_last &= is_whole && are_all;
            }
            events = self.view.keys.events(&state, catalog, &versions, read).await?;
            let mut bytes = 0;
            let is_full = |event: &Event| {
                bytes += event.withdrawn.bytes();
                bytes > MOST_BYTES_OF_IDS
            };
            // Only the last event of a version has ids.
            if let Some(last) = events.iter().position(is_full).filter(|at| at + 1 < events.len()) {
                events.truncate(last + 1);
                is_last = false;
            }
        }
        let version = match (events.last(), named.filter(|named| named.until.is_some())) {
            (None, Some(ended)) => return Err(end_of(&poll.catalog, ended)),
            (Some(last), ended) if !is_last || ended.is_some() => last.version,
            _ => state.version(),
        };
        let digest = match version >= horizon {
            true => Some(
                self.view.keys.recall_totals(state.clone(), version).await?.digest_at(version)?,
            ),
            false => None,
        };
        let cursor = Cursor {
            version,
            created: named.map(|named| named.from),
            origin: state.origin_at(version),
            digest,
            lapsed: lapsed
                .max(named.map_or(lapsed, |of| of.catalog.retention.last_retracted_by(version))),
        };
        Ok(Page { events, cursor, is_last })
    }
}

/// What a follower is told once it can get no more of the catalog that had `name`.
pub(super) fn end_of(name: &str, Named { catalog, until, .. }: Named<'_>) -> Error {
    let how = if catalog.dropped == until { "dropped" } else { "renamed" };
    Error::NotFound(match until {
        Some(ended) => format!(
            "catalog '{name}' was {how} at version {ended}; to follow the next catalog of that name, follow since {ended}"
        ),
        None => format!("there is no catalog '{name}' for you; ask its owner to share it"),
    })
}

/// The first `most` of `events` and the rest of the last one's version, and whether that is all.
fn whole_versions<T>(
    events: impl Iterator<Item = (Version, T)>,
    most: u16,
) -> (Vec<(Version, T)>, bool) {
    let mut taken: Vec<(Version, T)> = Vec::new();
    for event in events {
        let is_full = taken.len() >= usize::from(most);
        if is_full && taken.last().is_some_and(|last| last.0 < event.0) {
            return (taken, false);
        }
        taken.push(event);
    }
    (taken, true)
}

/// The catalog that a page is of, unless it is yet to be created, and the version that it follows.
fn locate<'a>(state: &'a State, name: &str, start: Start) -> Result<(Option<Named<'a>>, Version)> {
    let named_from = |version| state.catalogs.named_from(name, version);
    if let Start::Listing(since) | Start::Since(since) = start {
        state.catalogs.leaps.check_not_lost(since)?;
    }
    match start {
        Start::Beginning => Ok((named_from(state.version()), Version(0))),
        Start::Listing(since) => {
            state.check_version(since.max(state.calendar.horizon))?;
            state.catalogs.at(name, state.version())?;
            Ok((named_from(state.version()), since))
        }
        Start::Since(since) => {
            // Before the horizon, a whole catalog may have come and gone and been forgotten.
            state.check_version(since).map_err(|error| {
                Error::NotFound(format!("{error}. List the catalog's batches to catch up"))
            })?;
            Ok((named_from(since), since))
        }
        Start::After(cursor) => {
            check_continues(state, cursor)?;
            let Some(created) = cursor.created else {
                return locate(state, name, Start::Since(cursor.version));
            };
            let named = named_from(created).filter(|named| named.from == created).ok_or_else(|| {
                Error::NotFound(format!(
                    "catalog '{name}' was dropped after version {}, and has expired since; follow it anew",
                    cursor.version
                ))
            })?;
            Ok((Some(named), cursor.version))
        }
    }
}

/// Succeeds unless the store has been replaced by one whose versions mean something else.
fn check_continues(state: &State, Cursor { version, origin, digest, .. }: Cursor) -> Result<()> {
    let digest = digest.filter(|_| version >= state.calendar.horizon);
    let is_same = version <= state.version()
        && origin.is_none_or(|origin| state.check_shares(origin).is_ok())
        && digest.is_none_or(|digest| Ok(digest) == state.digest_at(version));
    if is_same {
        return Ok(());
    }
    Err(Error::NotFound(format!(
        "the store that was followed to version {version} has been replaced by another, or by an older copy; \
         list the catalog's batches to see what it has now"
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_never_ends_within_a_version() {
        let event = |version| (Version(version), ());
        let pages = [1, 2, 3, 4, 5, 6].map(|most| {
            let (events, is_last) = whole_versions([1, 2, 2, 2, 3].map(event).into_iter(), most);
            (events.len(), is_last)
        });
        assert_eq!(pages, [(1, false), (4, false), (4, false), (4, false), (5, true), (5, true)]);
    }
}
