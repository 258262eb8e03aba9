//! A node's parts in a flush: making the new segments, checking another node's, and storing them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::ArrayRef;
use futures::future::join_all;
use parking_lot::Mutex;
use skyweave_batch::{Digest, Flushed, Recipe};
use skyweave_error::{Error, Result};
use skyweave_ledger::{NodeId, Segment};
use skyweave_protocol::{Flush, Images, Node, Patience, Priority, Transfer};
use skyweave_store::{Image, Need, NewSegment, SegmentId, StagingId};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

use super::StorageNode;
use super::yielding::in_portions;

/// Some flushes fetch their rows while another computes.
const FLUSHES_AT_ONCE: usize = 3;

/// If nobody has asked for its images for this long, a flush's gateway may be gone. Another may
/// then flush the same log segments, and later still the images are dropped.
const STALE_AFTER: Duration = Duration::from_secs(10);
const DROPPED_AFTER: Duration = Duration::from_secs(120);

pub(super) struct Flushes {
    /// Turns at making and at checking, for each priority, so that none waits for one that gives way.
    turns: [[Semaphore; 2]; 2],
    holds: Arc<Mutex<BTreeMap<StagingId, Hold>>>,
}

/// A flush that this node is making, or has made.
struct Hold {
    logs: BTreeSet<SegmentId>,
    images: BTreeMap<SegmentId, Image>,
    /// None until the images have been made.
    last_used: Option<Instant>,
}

/// Ends a hold whose images were never made.
struct Making<'a>(&'a Flushes, StagingId);

impl Drop for Making<'_> {
    fn drop(&mut self) {
        self.0.holds.lock().retain(|name, hold| *name != self.1 || hold.last_used.is_some());
    }
}

impl Default for Flushes {
    fn default() -> Self {
        let turns = [(); 2].map(|()| [FLUSHES_AT_ONCE; 2].map(Semaphore::new));
        Self { turns, holds: Arc::default() }
    }
}

impl Flushes {
    /// Gateways choose the same node for the same log segments. So a second gateway that takes a
    /// slow flush for a dead one is refused here, before it has made any work.
    fn begin(&self, name: StagingId, logs: &[Segment]) -> Result<Making<'_>> {
        let (logs, mut holds) =
            (BTreeSet::from_iter(logs.iter().map(|log| log.id)), self.holds.lock());
        let is_alive = |hold: &&Hold| hold.last_used.is_none_or(|at| at.elapsed() < STALE_AFTER);
        if holds.contains_key(&name)
            || holds.values().filter(is_alive).any(|hold| !hold.logs.is_disjoint(&logs))
        {
            return Err(Error::Conflict("these log segments are being flushed already".into()));
        }
        holds.insert(name, Hold { logs, images: BTreeMap::new(), last_used: None });
        Ok(Making(self, name))
    }

    fn keep(&self, name: StagingId, images: BTreeMap<SegmentId, Image>) {
        if let Some(hold) = self.holds.lock().get_mut(&name) {
            (hold.images, hold.last_used) = (images, Some(Instant::now()));
        }
        let holds = Arc::downgrade(&self.holds);
        tokio::spawn(async move {
            let end = || Some(holds.upgrade()?.lock().get(&name)?.last_used? + DROPPED_AFTER);
            while let Some(end) = end().filter(|&end| end > Instant::now()) {
                sleep_until(end).await;
            }
            holds.upgrade().map(|holds| holds.lock().remove(&name))
        });
    }

    pub(super) fn read(&self, Images { hold, segments }: &Images) -> Result<Vec<Image>> {
        let mut holds = self.holds.lock();
        let images = holds.get_mut(hold).and_then(|hold| {
            *hold.last_used.as_mut()? = Instant::now();
            segments.iter().map(|segment| hold.images.get(segment).cloned()).collect()
        });
        images.ok_or_else(|| Error::unavailable("the node no longer has what it flushed"))
    }

    pub(super) fn release(&self, hold: StagingId) {
        self.holds.lock().remove(&hold);
    }
}

impl StorageNode {
    pub(super) async fn make_and_hold(
        &self,
        hold: StagingId,
        flush: Flush,
    ) -> Result<Vec<Flushed>> {
        let _making = self.flushes.begin(hold, &flush.recipe.old)?;
        let made = self.with_logs(&self.flushes.turns[0], flush, Recipe::flush).await?;
        let flushed = Vec::from_iter(made.iter().map(|(flushed, _)| *flushed));
        self.flushes.keep(hold, made.into_iter().map(|(new, image)| (new.id, image)).collect());
        Ok(flushed)
    }

