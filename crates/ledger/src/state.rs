//! The state that the log builds, and the conditions under which each entry takes effect.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result, Stale};
use skyweave_sky::{Cell, Tiling};
use skyweave_store::{ClusterId, Epoch, SegmentId};

use crate::calls::{ClosedCalls, LatestCalls};
use crate::looks::LatestLooks;
use crate::objects::Foundings;
use crate::proofs::Proofs;
use crate::service_orders::LastOrders;
use crate::sketches::LatestSketches;
use crate::starts::Starts;
use crate::{
    Calendar, Catalog, Catalogs, Contents, Decision, Entry, Holders, Leaps, Level, Lookup, Members,
    Move, NodeId, Origin, Outcome, Part, Placement, Position, Queueing, Replacement, Segment,
    Stamp, Status, Swap, Tonight, Turns, Version,
};
use crate::{OwnerId, Reservation};

/// Everything in the log up to a position. Cloning is cheap, and any older snapshot is a filter.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State {
    /// By which rules its entries are judged.
    #[serde(default)]
    pub level: Level,
    /// No entry up to this position is missing, and none after it is here.
    pub position: Position,
    /// The name that this cluster's disks are labelled with.
    pub cluster: Option<ClusterId>,
    /// No cell of it is larger than a segment's or a placed cell that it overlaps.
    pub tiling: Tiling,
    /// The catalogs.
    pub catalogs: Catalogs,
    /// The nodes.
    pub members: Arc<Members>,
    /// Which nodes each cell's rows go to.
    pub placement: Placement,
    /// What time it is.
    pub calendar: Calendar,
    /// Who the steward is.
    pub term: Term,
    /// The latest batches, for whoever watches them come.
    pub tonight: Tonight,
    /// The back-up that the catalogs began as, if any.
    pub(crate) restored_from: Option<Origin>,
    /// Copies that no new query reads, but that one which began by then may still be reading.
    pub(crate) retired: Vector<(Epoch, SegmentId, Holders)>,
    /// Which nodes have been doubted, and which replaced segments are still kept.
    pub(crate) proofs: Proofs,
    /// Checkpoints leave these out, for no entry's effect depends on them.
    #[serde(skip)]
    pub(crate) calls: LatestCalls,
    /// Where objects have lately been founded.
    pub(crate) foundings: Foundings,
    /// Who is waiting to change objects or rows.
    pub turns: Turns,
    /// The calls whose attempts can no longer take effect.
    pub(crate) closed_calls: ClosedCalls,
    /// What tells this cluster from a copy of its folders.
    pub(crate) starts: Starts,
    /// When each node was last drained or put in service.
    pub(crate) last_orders: LastOrders,
    /// A few rows of each of the latest batches that had no key.
    pub(crate) looks: LatestLooks,
    /// The ids that each catalog keeps free for a withdrawal of release 0.6. They count only at level 1.
    #[serde(default)]
    pub(crate) reservations: OrdMap<OwnerId, Reservation>,
    /// A sample of all the rows of each of the latest batches that had no key.
    #[serde(default)]
    pub(crate) sketches: LatestSketches,
}

/// One process's time as steward.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    /// How many terms have begun.
    pub number: u64,
    /// The process's name.
    pub steward: Option<String>,
    /// Its last beat.
    pub last_heard: Position,
}

impl State {
    /// The latest version.
    pub fn version(&self) -> Version {
        self.catalogs.version
    }

    /// Succeeds if `version` has been made and has not expired.
    pub fn check_version(&self, version: Version) -> Result<()> {
        self.catalogs.leaps.check_not_lost(version)?;
        let (oldest, latest) = (self.calendar.horizon, self.version());
        Err(Error::NotFound(if version > latest {
            format!("there is no version {version} yet; the latest is {latest}")
        } else if version < oldest {
            format!("version {version} has expired; the oldest that is kept is {oldest}")
        } else {
            return Ok(());
        }))
    }

