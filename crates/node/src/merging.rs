//! Following the steward's recipes. Old segments are read a few columns at a time, and each new
//! column is compressed as soon as it is made, so only compressed rows wait for the disk.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::ArrayRef;
use parking_lot::Mutex;
use skyweave_batch::{OldSegments, Recipe, Recut};
use skyweave_error::{Error, Result};
use skyweave_protocol::{Errand, Made};
use skyweave_store::{NewSegment, SegmentId, Store, array_bytes};
use tokio::time::Instant;

use super::StorageNode;

/// A recipe that fails on sound rows will most likely fail again, so it is not tried for this long.
const RETRY_A_RECIPE_AFTER: Duration = Duration::from_secs(600);

/// After this long, an errand ends with what it has made, and the steward sends the rest again. Beside
/// many visits it would otherwise outlast the steward's patience, and all of it would be lost.
const LONGEST_ERRAND: Duration = Duration::from_secs(2);

/// The old segments of the recipes that have failed, and when. The census tells the steward, which
/// leaves them out, and `health`.
#[derive(Clone, Default)]
pub(super) struct Unmergeable(Arc<Mutex<BTreeMap<SegmentId, Instant>>>);

impl Unmergeable {
    pub(super) fn segments(&self) -> Vec<SegmentId> {
        let mut failed = self.0.lock();
        failed.retain(|_, at| at.elapsed() < RETRY_A_RECIPE_AFTER);
        failed.keys().copied().collect()
    }
}

/// Some recipes, and everywhere that their old segments are.
pub(super) struct Merging {
    recipes: Vec<Recipe>,
    store: Arc<Store>,
    /// What came of asking other nodes for the segments that the store lacks or has damaged.
    fetched: BTreeMap<SegmentId, Result<Vec<ArrayRef>>>,
    /// Whether a read has failed during the current recipe, which is then not to blame.
    has_failed_to_read: Cell<bool>,
    unmergeable: Unmergeable,
    now: Instant,
}

/// What each of the first recipes has made, unless it failed, and all the segments to write.
type Followed = (Vec<Option<Vec<Made>>>, Vec<(SegmentId, NewSegment)>);

impl StorageNode {
    /// Fetches whichever old segments are not sound on this disk.
    pub(super) async fn prepare_merges(&self, mut errand: Errand<Recipe>) -> Result<Merging> {
        Recipe::share_merges(&mut errand.items);
        let old = || errand.items.iter().flat_map(Recipe::sources);
        let names = Vec::from_iter(old().map(|segment| segment.id));
        let check = move |store: &Store| Ok(Vec::from_iter(names.iter().map(|&id| store.has(id))));
        let lacking = old().zip(self.on_disk(0, check).await?).filter(|(_, is_here)| !is_here);
        let lacking = Vec::from_iter(lacking.map(|(segment, _)| segment));
        let fetched = self.fetcher.fetch_whole(&lacking, &errand.addresses).await;
        Ok(Merging {
            fetched: lacking.iter().map(|segment| segment.id).zip(fetched).collect(),
            recipes: errand.items,
            store: self.store.clone(),
            has_failed_to_read: Cell::default(),
            unmergeable: self.unmergeable.clone(),
            now: Instant::now(),
        })
    }
}

impl Merging {
    pub(super) fn follow_all(self) -> Followed {
        let (mut outcomes, mut segments) = (Vec::new(), Vec::new());
        for recipe in &self.recipes {
            let recuts = self.follow(recipe);
            let recuts = recuts.inspect_err(|error| tracing::warn!(%error, "cannot rewrite")).ok();
            outcomes.push(recuts.as_ref().map(|all| all.iter().map(describe).collect()));
            let recuts = recuts.into_iter().flatten();
            segments.extend(recuts.map(|new| (new.id, NewSegment::Encoded(new.encoded))));
            if self.now.elapsed() >= LONGEST_ERRAND {
                break;
            }
        }
        (outcomes, segments)
    }

    /// Follows `recipe`, and notes if that fails. Even a panic must not cost the others of its errand.
    fn follow(&self, recipe: &Recipe) -> Result<Vec<Recut>> {
        let followed = catch_unwind(AssertUnwindSafe(|| recipe.follow(self)));
        let followed = followed.unwrap_or_else(|_| Err(Error::internal("a merge panicked")));
        if !self.has_failed_to_read.take() && followed.is_err() {
            self.unmergeable.0.lock().extend(recipe.old.iter().map(|old| (old.id, self.now)));
        }
        followed
    }
}

impl OldSegments for Merging {
    fn bytes(&self, segment: SegmentId) -> Result<u64> {
        let bytes = match self.fetched.get(&segment) {
            Some(Ok(columns)) => Ok(columns.iter().map(|it| array_bytes(it) as u64).sum()),
            Some(Err(error)) => Err(error.clone()),
            None => self.store.bytes_of(segment, None),
        };
        bytes.inspect_err(|_| self.has_failed_to_read.set(true))
    }

    fn read(&self, segment: SegmentId, columns: &[usize]) -> Result<Vec<ArrayRef>> {
        let read = match self.fetched.get(&segment) {
            Some(Ok(all)) => Ok(columns.iter().filter_map(|&it| all.get(it).cloned()).collect()),
            Some(Err(error)) => Err(error.clone()),
            None => self.store.copy(segment, Some(columns)),
        };
        read.inspect_err(|_| self.has_failed_to_read.set(true))
    }
}

fn describe(new: &Recut) -> Made {
    let Recut { cell, id, versions, home_rows, margin_rows, bytes, checksum, sifted, .. } = *new;
    Made { id, cell, versions, home_rows, margin_rows, bytes, checksum, sifted }
}