    pub(super) async fn digests_of(&self, flush: Flush) -> Result<Vec<(SegmentId, Digest)>> {
        self.with_logs(&self.flushes.turns[1], flush, Recipe::digests).await
    }

    /// See [`Node::store_images`].
    pub(super) async fn take_images(&self, transfer: Transfer, sent: Vec<Image>) -> Result<bool> {
        let Transfer { disk, epoch, maker, images } = transfer;
        self.check_disk(disk)?;
        let fetch = async || {
            let peer = self.fetcher.peers.get(&maker)?;
            if peer.is_suspect(Patience::LONG) {
                peer.probe();
                return Ok(Vec::new());
            }
            peer.watch(peer.far.read_images(images.clone())).await
        };
        let found = match self.flushes.read(&images) {
            _ if !sent.is_empty() => sent,
            Ok(own) => own,
            Err(_) => fetch().await.unwrap_or_default(),
        };
        let open = move || {
            let each = images.segments.iter().enumerate();
            let open =
                |(at, &id)| Some((id, NewSegment::Encoded(found.get::<usize>(at)?.open(id).ok()?)));
            Ok(each.map(open).collect::<Option<Vec<_>>>())
        };
        let Some(segments) = self.workers.blocking(open).await? else { return Ok(false) };
        // A visit's sync then waits behind one portion at most.
        for (_, portion) in in_portions(segments, |(_, rows)| rows.bytes()) {
            self.write_segments(("flush", Need::Flushing), epoch, portion).await?;
        }
        Ok(true)
    }

    /// Does `work` with all the rows of the log segments of a flush, in one of the `turns`.
    async fn with_logs<T: Send + 'static>(
        &self,
        turns: &[Semaphore; 2],
        flush: Flush,
        work: fn(&Recipe, Vec<Vec<ArrayRef>>) -> Result<T>,
    ) -> Result<T> {
        let priority = Priority::current();
        let _turn = turns[priority as usize].acquire().await.map_err(Error::internal)?;
        let logs = self.read_logs(&flush).await;
        let logs = logs.inspect_err(|error| tracing::warn!(%error, "cannot flush"))?;
        let work = move || work(&flush.recipe, logs);
        match priority {
            Priority::High => self.workers.in_background(work).await,
            Priority::Low => self.workers.as_chore(work).await,
        }
    }

    /// Each log segment comes from this disk, or else from the first of its holders that has it.
    /// One call gets all that are wanted of a node, and is waited for as long as that node is well.
    async fn read_logs(&self, Flush { recipe, addresses }: &Flush) -> Result<Vec<Vec<ArrayRef>>> {
        let logs = &recipe.old;
        let whole = |numbers: &[usize]| numbers.iter().map(|&at| (logs[at].id, None)).collect();
        let mut read = self.read_all(whole(&Vec::from_iter(0..logs.len()))).await?;
        let peer = |node| self.fetcher.peer(node, addresses)?.ok();
        // The next to ask is at the end.
        let mut untried = Vec::from_iter(logs.iter().map(|log| {
            let mut nodes = Vec::from_iter(log.holders.iter().rev().map(|holder| holder.node));
            nodes.sort_by_key(|&node| peer(node).is_some_and(|it| !it.is_suspect(Patience::LONG)));
            nodes
        }));
        loop {
            let (mut asks, mut is_last) = (BTreeMap::<NodeId, Vec<usize>>::new(), false);
            for number in (0..logs.len()).filter(|&number| read[number].is_none()) {
                let unread = || Error::unavailable("a log segment cannot be read");
                asks.entry(untried[number].pop().ok_or_else(unread)?).or_default().push(number);
                is_last |= untried[number].is_empty();
            }
            if asks.is_empty() {
                return Ok(read.into_iter().flatten().collect());
            }
            let ask = |(node, numbers): (NodeId, Vec<usize>)| async move {
                metrics::counter!("skyweave_log_fetches_total").increment(1);
                let peer = peer(node)?;
                let fetched = tokio::select! {
                    biased;
                    fetched = peer.watch(peer.far.read_all(whole(&numbers))) => fetched.ok()?,
                    () = peer.overdue(Patience::LONG), if !is_last => return None,
                };
                Some(numbers.into_iter().zip(fetched))
            };
            for (number, columns) in
                join_all(asks.into_iter().map(ask)).await.into_iter().flatten().flatten()
            {
                let rows = columns.iter().flatten().next().map_or(0, |column| column.len());
                metrics::counter!("skyweave_rows_fetched_to_flush_total").increment(rows as u64);
                read[number] = columns;
            }
        }
    }
}
