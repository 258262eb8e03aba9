//! How much each user's private space may hold.
//!
//! A batch is charged once, for its own rows, and its retraction frees just that. Margins never count,
//! for a small batch gets them only after it has been taken, and a split of a cell adds more.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};

use crate::principal::space_of;
use crate::sizes::Sizes;
use crate::table_weight::least_bytes_of_table;
use crate::{
    Author, Catalog, Catalogs, EVERYONE, Owner, OwnerId, Segment, Version, Versions,
    check_user_name,
};

const USUAL_QUOTA_BYTES: u64 = 1 << 30;

/// What is dropped or retracted stays on the disks until its versions expire. That may come to this
/// many quotas.
const QUOTAS_FOR_OLD_VERSIONS: u64 = 10;

/// Every gateway keeps the charge of each batch, so even the smallest must use up some of a quota.
/// Its record takes about this much on the disks.
const LEAST_BATCH_BYTES: u64 = 256;

/// How full a user's private space is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// Whose it is.
    pub user: String,
    /// What its tables and unfinished loads count for.
    pub used_bytes: u64,
    /// What only older versions still have.
    pub old_bytes: u64,
    /// The most that may be used.
    pub quota_bytes: u64,
    /// Whether a refusal is for another user, who may write to a table but must not learn of the rest.
    #[serde(skip)]
    pub is_for_a_guest: bool,
}

impl Space {
    /// Succeeds if there is room for so many more bytes.
    pub fn check_room(&self, bytes: u64) -> Result<()> {
        let Self { user, used_bytes, old_bytes, quota_bytes, is_for_a_guest } = self;
        let [used, old, quota] =
            [used_bytes, old_bytes, quota_bytes].map(|of| of.div_ceil(1 << 20));
        let to_its_owner = if used_bytes + bytes.max(1) > *quota_bytes {
            format!(
                "this does not fit in the space of {user}, which holds {used} MiB of its quota of {quota} MiB; drop a table, or ask the operator for more with `skyweave quota`"
            )
        } else if *old_bytes > quota_bytes.saturating_mul(QUOTAS_FOR_OLD_VERSIONS) {
            format!(
                "older versions still keep {old} MiB that {user} has dropped or retracted, which is over {QUOTAS_FOR_OLD_VERSIONS} times their quota; wait for those to expire, or ask the operator for more with `skyweave quota`"
            )
        } else {
            return Ok(());
        };
        Err(Error::Denied(match is_for_a_guest {
            true => format!("this does not fit in the quota of {user}; ask {user} to make room"),
            false => to_its_owner,
        }))
    }
}

/// What a batch is charged whose own rows have so many `bytes`.
pub(crate) fn charge(bytes: u64) -> u64 {
    bytes.max(LEAST_BATCH_BYTES)
}

/// What the home rows of `segments` take, if the copies in their margins are as wide.
pub(crate) fn bytes_without_margins<'a>(segments: impl IntoIterator<Item = &'a Segment>) -> u64 {
    let all = Stored::of(segments);
    all.without_margins(all.bytes)
}

/// What some segments come to.
#[derive(Default)]
struct Stored {
    bytes: u64,
    home_rows: u64,
    margin_rows: u64,
}

impl Stored {
    fn of<'a>(segments: impl IntoIterator<Item = &'a Segment>) -> Self {
        segments.into_iter().fold(Self::default(), Self::with)
    }

    fn with(self, segment: &Segment) -> Self {
        Self {
            bytes: self.bytes + segment.bytes,
            home_rows: self.home_rows + u64::from(segment.home_rows),
            margin_rows: self.margin_rows + u64::from(segment.margin_rows),
        }
    }

    fn without_margins(&self, bytes: u64) -> u64 {
        share(bytes, self.home_rows, self.home_rows + self.margin_rows)
    }
}

impl Catalog {
    /// The charges of its batches, which are kept from now on if they were not.
    pub(crate) fn sizes_mut(&mut self) -> &mut Sizes {
        let sizes = self.sizes.take().unwrap_or_else(|| self.sizes_by_segments());
        self.sizes.insert(sizes)
    }

    fn sizes_by_segments(&self) -> Sizes {
        let (all, mut sizes) = (Stored::of(self.segments.iter()), Sizes::default());
        for segment in self.segments.iter().filter(|of| !of.has_version_column()) {
            let batch = segment.versions.oldest;
            if !self.is_retracted(batch) {
                sizes.add(batch, all.without_margins(segment.bytes), segment.home_rows.into());
            }
        }
        let rows = self.rows_shown(self.totals(), self.last_changed());
        sizes.pool_the_rest(self.counted_bytes().0, rows);
        sizes
    }

    /// How much it can grow without counting for more than the least that any table does.
    pub(crate) fn prepaid_bytes(&self) -> u64 {
        let used = self.sizes.as_ref().map_or_else(|| self.counted_bytes().0, Sizes::bytes_shown);
        least_bytes_of_table(self.as_owner().layout).saturating_sub(used)
    }

