//! Reading a stretch of the log from just the shelves that can hold it.
//!
//! Pages may come from different members, and a fold may pass between any two. So each comes with
//! the manifest of the same moment, which says whether anything wanted could be missing from it.

use futures::future::try_join_all;
use skyweave_error::{Error, Result};

use super::EtcdLog;
use super::keys::SLACK;
use super::protocol::{Page, Pair, Range, successor};
use super::values::{Body, Manifest};
use crate::{Checkpoint, Position, Stretch};

const PAGE_ENTRIES: u64 = 1024;
/// Large entries are fetched together, so that a follower keeps up with many appenders.
const ENTRIES_AT_ONCE: usize = 30;
/// Only two folds in the course of one try can spoil it.
const MOST_TRIES: usize = 16;

/// Where the last read ended, which is where a follower's next read begins.
#[derive(Clone, Copy, Default)]
pub(super) struct Bookmark {
    last_entry: Position,
    through: Position,
}

/// Why a try at reading stopped.
pub(super) enum Interruption {
    /// Some of what it wanted has been folded away.
    Trimmed,
    Failed(Error),
}

impl From<Error> for Interruption {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl EtcdLog {
    pub(super) async fn read_between(&self, after: Position, through: Position) -> Result<Stretch> {
        if through <= after {
            return Ok(Stretch::default());
        }
        for tries in 0..MOST_TRIES {
            let read = if tries == 0 && after.0 > 0 {
                let entries = self.entries(after, through).await;
                entries.map(|entries| Stretch { checkpoint: None, entries })
            } else {
                self.start_afresh(after, through).await
            };
            match read {
                Ok(stretch) => return Ok(stretch),
                Err(Interruption::Failed(error)) => return Err(error),
                Err(Interruption::Trimmed) => {}
            }
        }
        Err(Error::Unavailable("folds of the ledger kept overtaking a read; try again".into()))
    }

    /// Reads from the newest checkpoint, if that is ahead of the follower.
    async fn start_afresh(
        &self,
        after: Position,
        through: Position,
    ) -> Result<Stretch, Interruption> {
        let Manifest { position, state, revision, .. } = self.newest_manifest().await?;
        let entries = self.entries(after.max(position), through).await?;
        let mut checkpoint = None;
        if position > after {
            checkpoint =
                Some(Checkpoint { position, state: self.download(&state, revision).await? });
        }
        Ok(Stretch { checkpoint, entries })
    }

    async fn entries(
        &self,
        after: Position,
        through: Position,
    ) -> Result<Vec<(Position, Vec<u8>)>, Interruption> {
        if through <= after {
            return Ok(Vec::new());
        }
        let earlier = self.last_entry_through(after).await?;
        let mut pairs = self.scan(earlier.0.saturating_sub(SLACK), after, through).await?;
        pairs.sort_unstable_by_key(|pair| pair.revision);
        let mut entries = Vec::with_capacity(pairs.len());
        for pairs in pairs.chunks(ENTRIES_AT_ONCE) {
            entries.extend(try_join_all(pairs.iter().map(|pair| self.entry_in(pair))).await?);
        }
        let last_entry = entries.last().map_or(earlier, |entry| entry.0);
        self.hear_of(last_entry.0);
        *self.bookmark.lock() = Bookmark { last_entry, through };
        Ok(entries)
    }

    async fn entry_in(&self, pair: &Pair) -> Result<(Position, Vec<u8>), Interruption> {
        let entry = match Body::decode(pair)? {
            Body::Inline(entry) => entry.to_vec(),
            Body::Blob(blob) => self.download(&blob, pair.revision).await?,
        };
        Ok((Position(pair.revision), entry))
    }

    /// The position of one of the last entries up to `position`, or 0 if none is left. Any entry up
    /// to there would give a correct read, and a late one gives a cheap read.
    pub(super) async fn last_entry_through(&self, position: Position) -> Result<Position> {
        let bookmark = *self.bookmark.lock();
        if (bookmark.last_entry..=bookmark.through).contains(&position) {
            return Ok(bookmark.last_entry);
        }
        let (mut end, mut shelves) = (position.0, SLACK);
        while end > 0 {
            let start = end.saturating_sub(shelves);
            let range = Range::between(self.keys.shelf(start), self.keys.shelf(end));
            let range = range.written_by(position.0).without_values();
            let found = self.members.read(&[range], position.0).await?.into_first_page();
            if let Some(last) = found.pairs.iter().map(|pair| pair.revision).max() {
                return Ok(Position(last));
            }
            (end, shelves) = (start, shelves.saturating_mul(2));
        }
        Ok(Position(0))
    }

    /// The entries between two positions that are on `first_shelf` or above, in no useful order.
    ///
    /// etcd walks the whole of a range whatever the limit, so a page asks for few shelves, and for
    /// more only while they turn out to be sparse.
    async fn scan(
        &self,
        first_shelf: u64,
        after: Position,
        through: Position,
    ) -> Result<Vec<Pair>, Interruption> {
        let mut wanted = Vec::new();
        let mut start = self.keys.shelf(first_shelf);
        let (mut end, mut shelves) = (first_shelf + PAGE_ENTRIES, PAGE_ENTRIES);
        loop {
            let range = Range {
                least_revision: after.0 + 1,
                most_revision: through.0,
                limit: Some(PAGE_ENTRIES),
                ..Range::between(start, self.keys.shelf(end.min(through.0)))
            };
            let Page { pairs, more } = self.page_after(after, range, through.0).await?;
            let rest = pairs.last().filter(|_| more).map(|pair| successor(&pair.key));
            let sparse = (pairs.len() as u64) < PAGE_ENTRIES / 4;
            wanted.extend(pairs);
            if let Some(rest) = rest {
                start = rest;
                shelves = (shelves / 2).max(PAGE_ENTRIES);
            } else if end < through.0 {
                start = self.keys.shelf(end);
                shelves = shelves.saturating_mul(if sparse { 4 } else { 1 });
                end = end.saturating_add(shelves);
            } else {
                return Ok(wanted);
            }
        }
    }

    /// A page from members that have `reached` a revision and still have all that came `after`.
    pub(super) async fn page_after(
        &self,
        after: Position,
        range: Range,
        reached: u64,
    ) -> Result<Page, Interruption> {
        let answer =
            self.members.read(&[range, Range::key(&self.keys.manifest())], reached).await?;
        if Manifest::decode(answer.first(1))?.trimmed > after {
            return Err(Interruption::Trimmed);
        }
        Ok(answer.into_first_page())
    }
}
