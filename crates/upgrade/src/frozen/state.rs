//! The state that the log builds, and the conditions under which each entry takes effect.

use std::sync::Arc;

use super::{Result, Void};
use imbl::Vector;
use serde::{Deserialize, Serialize};
use skyweave_sky::{Cell, Tiling};
use skyweave_store::{ClusterId, Epoch, SegmentId};

use super::calls::ClosedCalls;
use super::groups::InLog;
use super::looks::LatestLooks;
use super::objects::{Foundings, check_not_companion};
use super::old_rules::Rules;
use super::proofs::Proofs;
use super::service_orders::LastOrders;
use super::starts::Starts;
use super::teams::Teams;
use super::{
    Arrival, Calendar, Catalog, Catalogs, Change, Charges, Commit, Contents, Decision, Entry,
    Holders, Leaps, Lookup, Members, Move, NodeId, Origin, Placement, Position, Replacement,
    Segment, Status, Target, Tonight, Turns, Version, require,
};

/// Everything in the log up to a position. Cloning is cheap, and any older snapshot is a filter.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct State {
    /// No entry up to this position is missing, and none after it is here.
    pub(crate) position: Position,
    /// The name that this cluster's disks are labelled with.
    pub(crate) cluster: Option<ClusterId>,
    /// No cell of it is larger than a segment's or a placed cell that it overlaps.
    pub(crate) tiling: Tiling,
    /// The catalogs.
    pub(crate) catalogs: Catalogs,
    /// The nodes.
    pub(crate) members: Arc<Members>,
    /// Which nodes each cell's rows go to.
    pub(crate) placement: Placement,
    /// What time it is.
    pub(crate) calendar: Calendar,
    /// Who the steward is.
    pub(crate) term: Term,
    /// The latest batches, for whoever watches them come.
    pub(crate) tonight: Tonight,
    /// The back-up that the catalogs began as, if any.
    pub(crate) restored_from: Option<Origin>,
    /// Copies that no new query reads, but that one which began by then may still be reading.
    pub(crate) retired: Vector<(Epoch, SegmentId, Holders)>,
    /// Which nodes have been doubted, and which replaced segments are still kept.
    pub(crate) proofs: Proofs,
    /// Where objects have lately been founded.
    pub(crate) foundings: Foundings,
    /// Who is waiting to found more.
    pub(crate) turns: Turns,
    /// The calls whose attempts can no longer take effect.
    pub(crate) closed_calls: ClosedCalls,
    /// What tells this cluster from a copy of its folders.
    pub(crate) starts: Starts,
    /// When each node was last drained or put in service.
    pub(crate) last_orders: LastOrders,
    /// A few rows of each of the latest batches that had no key. A checkpoint has them
    /// at its end.
    #[serde(skip_deserializing)]
    pub(crate) looks: LatestLooks,
}

/// One process's time as steward.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Term {
    /// How many terms have begun.
    pub(crate) number: u64,
    /// The process's name.
    pub(crate) steward: Option<String>,
    /// Its last beat.
    pub(crate) last_heard: Position,
}

impl State {
    /// The latest version.
    pub(crate) fn version(&self) -> Version {
        self.catalogs.version
    }

    /// Succeeds if `version` has been made and has not expired.
    pub(crate) fn check_version(&self, version: Version) -> Result<()> {
        self.catalogs.leaps.check_not_lost(version)?;
        require((self.calendar.horizon..=self.version()).contains(&version))
    }

    /// Refuses an attempt that names a later version than the latest, for it could outlast a drop.
    pub(crate) fn check_has_reached(&self, as_of: Version) -> Result<()> {
        if as_of > self.version() {
            return Err(Void);
        }
        Ok(())
    }

    /// Refuses an attempt at a batch whose catalog was dropped, or whose load given up, after `as_of`.
    fn check_attempt(&self, name: &str, key: &str, as_of: Version) -> Result<()> {
        self.catalogs.check_remembers(as_of)?;
        self.catalogs.check_not_dropped(name, as_of)?;
        self.catalogs.check_not_given_up(name, key, as_of)
    }