    /// Refuses an attempt that names a later version than the latest, for it could outlast a drop.
    pub fn check_has_reached(&self, as_of: Version) -> Result<()> {
        if as_of > self.version() {
            return Err(Error::overtaken(format!(
                "this was sent as of version {as_of}, which the cluster has not reached, as after a restore; send it again"
            )));
        }
        Ok(())
    }

    /// Refuses an attempt at a batch whose catalog was dropped, or whose load given up, after `as_of`.
    ///
    /// The refusal is a verdict on all attempts at the batch if none can have committed before the
    /// drop. A sender in doubt could not otherwise go on.
    pub fn check_attempt(
        &self,
        name: &str,
        key: &str,
        part: Option<Part>,
        as_of: Version,
    ) -> Result<()> {
        self.catalogs.check_remembers(as_of)?;
        self.catalogs.check_not_dropped(name, as_of).map_err(|refusal| {
            let is_remembered = part.is_none() && self.calendar.horizon <= as_of;
            let is_verdict = is_remembered && !self.catalogs.has_taken(name, key, as_of);
            if is_verdict { Error::outdated(refusal) } else { Error::overtaken(refusal) }
        })?;
        self.catalogs.check_not_given_up(name, key, as_of)
    }

    /// About how many rows of all catalogs are at home in `cell`.
    pub fn estimate_rows(&self, cell: Cell) -> u64 {
        self.catalogs.iter().map(|catalog| catalog.estimate_rows(cell)).sum()
    }

    /// Every copy that must stay. Any other that was written before the fence is garbage for ever.
    ///
    /// A node keeps what it has confirmed on any of its disks, for an earlier one may come back.
    pub fn kept(&self) -> impl Iterator<Item = (NodeId, SegmentId)> {
        self.kept_segments().flat_map(|(id, holders)| holders.iter().map(move |of| (of.node, id)))
    }

    /// The same, a segment at a time.
    pub fn kept_segments(&self) -> impl Iterator<Item = (SegmentId, &Holders)> {
        let live = self.catalogs.segments().map(|(_, segment)| (segment.id, &segment.holders));
        live.chain(self.kept_for_a_while())
    }

    /// Those of them that no catalog or load has there any more.
    pub fn kept_for_a_while(&self) -> impl Iterator<Item = (SegmentId, &Holders)> {
        self.retired.iter().map(|(_, id, holders)| (*id, holders)).chain(self.proofs.kept())
    }

    /// Whether `node` is draining and holds nothing, nor can have been given any batch in flight.
    pub fn may_release(&self, node: NodeId) -> bool {
        self.members.status(node) == Status::Draining
            && self.members.last_open(node) < self.calendar.fence
            && !self.placement.names(node)
            && self.kept().all(|(holder, _)| holder != node)
    }

    /// Whether any copy is being kept that no new query will read.
    pub fn has_retired(&self) -> bool {
        !self.retired.is_empty() || self.proofs.kept().next().is_some()
    }

    /// Applies the entry at `position`, and gives the first version that shows its effect. If it
    /// is void, this says why, and changes nothing but the position.
    pub fn apply(&mut self, position: Position, entry: Entry) -> Result<Version> {
        self.judge(position, entry).map(|outcome| outcome.version)
    }

    /// Takes in the `stamp` of the entry that is about to be applied.
    pub fn hear_time(&mut self, stamp: Stamp) {
        if self.level >= Level::SECOND {
            self.catalogs.timeline.note_setback(stamp);
        }
        self.catalogs.timeline.hear(stamp, self.catalogs.version);
    }

    /// As [`Self::apply`], with the verdict on each batch that it brings.
    pub fn judge(&mut self, position: Position, entry: Entry) -> Result<Outcome> {
        self.reach(position);
        let has_objects = matches!(&entry, Entry::Publish(publish) if publish.objects.is_some());
        let before = has_objects.then(|| self.clone());
        let verdict = self.judge_without_undoing(position, entry);
        if let Some(before) = before.filter(|it| verdict.is_err() && it.version() != self.version())
        {
            *self = before;
        }
        verdict
    }