    /// What its latest version counts for, and what its segments have besides. If no charges are kept,
    /// the first is an estimate too. Every gateway does this for each commit, while all others wait.
    fn counted_bytes(&self) -> (u64, u64) {
        let retracted = self.stretches_retracted_by(self.last_changed());
        let last_from = retracted.for_many_looks(self.segments.count());
        // The bytes and the rows of the segments that have no retracted rows, and of those that may have some.
        let (mut whole, mut mixed, mut all) = ((0, 0), (0, 0), Stored::default());
        for segment in self.segments.iter() {
            all = all.with(segment);
            let Versions { oldest, newest } = segment.versions;
            let sums = match last_from(newest) {
                _ if segment.sifted.gone_by.is_some() => continue,
                Some(gone) if gone.contains(oldest) && gone.contains(newest) => continue,
                Some(gone) if gone.newest >= oldest => &mut mixed,
                _ if segment.hiding_versions(self.hiding.last).is_some() => &mut mixed,
                _ => &mut whole,
            };
            let rows = u64::from(segment.committed_rows());
            let void = u64::from(segment.home_rows) - rows;
            let bytes = segment.bytes - share(segment.bytes, void, segment.home_rows.into());
            *sums = (sums.0 + bytes, sums.1 + rows);
        }
        let shown = self.rows_shown(self.totals(), self.last_changed());
        let estimate = whole.0 + share(mixed.0, shown.saturating_sub(whole.1), mixed.1);
        let [estimate, least, most, all] =
            [estimate, whole.0, whole.0 + mixed.0, all.bytes].map(|of| all.without_margins(of));
        let used = self.sizes.as_ref().map_or(estimate, Sizes::bytes_shown);
        (used, all - used.clamp(least, most))
    }
}

/// The part of some `bytes` that falls to so many `rows` of `all_rows`.
pub(crate) fn share(bytes: u64, rows: u64, all_rows: u64) -> u64 {
    (u128::from(bytes) * u128::from(rows.min(all_rows)) / u128::from(all_rows.max(1))) as u64
}

impl Owner<'_> {
    /// What it counts for at the latest version, and what only older versions have besides.
    pub fn counted_bytes(&self) -> (u64, u64) {
        let (all, least) =
            (|| bytes_without_margins(self.segments.iter()), least_bytes_of_table(self.layout));
        if self.catalog.is_some_and(Catalog::is_tombstones) {
            return (0, all());
        }
        if self.name.is_none() {
            return (0, all().max(least));
        }
        let (used, old) = self.catalog.map_or_else(|| (all(), 0), Catalog::counted_bytes);
        (used.max(least), old)
    }
}

impl Catalogs {
    /// The private space of `user`. This goes through all its segments.
    pub fn space(&self, user: &str) -> Space {
        let quota = self.quotas.get(user).or_else(|| self.quotas.get(EVERYONE));
        let catalogs = self.kept().map(|catalog| (&catalog.name, catalog.as_owner()));
        let loads = self.loads.iter().map(|((name, _), load)| (name, load.as_owner(name)));
        let theirs = catalogs.chain(loads).filter(|(name, _)| space_of(name) == Some(user));
        let covered = self.covered_loads(user);
        let count = |table: Owner| match table.catalog {
            None if covered.contains(&table.id) => {
                (bytes_without_margins(table.segments.iter()), 0)
            }
            _ => table.counted_bytes(),
        };
        let (used_bytes, old_bytes) = (theirs.map(|(_, table)| count(table)))
            .fold((0, 0), |(used, old), table| (used + table.0, old + table.1));
        let quota_bytes = quota.copied().unwrap_or(USUAL_QUOTA_BYTES);
        Space { user: user.into(), used_bytes, old_bytes, quota_bytes, is_for_a_guest: false }
    }

    /// The oldest unfinished load of each catalog of `user`. The least that the catalog counts for
    /// covers that one too. Any other load counts as a table.
    fn covered_loads(&self, user: &str) -> BTreeSet<OwnerId> {
        let theirs = self.iter().filter(|catalog| space_of(&catalog.name) == Some(user));
        let oldest = |name| self.loads_of(name).map(|(_, load)| load.as_owner(name).id).min();
        theirs.filter_map(|catalog| oldest(&catalog.name)).collect()
    }

    /// The space whose quota holds for what `author` writes to `name`, if any does.
    pub fn limiting_space(&self, author: Option<&Author>, name: &str) -> Option<Space> {
        let (author, user) = author.filter(|author| !author.is_operator).zip(space_of(name))?;
        Some(Space { is_for_a_guest: *author.user != *user, ..self.space(user) })
    }

    /// Succeeds if `author` has room for so many more bytes in `name`.
    pub fn check_room(&self, author: Option<&Author>, name: &str, bytes: u64) -> Result<()> {
        self.limiting_space(author, name).map_or(Ok(()), |space| space.check_room(bytes))
    }

    /// Sets the quota of `user`, or of [`EVERYONE`] who has none of their own.
    pub(crate) fn set_quota(
        &mut self,
        user: String,
        bytes: u64,
        as_of: Version,
    ) -> Result<Version> {
        if user != EVERYONE {
            check_user_name(&user)?;
        }
        if self.quotas_changed <= as_of {
            self.quotas.insert(user, bytes);
            self.quotas_changed = self.next_version();
        } else if self.quotas.get(&user) != Some(&bytes) {
            return Err(Error::outdated("a quota has changed meanwhile; ask again"));
        }
        Ok(self.quotas_changed)
    }
}
