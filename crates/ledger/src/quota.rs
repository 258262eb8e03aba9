//! How much each user's private space may hold.

use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};

use crate::principal::space_of;
use crate::{Author, Catalogs, EVERYONE, Layout, Owner, Version, check_user_name};

const USUAL_QUOTA_BYTES: u64 = 1 << 30;

/// Every gateway keeps the columns of every table. So a table counts for this many times what its
/// columns take, and for so much at least, and no user can fill the gateways with empty ones.
const BYTES_PER_BYTE_OF_COLUMNS: u64 = 1000;
const LEAST_TABLE_BYTES: u64 = 4 << 20;

/// What is dropped or retracted stays on the disks until its versions expire. That may come to this
/// many quotas.
const QUOTAS_FOR_OLD_VERSIONS: u64 = 10;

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
}

impl Space {
    /// Succeeds if there is room for so many more bytes.
    pub fn check_room(&self, bytes: u64) -> Result<()> {
        let Self { user, used_bytes, old_bytes, quota_bytes } = self;
        let [used, old, quota] =
            [used_bytes, old_bytes, quota_bytes].map(|of| of.div_ceil(1 << 20));
        Err(Error::Denied(if used_bytes + bytes.max(1) > *quota_bytes {
            format!(
                "this does not fit in the space of {user}, which holds {used} MiB of its quota of {quota} MiB; drop a table, or ask the operator for more with `skyweave quota`"
            )
        } else if *old_bytes > quota_bytes.saturating_mul(QUOTAS_FOR_OLD_VERSIONS) {
            format!(
                "older versions still keep {old} MiB that {user} has dropped or retracted, which is over {QUOTAS_FOR_OLD_VERSIONS} times their quota; wait for those to expire, or ask the operator for more with `skyweave quota`"
            )
        } else {
            return Ok(());
        }))
    }
}

pub(crate) fn least_bytes_of_table(layout: &Layout) -> u64 {
    (layout.schema.fields().size() as u64 * BYTES_PER_BYTE_OF_COLUMNS).max(LEAST_TABLE_BYTES)
}

impl Owner<'_> {
    /// What it counts for at the latest version, and what only older versions have besides.
    pub fn counted_bytes(&self) -> (u64, u64) {
        let (bytes, rows) = self.segments.iter().fold((0, 0), |(bytes, rows), segment| {
            (bytes + segment.bytes, rows + u64::from(segment.home_rows))
        });
        let shown = self.catalog.map_or(rows, |of| of.rows_shown(of.totals(), of.last_changed()));
        let live =
            (u128::from(bytes) * u128::from(shown.min(rows)) / u128::from(rows.max(1))) as u64;
        let least = least_bytes_of_table(self.layout);
        if self.name.is_some() { (live.max(least), bytes - live) } else { (0, bytes.max(least)) }
    }
}

impl Catalogs {
    /// The private space of `user`. This goes through all its segments.
    pub fn space(&self, user: &str) -> Space {
        let quota = self.quotas.get(user).or_else(|| self.quotas.get(EVERYONE));
        let catalogs = self.kept().map(|catalog| (&catalog.name, catalog.as_owner()));
        let loads = self.loads.iter().map(|((name, _), load)| (name, load.as_owner(name)));
        let theirs = catalogs.chain(loads).filter(|(name, _)| space_of(name) == Some(user));
        let (used_bytes, old_bytes) = (theirs.map(|(_, table)| table.counted_bytes()))
            .fold((0, 0), |(used, old), table| (used + table.0, old + table.1));
        let quota_bytes = quota.copied().unwrap_or(USUAL_QUOTA_BYTES);
        Space { user: user.into(), used_bytes, old_bytes, quota_bytes }
    }

    /// The space whose quota holds for what `author` writes to `name`, if any does.
    pub fn limiting_space(&self, author: Option<&Author>, name: &str) -> Option<Space> {
        author.filter(|author| !author.is_operator).and(space_of(name)).map(|user| self.space(user))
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