    fn reach(&mut self, position: Position) {
        self.position = position;
        self.calls.begin_by(self.version());
    }

    /// The same, but an entry with objects may be void after its first batches have been stored.
    /// The version has then risen, and the state must be thrown away.
    pub(crate) fn judge_without_undoing(
        &mut self,
        position: Position,
        entry: Entry,
    ) -> Result<Outcome> {
        self.reach(position);
        match entry {
            Entry::Close(call, as_of) => {
                self.check_has_reached(as_of)?;
                self.closed_calls.close(call, as_of, self.version(), self.calendar.now)?
            }
            Entry::Raise(level) => self.level = self.level.max(level),
            Entry::Lapse(aged) => self.catalogs.retract_aged(&aged, self.level)?,
            Entry::Tick => {}
            Entry::Leap { time, chance } => self.catalogs.leap(time, chance),
            Entry::Nodes(news) => self.hear(news),
            Entry::Place(cells) => self.place(cells),
            Entry::Publish(entry) => return self.publish(&entry),
            Entry::Turn(Queueing::Ask(turn)) => self.turns.ask(turn, self.calendar.now),
            Entry::Turn(Queueing::End(id)) => self.turns.end(id),
            Entry::Replace { swap: Swap::Flush(flushed), epoch, since } => {
                self.flush(epoch, flushed, since)?
            }
            Entry::Replace { swap: Swap::File(filing), epoch, since } => {
                self.file(epoch, filing, since)?
            }
            Entry::Change(request) => return self.change(request).map(Outcome::at),
            Entry::Restore { contents, leaps, epoch, since } => {
                return self.restore(contents, leaps, epoch, since).map(Outcome::at);
            }
            Entry::Reserve(reservation) => self.reserve(reservation)?,
            Entry::Hold(since) => self.calendar.hold(since),
            Entry::Waits(waits) => {
                waits.into_iter().for_each(|(version, wait)| self.tonight.note_wait(version, wait));
            }
            Entry::Claim(name, seen) if seen == self.term => {
                let number = seen.number + 1;
                self.term = Term { number, steward: Some(name), last_heard: position };
            }
            Entry::Decide { term, decision, since } if term == self.term.number => {
                self.decide(decision, since)?
            }
            Entry::Claim(..) | Entry::Decide { .. } => {
                return Err(Error::conflict("another process is the steward"));
            }
        }
        Ok(Outcome::at(self.version()))
    }

    fn place(&mut self, cells: Vec<(Cell, u64)>) {
        let Self { placement, calendar, tiling, members, .. } = self;
        let vacated = placement.place(cells, calendar.now, tiling, members);
        if !vacated.is_empty() {
            Arc::make_mut(members).note_open(vacated.iter(), calendar.now);
        }
    }

    /// Does `work` with the records of `lookup` at hand.
    pub(crate) fn knowing<T>(&mut self, lookup: Lookup, work: impl FnOnce(&mut Self) -> T) -> T {
        let owner = lookup.owner;
        self.catalogs.recall(lookup);
        let outcome = work(self);
        self.catalogs.forget_recalled(owner);
        outcome
    }

    fn restore(
        &mut self,
        contents: Contents,
        leaps: Leaps,
        epoch: Epoch,
        since: Position,
    ) -> Result<Version> {
        let origin = contents.origin;
        if self.awaits_restore(origin)? {
            self.calendar.admit(epoch)?;
            self.check_safe(contents.segments().map(|(_, segment)| segment), since)?;
            let cut = contents.catalogs.iter().flat_map(Catalog::cut_segments);
            cut.for_each(|segment| self.tiling.refine_to(segment.cell));
            self.calendar.horizon = contents.horizon;
            self.restored_from = Some(origin);
            self.catalogs = self.catalogs.restored(contents, leaps, self.level);
        }
        Ok(origin.version)
    }

