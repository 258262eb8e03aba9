//! A query reflects every ingest that was acknowledged before it began, or fails.
//!
//! The other checkers hold an answer to the version that it names. This one holds that version.

use skyweave_ledger::Version;

use super::{Promise, rollback};
use crate::asked::Asked;
use crate::world::World;

/// What was so when a read began.
#[derive(Clone, Copy)]
pub(crate) struct Outset {
    acknowledged: Version,
    began_ms: u64,
}

pub(crate) fn on_acknowledgement(world: &World, version: Version) {
    let acknowledged = &mut world.history.lock().acknowledged;
    *acknowledged = version.max(*acknowledged);
}

impl Outset {
    pub(crate) fn now(world: &World) -> Self {
        Self { acknowledged: world.history.lock().acknowledged, began_ms: world.trace.now_ms() }
    }

    /// The read has been answered as of `version`, which no later read may then fall behind.
    pub(crate) fn on_version(self, world: &World, version: Version) {
        rollback::on_read(world, self.began_ms);
        if version < self.acknowledged {
            let how = format!("a read got version {version} after {} was known", self.acknowledged);
            world.trace.violate(Promise::Freshness, how);
        }
        on_acknowledgement(world, version);
    }

    /// The read has been told that a catalog, or the version that it asked for, is not there.
    pub(crate) fn on_not_found(self, world: &World, asked: &Asked) {
        let (history, catalogs, at) = (world.history.lock(), asked.catalogs(), asked.query.at);
        let (oldest, latest) = (history.state.calendar.horizon, history.state.version());
        let is_true_of = |version| {
            version < oldest || catalogs.iter().any(|&name| !history.at(version).contains_key(name))
        };
        let versions = at.map_or(self.acknowledged.0..=latest.0, |at| at.0..=at.0);
        if !versions.map(Version).any(is_true_of) {
            let how = format!("{catalogs:?} at {at:?} was said not to exist");
            world.trace.violate(Promise::Freshness, how);
        }
    }

    /// The read has been called invalid, which it is only if it looks for a saved result on the sky.
    pub(crate) fn on_no_positions(self, world: &World, asked: &Asked) {
        let (history, catalogs, at) = (world.history.lock(), asked.catalogs(), asked.query.at);
        let is_true_of = |version| catalogs.iter().any(|of| history.saved(of, version).is_some());
        let versions = at.map_or(self.acknowledged.0..=history.state.version().0, |at| at.0..=at.0);
        world.trace.count("matches of saved results refused", 1);
        if !(asked.needs_positions() && versions.map(Version).any(is_true_of)) {
            let how = format!("{:?} was said to be invalid", asked.query);
            world.trace.violate(Promise::Freshness, how);
        }
    }
}
