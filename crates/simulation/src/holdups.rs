//! Holding an entry back on its way to the ledger, while the nodes that it names lose their copies.
//!
//! They do so one at a time, and the cluster is found healthy after each. So no promise is lifted,
//! though in the end the entry may name no copy that exists.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use skyweave_error::Result;
use skyweave_ledger::{
    Checkpoint, Decision, Entry, EtcdLog, Holders, Log, Position, Segment, Stretch, WriteError,
};
use tokio::time::sleep;

use crate::Bug;
use crate::world::World;

/// A kind of entry that counts on copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Commit,
    Merge,
}

#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) enum Holdup {
    #[default]
    None,
    /// For the next entry of this kind.
    Set(Kind),
    /// An entry is waiting, and one of its new segments has these holders.
    Holding(Holders),
}

/// A gateway's log, whose appends can be held up.
pub(crate) struct Waylaid {
    pub(crate) world: Arc<World>,
    pub(crate) log: EtcdLog,
}

fn first_new(entry: &Entry) -> Option<(Kind, &Segment)> {
    match entry.bare() {
        Entry::Commit(commit) => Some((Kind::Commit, commit.segments.first()?)),
        Entry::Group(group) => Some((Kind::Commit, group.commits.first()?.1.segments.first()?)),
        Entry::Decide(_, Decision::Replace(_, all)) => {
            Some((Kind::Merge, all.first()?.new.first()?))
        }
        _ => None,
    }
}

#[async_trait]
impl Log for Waylaid {
    async fn append(&self, mut bytes: Vec<u8>) -> Result<Position, WriteError> {
        let entry = Entry::decode(Position(0), &bytes)?;
        if let Some((kind, segment)) = first_new(&entry) {
            if self.world.bug.and_then(Bug::forgets_when) == Some(kind) {
                let mut forgetful = entry.bare().clone();
                if let Entry::Group(group) = &mut forgetful {
                    group.commits.iter_mut().for_each(|(since, _)| *since = Position(u64::MAX));
                }
                bytes = forgetful.encode()?;
            }
            let holdup = &self.world.holdup;
            if *holdup.lock() == Holdup::Set(kind) {
                *holdup.lock() = Holdup::Holding(segment.holders.clone());
                while matches!(*holdup.lock(), Holdup::Holding(_)) {
                    sleep(Duration::from_millis(50)).await;
                }
            }
        }
        self.log.append(bytes).await
    }

    async fn pin(&self) -> Result<Position> {
        self.log.pin().await
    }

    async fn read(&self, after: Position, through: Position) -> Result<Stretch> {
        self.log.read(after, through).await
    }

    async fn fold(&self, checkpoint: Checkpoint) -> Result<()> {
        self.log.fold(checkpoint).await
    }

    async fn absent_members(&self) -> Vec<String> {
        self.log.absent_members().await
    }

    fn can_be_replaced(&self) -> bool {
        self.log.can_be_replaced()
    }
}
