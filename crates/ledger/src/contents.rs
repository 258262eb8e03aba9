//! What a back-up keeps of the ledger: the catalogs at one version, and nothing about nodes.

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_store::ClusterId;

use crate::{Catalog, Endings, Segment, State, Timeline, TokenId, Version};

/// Which version of which store or cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The store or cluster.
    pub cluster: ClusterId,
    /// The version.
    pub version: Version,
}

/// All that answers depend on, at one version and at the older ones that it still keeps.
///
/// Back-ups hold this by the names of its fields, so to change any is to change their format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contents {
    /// Where it was taken.
    pub origin: Origin,
    /// The oldest version that can be asked for.
    pub horizon: Version,
    /// The catalogs, with those that were dropped but have not expired.
    pub catalogs: Vec<Catalog>,
    /// When a catalog of each name was last dropped.
    pub last_dropped: Endings<String>,
    /// The quotas of private spaces in bytes, by user.
    pub quotas: OrdMap<String, u64>,
    /// The tokens that have been revoked.
    #[serde(default)]
    pub revoked_tokens: OrdSet<TokenId>,
    /// When the versions were made.
    #[serde(default)]
    pub timeline: Timeline,
}

impl Contents {
    /// Every segment, with its catalog. The key files are among them.
    pub fn segments(&self) -> impl Iterator<Item = (&Catalog, &Segment)> {
        let catalogs = self.catalogs.iter();
        catalogs.flat_map(|catalog| catalog.stored().map(move |of| (catalog, of)))
    }

    /// How many rows the segments have, margins included.
    pub fn rows(&self) -> u64 {
        self.segments().map(|(_, segment)| u64::from(segment.rows())).sum()
    }

    /// The same, with each segment as `change` makes it, given its place in [`Contents::segments`].
    #[must_use]
    pub fn map_segments(mut self, mut change: impl FnMut(usize, &Segment) -> Segment) -> Self {
        let mut places = 0..;
        let mut change = |segment: &Segment| change(places.next().unwrap_or_default(), segment);
        for catalog in &mut self.catalogs {
            catalog.segments = catalog.segments.iter().map(&mut change).collect();
            catalog.filed.map_segments(&mut change);
        }
        self
    }
}

impl State {
    /// The contents of the latest version. Bulk loads that are not whole yet are left out.
    pub fn contents(&self) -> Result<Contents> {
        let cluster = self.cluster.ok_or_else(|| Error::internal("the cluster has no name"))?;
        Ok(self.catalogs.contents(cluster, self.calendar.horizon))
    }

    /// This store's or cluster's `version`, unless it has no name yet.
    pub fn origin_at(&self, version: Version) -> Option<Origin> {
        self.cluster.map(|cluster| Origin { cluster, version })
    }

    /// Succeeds if `origin` is one of this cluster's own versions, or was restored here.
    pub fn check_shares(&self, Origin { cluster, version }: Origin) -> Result<()> {
        let has_it = |backup: Origin| backup.cluster == cluster && backup.version >= version;
        if self.cluster == Some(cluster) || self.restored_from.is_some_and(has_it) {
            return Ok(());
        }
        Err(Error::NotFound(format!(
            "this result is of version {version} of another store or cluster, which this one has replaced; make the query again"
        )))
    }

    /// Whether the back-up from `origin` is yet to be restored here. It fails if it never can be.
    pub fn awaits_restore(&self, origin: Origin) -> Result<bool> {
        match self.version() {
            _ if self.restored_from == Some(origin) => Ok(false),
            Version(0) => Ok(true),
            version => Err(Error::conflict(format!(
                "nothing was restored, for there is data here, at version {version}; restore into a new store or cluster"
            ))),
        }
    }