    /// Every copy that must stay. Any other that was written before the fence is garbage for ever.
    ///
    /// A node keeps what it has confirmed on any of its disks, for an earlier one may come back.
    pub(crate) fn kept(&self) -> impl Iterator<Item = (NodeId, SegmentId)> {
        self.kept_segments().flat_map(|(id, holders)| holders.iter().map(move |of| (of.node, id)))
    }

    /// The same, a segment at a time.
    pub(crate) fn kept_segments(&self) -> impl Iterator<Item = (SegmentId, &Holders)> {
        let live = self.catalogs.segments().map(|(_, segment)| (segment.id, &segment.holders));
        let retired = self.retired.iter().map(|(_, id, holders)| (*id, holders));
        live.chain(retired).chain(self.proofs.kept())
    }

    /// Whether `node` is draining and holds nothing, nor can have been given any batch in flight.
    pub(crate) fn may_release(&self, node: NodeId) -> bool {
        self.members.status(node) == Status::Draining
            && self.members.last_open(node) < self.calendar.fence
            && !self.placement.names(node)
            && self.kept().all(|(holder, _)| holder != node)
    }

    /// Applies the entry at `position`, and gives the first version that shows its effect. If it
    /// is void, this changes nothing but the position.
    pub(crate) fn apply(&mut self, position: Position, entry: Entry) -> Result<Version> {
        self.position = position;
        self.take(entry, None)
    }

    /// The copies that `entry` names were confirmed after position `since`, if it says when.
    fn take(&mut self, entry: Entry, since: Option<Position>) -> Result<Version> {
        let position = self.position;
        match entry {
            Entry::Since(since, entry) => return self.take(*entry, Some(since)),
            Entry::Looks(looks, mut entry) => {
                let commits = entry.commits_mut().into_iter();
                commits.zip(looks).for_each(|(commit, look)| commit.look = look);
                return self.take(*entry, since);
            }
            Entry::OfFormat11(entry) => {
                self.catalogs.rules = Rules::OfFormat11;
                let verdict = self.take(*entry, since);
                self.catalogs.rules = Rules::Current;
                return verdict;
            }
            Entry::Asked(call, author, entry) => {
                if let Entry::Change(change, as_of) = entry.bare() {
                    self.closed_calls.check_open(call, *as_of)?;
                    author.iter().try_for_each(|of| self.catalogs.check_may_ask(of, change))?;
                } else {
                    self.closed_calls.check_open(call, self.version())?;
                }
                return self.take(*entry, since);
            }
            Entry::Close(call, as_of) => {
                self.check_has_reached(as_of)?;
                self.closed_calls.close(call, as_of, self.version(), self.calendar.now)?
            }
            Entry::Doubt(doubts) => doubts.into_iter().for_each(|of| self.doubt(of)),
            Entry::Found(cluster) => self.cluster = self.cluster.or(Some(cluster)),
            Entry::Join(members) => Arc::make_mut(&mut self.members).join(members),
            Entry::Greeted(news) => Arc::make_mut(&mut self.members).join_unless_overtaken(news),
            Entry::Place(cells) => self.place(cells, Teams::of),
            Entry::PlaceOfFormat10(cells) => self.place(cells, |_| None),
            Entry::Commit(commit) => return self.commit(commit, None, since, false),
            Entry::Group(group) => self.commit_group(group, since.unwrap_or(position))?,
            Entry::Associate(association) => {
                return self.associate(*association, since.unwrap_or(position));
            }
            Entry::AskTurn(turn) => self.turns.ask(turn, self.calendar.now),
            Entry::EndTurn(id) => self.turns.end(id),
            Entry::Flush(epoch, flushed) => {
                self.flush(epoch, flushed, since.unwrap_or(position))?
            }
            Entry::File(epoch, filing) => self.file(epoch, filing, since.unwrap_or(position))?,
            Entry::LookedUp(lookup, entry) => {
                return self.knowing(lookup, |state| state.take(*entry, since));
            }
            Entry::Change(Change::Serve(node), _) => {
                self.order_node((&node, true), since, |members| members.serve(&node))?
            }
            Entry::Change(change, as_of) => return self.change(change, as_of),
            Entry::DropOfFormat9(catalog, as_of) => {
                let (version, freed) = self.catalogs.drop(&catalog, as_of)?;
                self.retire(freed);
                return Ok(version);
            }
            Entry::Drain(node, racks) => {
                let now = self.calendar.now;
                self.order_node((&node, false), since, |members| members.drain(&node, racks, now))?
            }
            Entry::Restore(contents, epoch, leaps, charges) => {
                return self.restore(contents, leaps, charges, epoch, since.unwrap_or(position));
            }
            Entry::Hold(since) => self.calendar.hold(since),
            Entry::Waits(waits) => {
                waits.into_iter().for_each(|(version, wait)| self.tonight.note_wait(version, wait));
            }
            Entry::Claim(name, seen) if seen == self.term => {
                let number = seen.number + 1;
                self.term = Term { number, steward: Some(name), last_heard: position };
            }
            Entry::Decide(term, decision) if term == self.term.number => {
                self.decide(decision, since)?
            }
            Entry::Claim(..) | Entry::Decide(..) => {
                return Err(Void);
            }
        }
        Ok(self.version())
    }