    pub(crate) fn check_safe<'a>(
        &self,
        staged: impl IntoIterator<Item = &'a Segment>,
        since: Position,
    ) -> Result<()> {
        if staged.into_iter().all(|segment| self.are_safe(&segment.holders, since)) {
            return Ok(());
        }
        Err(Error::stale(
            Stale::Copies,
            "nothing was applied, for a disk was lost while the rows were staged; send them again",
        ))
    }

    fn decide(&mut self, decision: Decision, since: Position) -> Result<()> {
        match decision {
            Decision::Beat(beat) => {
                self.term.last_heard = self.position;
                let horizon = self.calendar.beat(beat, self.catalogs.version);
                let fence = self.calendar.fence;
                let unneeded = self.retired.iter().take_while(|(since, ..)| *since < fence).count();
                self.retired = self.retired.skip(unneeded);
                self.tonight.age(self.calendar.now);
                self.turns.age(fence);
                self.expire(horizon);
            }
            Decision::Move(epoch, moves) => {
                self.calendar.admit(epoch)?;
                moves.into_iter().for_each(|moved| self.move_copies(moved, since));
            }
            Decision::Replace(epoch, replacements) => {
                self.calendar.admit(epoch)?;
                let owners = BTreeSet::from_iter(replacements.iter().map(|of| of.owner));
                replacements.into_iter().for_each(|replacement| self.replace(replacement, since));
                owners.into_iter().for_each(|owner| self.catalogs.forget_merges(owner));
            }
            Decision::Assign(cells, bytes_on_node) => {
                let vacated = cells.iter().filter_map(|(cell, _)| self.placement.nodes(*cell));
                Arc::make_mut(&mut self.members).note_open(vacated.flatten(), self.calendar.now);
                self.placement.assign(cells, bytes_on_node, &mut self.tiling);
            }
            Decision::Seen(before, missing) => {
                self.proofs.see(before.min(self.calendar.fence), &missing)
            }
            Decision::Release(node) => {
                if self.may_release(node) {
                    Arc::make_mut(&mut self.members).release(node);
                }
            }
        }
        Ok(())
    }

    fn move_copies(&mut self, Move { owner, segment, added, removed }: Move, since: Position) {
        let Some(mut moved) = self.catalogs.stored_by(owner, segment).cloned() else { return };
        for holder in self.undoubted(&added, since) {
            if !moved.holders.contains(&holder) {
                moved.holders.push(holder);
            }
        }
        let (going, staying): (Holders, Holders) =
            moved.holders.iter().copied().partition(|holder| removed.contains(holder));
        // A silent node stays on the list, but nobody knows whether it still has its copy.
        let mut confirmed = staying.clone();
        confirmed.retain(|holder| added.contains(holder));
        if !going.is_empty() && self.are_safe(&confirmed, since) {
            moved.holders = staying;
            self.retired.push_back((self.calendar.now, moved.id, going));
        }
        self.catalogs.update_stored(owner, moved);
    }

    pub(crate) fn replace(
        &mut self,
        Replacement { owner, old, new }: Replacement,
        since: Position,
    ) {
        let is_safe = self.check_safe(&new, since).is_ok();
        let Some(index) = self.catalogs.segments_mut(owner) else { return };
        if is_safe && old.iter().all(|&key| index.get(key).is_some()) {
            let freed = Vec::from_iter(old.into_iter().filter_map(|key| index.remove(key)));
            new.iter().for_each(|segment| index.insert(segment.clone()));
            self.retire_tombstones(owner, &freed);
            self.proofs.replace(self.calendar.now, owner, freed, &new);
        }
    }

    pub(crate) fn expire(&mut self, horizon: Version) {
        if horizon > self.calendar.horizon {
            self.calendar.horizon = horizon;
            let freed = self.catalogs.expire(horizon, self.level);
            self.retire(freed);
        }
    }

    pub(crate) fn retire(&mut self, segments: Vec<Segment>) {
        let now = self.calendar.now;
        self.retired.extend(segments.into_iter().map(|segment| (now, segment.id, segment.holders)));
    }
}