    /// Succeeds if nothing of `restored`, which these catalogs began as, has been taken away since.
    pub fn check_still_has(&self, restored: &Contents) -> Result<()> {
        let version = restored.origin.version;
        let has_lost_rows = |catalog: &Catalog| {
            catalog.dropped.is_some_and(|dropped| dropped > version)
                || catalog.named_since() > version
                || catalog.retention.first_after(version).is_some()
                || catalog.has_withdrawn_after(version)
                || catalog.retracted.range(..=version).any(|(_, retracted)| retracted > version)
        };
        let original = || self.catalogs.kept().filter(|catalog| catalog.created <= version);
        if self.calendar.horizon > restored.horizon || original().any(has_lost_rows) {
            return Err(Error::conflict(
                "this back-up was restored here earlier, but some of it has since been dropped, renamed, retracted, withdrawn or expired; restore it into a new store or cluster",
            ));
        }
        // A copy of a store's folder has the store's name, and may reach the same version by other steps.
        let mut is_here = original().count() == restored.catalogs.len();
        for theirs in &restored.catalogs {
            let ours = self.catalogs.with_id(theirs.id());
            is_here &= ours.map_or(Ok(false), |ours| ours.began_as(theirs, version))?;
        }
        if !is_here {
            return Err(Error::conflict(
                "nothing was restored, for this began as the back-up of another copy of that store; restore it into a new store or cluster",
            ));
        }
        Ok(())
    }

    /// Refuses a new part of a load if it was first sent before the back-up that was restored here.
    ///
    /// A back-up has no unfinished loads, and no record of those that were retracted. So this part
    /// may be of a load that was retracted while its sender went on trying.
    pub(crate) fn check_part_follows_restore(&self, as_of: Version) -> Result<()> {
        match self.restored_from.filter(|origin| origin.version > as_of) {
            None => Ok(()),
            Some(_) => Err(Error::overtaken(
                "a back-up was restored since this part was first sent; send all the parts of its load again",
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::datatypes::Schema;
    use skyweave_sky::{Cell, Radius};
    use skyweave_store::SegmentId;

    use super::*;
    use crate::{Beat, Decision, Entry, Layout, Members, NodeId, Position, Versions};

    const CLUSTER: ClusterId = ClusterId(uuid::Uuid::nil());

    fn new_cluster() -> State {
        let mut state = State::default();
        *Arc::make_mut(&mut state.members) = Members::in_racks(&[1; 5]);
        state
    }

    /// A restore of one segment, which has this many `copies`.
    fn restore(state: &State, version: u64, copies: u32) -> Entry {
        let schema = Arc::new(Schema::empty());
        let layout = Layout {
            schema,
            id: 0,
            ra: 1,
            dec: 2,
            margin: Radius::USUAL_MARGIN,
            motion: Default::default(),
        };
        let mut catalog = Catalog::new("stars", Version(1), Arc::new(layout));
        catalog.segments.insert(Segment {
            id: SegmentId::LOWEST,
            cell: Cell::new(2, 7).unwrap(),
            versions: Versions::only(Version(1)),
            shape: Default::default(),
            home_rows: 1,
            margin_rows: 0,
            bytes: 40,
            log: None,
            holders: (0..copies).map(|node| state.members.holder(NodeId(node))).collect(),
            sifted: Default::default(),
            merged_through: Default::default(),
        });
        let origin = Origin { cluster: CLUSTER, version: Version(version) };
        let (catalogs, (last_dropped, quotas, revoked_tokens)) =
            (vec![catalog], Default::default());
        let contents = Contents {
            origin,
            horizon: Version(1),
            catalogs,
            last_dropped,
            quotas,
            revoked_tokens,
            timeline: Timeline::default(),
        };
        let (leaps, epoch, since) = Default::default();
        Entry::Restore { contents, leaps, epoch, since }
    }

    #[test]
    fn a_restore_is_void_if_its_copies_are_unsafe_or_fenced() {
        let mut state = new_cluster();
        assert!(state.apply(Position(1), restore(&state, 5, 2)).is_err());
        let beat = Beat { seconds: 10, lease_seconds: 3, retention_seconds: 100 };
        state.apply(Position(2), Entry::decide(0, Decision::Beat(beat))).unwrap();
        assert!(state.apply(Position(3), restore(&state, 5, 3)).is_err());
        assert_eq!((state.version(), state.kept().count()), (Version(0), 0));
    }

    #[test]
    fn only_the_first_restore_takes_effect() {
        let mut state = new_cluster();
        assert_eq!(state.apply(Position(1), restore(&state, 5, 3)), Ok(Version(5)));
        assert_eq!(state.apply(Position(2), restore(&state, 5, 4)), Ok(Version(5)));
        assert!(matches!(state.apply(Position(3), restore(&state, 6, 4)), Err(Error::Conflict(_))));
        assert_eq!((state.version(), state.kept().count()), (Version(5), 3));
    }
}