    fn place(&mut self, cells: Vec<(Cell, u64)>, teams_of: fn(&Members) -> Option<Teams>) {
        let Self { placement, calendar, tiling, members, .. } = self;
        let vacated = placement.place(cells, calendar.now, tiling, members, teams_of);
        if !vacated.is_empty() {
            Arc::make_mut(members).note_open(vacated.iter(), calendar.now);
        }
    }

    /// Does `work` with the records of `lookup` at hand.
    fn knowing<T>(&mut self, lookup: Lookup, work: impl FnOnce(&mut Self) -> T) -> T {
        let owner = lookup.owner;
        self.catalogs.recall(lookup);
        let outcome = work(self);
        self.catalogs.forget_recalled(owner);
        outcome
    }

    /// A batch that has no segments of its own says how it is `in_log`.
    pub(crate) fn commit(
        &mut self,
        mut commit: Commit,
        in_log: Option<InLog>,
        since: Option<Position>,
        has_objects: bool,
    ) -> Result<Version> {
        if let Some(lookup) = commit.fit.as_mut().and_then(|fit| fit.lookup.take()) {
            return self.knowing(lookup, |state| state.commit(commit, in_log, since, has_objects));
        }
        let Commit { catalog, key, part, segments, as_of, .. } = &commit;
        // Entries of older formats have no fit, and must still do just what they did.
        if commit.fit.is_some() {
            self.check_has_reached(*as_of)?;
        }
        self.check_attempt(catalog, key, *as_of)?;
        let is_saved = matches!(&commit.target, Target::Like(layout) if layout.is_saved());
        // A save looks up no key, so its verdict must not depend on those of a catalog with its name.
        if is_saved && self.catalogs.get(catalog).is_some_and(|other| !other.layout.is_saved()) {
            self.catalogs.check_name(catalog, true)?;
        }
        match self.catalogs.earlier(catalog, key, *part)? {
            // Fingerprints can be compared only if they were taken with the same columns.
            Some((_, fingerprint))
                if commit.fit.is_some()
                    && fingerprint.rows == commit.fingerprint.rows
                    && self.catalogs.earlier_layout(catalog, key, *part)
                        != self.catalogs.layout_of(&commit).ok() =>
            {
                return Err(Void);
            }
            Some((version, fingerprint)) if fingerprint == commit.fingerprint => {
                let has_replaced =
                    self.catalogs.check_has_replaced((catalog, key), &commit.replaces);
                return has_replaced.map(|()| version);
            }
            Some(_) => return Err(Void),
            None => self.calendar.admit(commit.epoch)?,
        }
        self.closed_calls.check_open(commit.call, *as_of)?;
        self.check_look(&commit)?;
        if !has_objects && !is_saved && (commit.fingerprint.rows > 0 || part.is_some()) {
            self.catalogs.check_association(catalog, false)?;
        }
        // An entry of format 9 must still do just what it did when it was written.
        if part.is_some() && since.is_some() {
            self.check_part_follows_restore(*as_of)?;
        }
        self.check_safe(segments, since.unwrap_or(self.position))?;
        let cells: Vec<Cell> = segments.iter().filter(|_| !is_saved).map(|of| of.cell).collect();
        let name = (part.is_none() && !is_saved).then(|| (catalog.clone(), key.clone()));
        let (rows, at) = (commit.fingerprint.rows, self.calendar.now);
        let look = commit.look.clone();
        let version = self.catalogs.commit(commit, in_log, since.is_some())?;
        if let Some((catalog, key)) = name {
            if let Some(look) = look
                && let Some(stored) = self.catalogs.get(&catalog)
            {
                self.looks.note(stored.id(), version, look);
            }
            self.tonight.arrive(Arrival { version, catalog, key, rows, at, wait: None });
        }
        cells.into_iter().for_each(|cell| self.tiling.refine_to(cell));
        Ok(version)
    }

