//! Reading a stretch of the log from just the shelves that can hold it.

use etcd_client::{GetOptions, KeyValue, SortOrder, SortTarget};
use skyweave_error::Result;

use super::keys::SLACK;
use super::{EtcdLog, version_of};
use crate::Version;

const PAGE_ENTRIES: u64 = 1024;

/// Where the last read ended, which is where a follower's next read begins.
#[derive(Clone, Copy, Default)]
pub(super) struct Bookmark {
    last_entry: Version,
    through: Version,
}

impl EtcdLog {
    pub(super) async fn read_between(
        &self,
        after: Version,
        through: Version,
    ) -> Result<Vec<(Version, Vec<u8>)>> {
        if through <= after {
            return Ok(Vec::new());
        }
        let earlier = self.last_entry_through(after).await?;
        let mut pairs = self.scan(earlier.0.saturating_sub(SLACK), after, through).await?;
        pairs.sort_unstable_by_key(version_of);
        let last_entry = pairs.last().map_or(earlier, version_of);
        let mut entries = Vec::with_capacity(pairs.len());
        for pair in pairs {
            let version = version_of(&pair);
            entries.push((version, self.unpack(version, pair.value()).await?));
        }
        self.hear_of(last_entry);
        *self.bookmark.lock() = Bookmark { last_entry, through };
        Ok(entries)
    }

    /// The version of one of the last entries up to `version`, or 0 if there is none. Any entry up
    /// to there would give a correct read, and a late one gives a cheap read.
    async fn last_entry_through(&self, version: Version) -> Result<Version> {
        let bookmark = *self.bookmark.lock();
        if (bookmark.last_entry..=bookmark.through).contains(&version) {
            return Ok(bookmark.last_entry);
        }
        let (mut end, mut shelves) = (version.0, SLACK);
        while end > 0 {
            let start = end.saturating_sub(shelves);
            let newest = GetOptions::new()
                .with_range(self.keys.shelf(end))
                .with_max_mod_revision(version.0 as i64)
                .with_sort(SortTarget::Mod, SortOrder::Descend)
                .with_limit(1)
                .with_keys_only();
            let found =
                self.members.get(self.keys.shelf(start).as_bytes(), newest, version).await?;
            if let Some(pair) = found.kvs().first() {
                return Ok(version_of(pair));
            }
            (end, shelves) = (start, shelves.saturating_mul(2));
        }
        Ok(Version(0))
    }

    /// The entries between two versions that are on `first_shelf` or above, in no useful order.
    ///
    /// etcd walks the whole of a range whatever the limit, so a page asks for few shelves, and for
    /// more only while they turn out to be sparse.
    async fn scan(
        &self,
        first_shelf: u64,
        after: Version,
        through: Version,
    ) -> Result<Vec<KeyValue>> {
        let mut wanted = Vec::new();
        let mut from = self.keys.shelf(first_shelf).into_bytes();
        let (mut end, mut shelves) = (first_shelf + PAGE_ENTRIES, PAGE_ENTRIES);
        // A filter makes etcd load the whole range too, and only the first page has much to drop.
        let mut filter = GetOptions::new().with_min_mod_revision(after.0 as i64 + 1);
        loop {
            let options = std::mem::take(&mut filter)
                .with_range(self.keys.shelf(end.min(through.0)))
                .with_limit(PAGE_ENTRIES as i64);
            let mut page = self.members.get(&from, options, through).await?;
            let pairs = page.take_kvs();
            let last_key = pairs.last().filter(|_| page.more()).map(|pair| pair.key().to_vec());
            let sparse = (pairs.len() as u64) < PAGE_ENTRIES / 4;
            let between = |pair: &KeyValue| after < version_of(pair) && version_of(pair) <= through;
            wanted.extend(pairs.into_iter().filter(between));
            if let Some(last_key) = last_key {
                from = [&last_key[..], &[0]].concat();
                shelves = (shelves / 2).max(PAGE_ENTRIES);
            } else if end < through.0 {
                from = self.keys.shelf(end).into_bytes();
                shelves = shelves.saturating_mul(if sparse { 4 } else { 1 });
                end = end.saturating_add(shelves);
            } else {
                return Ok(wanted);
            }
        }
    }
}