    fn restore(
        &mut self,
        contents: Contents,
        leaps: Leaps,
        charges: Charges,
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
            self.catalogs = Catalogs::restored(contents, leaps);
            self.catalogs.set_charges(charges);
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
        Err(Void)
    }

    fn change(&mut self, change: Change, as_of: Version) -> Result<Version> {
        if let Change::Retract { catalog, .. } | Change::Drop(catalog) = &change {
            check_not_companion(catalog)?;
        }
        if let Change::Retract { .. } | Change::Drop(_) | Change::Rename(..) = &change {
            self.catalogs.check_remembers(as_of)?;
        }
        let (version, freed) = match change {
            Change::Retract { catalog, key } => self.catalogs.retract(&catalog, &key, as_of)?,
            Change::Drop(catalog) => {
                self.catalogs.check_drop_frees(&catalog, as_of)?;
                self.catalogs.drop(&catalog, as_of)?
            }
            Change::Expire(horizon) => {
                self.check_version(horizon.max(self.calendar.horizon))?;
                self.expire(horizon);
                return Ok(self.calendar.horizon);
            }
            Change::Drain(node) => {
                Arc::make_mut(&mut self.members).drain(&node, 0, self.calendar.now)?;
                return Ok(self.version());
            }
            Change::Serve(node) => {
                Arc::make_mut(&mut self.members).serve(&node)?;
                return Ok(self.version());
            }
            Change::Share { catalog, user, grant } => {
                return self.catalogs.share((&catalog, as_of), user, grant);
            }
            Change::Transfer(catalog, user) => {
                return self.catalogs.transfer(&catalog, user, as_of);
            }
            Change::Rename(name, new) => return self.catalogs.rename(&name, new, as_of),
            Change::Quota(user, bytes) => return self.catalogs.set_quota(user, bytes, as_of),
        };
        self.retire(freed);
        Ok(version)
    }

    fn decide(&mut self, decision: Decision, since: Option<Position>) -> Result<()> {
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
                replacements.into_iter().for_each(|replacement| self.replace(replacement, since));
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

    fn move_copies(
        &mut self,
        Move { owner, segment, added, removed }: Move,
        since: Option<Position>,
    ) {
        let (is_of_format_9, since) = (since.is_none(), since.unwrap_or(self.position));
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
        confirmed.retain(|holder| is_of_format_9 || added.contains(holder));
        if !going.is_empty() && self.are_safe(&confirmed, since) {
            moved.holders = staying;
            self.retired.push_back((self.calendar.now, moved.id, going));
        }
        self.catalogs.update_stored(owner, moved);
    }

    pub(crate) fn replace(
        &mut self,
        Replacement { owner, old, new }: Replacement,
        since: Option<Position>,
    ) {
        let is_safe = self.check_safe(&new, since.unwrap_or(self.position)).is_ok();
        let Some(index) = self.catalogs.segments_mut(owner) else { return };
        if is_safe && old.iter().all(|&key| index.get(key).is_some()) {
            let freed = old.into_iter().filter_map(|key| index.remove(key)).collect();
            new.iter().for_each(|segment| index.insert(segment.clone()));
            match since {
                Some(_) => self.proofs.replace(self.calendar.now, owner, freed, &new),
                // An entry of format 9 must still do just what it did when it was written.
                None => self.retire(freed),
            }
        }
    }

    fn expire(&mut self, horizon: Version) {
        if horizon > self.calendar.horizon {
            self.calendar.horizon = horizon;
            let freed = self.catalogs.expire(horizon);
            self.retire(freed);
        }
    }

    fn retire(&mut self, segments: Vec<Segment>) {
        let now = self.calendar.now;
        self.retired.extend(segments.into_iter().map(|segment| (now, segment.id, segment.holders)));
    }
}
