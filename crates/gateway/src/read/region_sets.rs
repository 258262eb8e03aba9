//! The sets of regions that a gateway holds in memory, and [matches](Lookup) with them.
//!
//! A set is read whole when it is first needed, and again after each change. All who want it
//! meanwhile wait for that one reading, which goes on even if they leave. Until it begins, only its
//! callers wait for a turn, each in its own user's line, so nothing is read for a call that has ended.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use futures::future::{BoxFuture, FutureExt, Shared};
use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Catalog, OwnerId, State, Version};
use skyweave_protocol::{Reply, User};
use skyweave_query::{Lookup, MOST_SET_BYTES, Piece, Plan, Source, Task, add_regions};
use skyweave_runtime::lane::Lane;
use skyweave_runtime::turns::Asker;
use skyweave_runtime::workers::start;
use skyweave_sky::{RegionSet, RegionSetBuilder};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use super::dispatch::Job;
use super::{Reader, Replies};
use crate::sharing::Ticket;

/// A batch may name 100 sets.
const MOST_KEPT: usize = 256;
const MOST_KEPT_BYTES: usize = 2 * MOST_SET_BYTES;

/// A set that is stored in no more than this is read in a moment, and waits for no other user's.
const SMALL_SET_BYTES: u64 = 1 << 20;

/// A set, the version of its last change, and the bits of a credible level.
type SetKey = (OwnerId, Version, u64);

/// A set that has been read, or is being read.
type HeldSet = Shared<BoxFuture<'static, Result<Arc<RegionSet>>>>;

/// Each user reads one set at a time of each of these kinds.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Line {
    user: User,
    is_receipt: bool,
    is_large: bool,
}

/// The right to read a set, until this is dropped.
type Turn = Vec<OwnedSemaphorePermit>;

pub(super) struct RegionSets {
    /// Each with its size, once that is known. The one that was used last comes last.
    kept: Mutex<Vec<(SetKey, HeldSet, usize)>>,
    has_begun: Notify,
    lines: Mutex<BTreeMap<Line, Arc<Semaphore>>>,
    /// One large set is read at a time for queries, and one for receipts. That bounds the memory they
    /// take. Only the first of each line waits here, so users take these in rotation.
    large_turns: [Arc<Semaphore>; 2],
}

impl Default for RegionSets {
    fn default() -> Self {
        let (kept, has_begun, lines) = Default::default();
        Self { kept, has_begun, lines, large_turns: [1; 2].map(Semaphore::new).map(Arc::new) }
    }
}

impl RegionSets {
    fn known(&self, key: SetKey) -> Option<HeldSet> {
        let mut kept = self.kept.lock();
        let place = kept.iter().position(|(of, ..)| *of == key)?;
        kept[place..].rotate_left(1);
        kept.last().map(|(_, held, _)| held.clone())
    }

    /// The reading that somebody else begins first, or else one that this will `begin` in its turn.
    async fn join_or_begin(
        &self,
        key: SetKey,
        line: Line,
        begin: impl FnOnce(Turn) -> BoxFuture<'static, Result<Arc<RegionSet>>>,
    ) -> HeldSet {
        let mut turn = pin!(self.turn(line));
        let turn = loop {
            let has_begun = self.has_begun.notified();
            if let Some(known) = self.known(key) {
                return known;
            }
            tokio::select! {
                biased;
                () = has_begun => {}
                turn = &mut turn => break turn,
            }
        };
        let mut kept = self.kept.lock();
        if let Some((_, held, _)) = kept.iter().find(|(of, ..)| *of == key) {
            return held.clone();
        }
        let held = begin(turn).shared();
        kept.push((key, held.clone(), 0));
        if kept.len() > MOST_KEPT {
            drop(kept.remove(0));
        }
        self.has_begun.notify_waiters();
        held
    }

    async fn turn(&self, line: Line) -> Turn {
        let shared = line.is_large.then(|| self.large_turns[usize::from(line.is_receipt)].clone());
        let own = {
            let mut lines = self.lines.lock();
            lines.retain(|_, waiting| Arc::strong_count(waiting) > 1);
            lines.entry(line).or_insert_with(|| Arc::new(Semaphore::new(1))).clone()
        };
        let mut turn = Turn::new();
        for queue in [own].into_iter().chain(shared) {
            turn.extend(queue.acquire_owned().await);
        }
        turn
    }

    /// Notes how a reading has ended. A refusal is kept, for reading again would only repeat it.
    fn settle(&self, key: SetKey, outcome: &Result<Arc<RegionSet>>) {
        let mut kept = self.kept.lock();
        let Some(place) = kept.iter().position(|(of, ..)| *of == key) else { return };
        let (_, held, _) = kept.remove(place);
        match outcome {
            Ok(set) => kept.push((key, held, set.bytes())),
            Err(Error::InvalidInput(_)) => kept.push((key, held, 0)),
            Err(_) => {}
        }
        // Batches that are under way may need a set's last version but one. Older ones are seldom wanted.
        let is_alike = |of: &SetKey| (of.0, of.2) == (key.0, key.2);
        let mut surplus = kept.iter().filter(|(of, ..)| is_alike(of)).count().saturating_sub(3);
        kept.retain(|(of, ..)| {
            let goes = surplus > 0 && is_alike(of);
            surplus -= usize::from(goes);
            !goes
        });
        while kept.iter().map(|(.., bytes)| bytes).sum::<usize>() > MOST_KEPT_BYTES {
            drop(kept.remove(0));
        }
    }
}

/// The set on the right of `task`, as `state` had it `at` some version.
fn named_by<'a>(task: &Task, (state, at): (&'a State, Version)) -> Result<(&'a Catalog, SetKey)> {
    let query = &task.binding().query;
    let (Some(within), Some(Source::Catalog(name))) = (query.within, query.sources().nth(1)) else {
        return Err(Error::internal("the match has no set"));
    };
    let catalog = state.catalogs.at(name, at)?;
    Ok((catalog, (catalog.id(), catalog.last_changed_by(at), within.level.to_bits())))
}

impl Reader {
    /// The set of `task`, if that has been read already.
    pub(crate) fn regions_in_hand(
        &self,
        task: &Task,
        at: (&State, Version),
    ) -> Result<Option<Result<Arc<RegionSet>>>> {
        Ok(self.region_sets.known(named_by(task, at)?.1).and_then(FutureExt::now_or_never))
    }

    /// The set of `task`. If nobody is reading it, this does so in the turn of whoever has the `ticket`.
    pub(crate) fn regions_for(
        self: &Arc<Self>,
        task: &Task,
        (state, at): (&State, Version),
        ticket: &Ticket,
    ) -> Result<BoxFuture<'static, Result<Arc<RegionSet>>>> {
        let (catalog, key) = named_by(task, (state, at))?;
        if let Some(known) = self.region_sets.known(key) {
            return Ok(known.boxed());
        }
        let (reader, name) = (self.clone(), catalog.name.clone());
        let search = Arc::new(Task::reading_regions(&name, catalog.layout_at(at))?);
        let sources = vec![state.catalogs.rows_at(catalog, at)];
        let plan = Plan { task: search, tiling: state.tiling.clone(), sources };
        let job = self.job(plan, state, self.desk.issue_for_receipt(None));
        let (user, is_receipt) = (ticket.payer.clone(), task.is_receipt());
        let is_large = catalog.segments.iter().map(|of| of.bytes).sum::<u64>() > SMALL_SET_BYTES;
        let lane = self.view.workers.lane(is_receipt);
        let lane = lane.on_behalf_of(&Asker { user: user.clone(), ..job.asker() });
        let read = move |turn: Turn| async move {
            let outcome = reader.read_regions(job, f64::from_bits(key.2), lane).await;
            let outcome = outcome.map_err(|it| it.within(format_args!("the set '{name}'")));
            reader.region_sets.settle(key, &outcome);
            drop(turn);
            outcome
        };
        let reader = self.clone();
        Ok(async move {
            let line = Line { user, is_receipt, is_large };
            reader
                .region_sets
                .join_or_begin(key, line, |turn| start(read(turn)).boxed())
                .await
                .await
        }
        .boxed())
    }

    async fn read_regions(
        self: &Arc<Self>,
        search: Job,
        level: f64,
        lane: Lane,
    ) -> Result<Arc<RegionSet>> {
        let cells = search.plan.cells();
        let (mut set, mut replies) = (RegionSetBuilder::up_to(level), self.dispatch(search, cells));
        while let Some(Reply { batches, .. }) = replies.try_next().await? {
            let add = move || {
                batches.iter().try_for_each(|rows| add_regions(&mut set, rows))?;
                Ok(set)
            };
            set = lane.compute(add).await?;
        }
        lane.compute(move || Ok(Arc::new(set.finish()))).await
    }
}

/// The answer of `task`, given the replies to its search for the `left` rows.
pub(crate) fn look_up(task: Arc<Task>, set: Arc<RegionSet>, left: Replies, lane: Lane) -> Replies {
    let answer = move |Reply { batches, progress, .. }| {
        let each = batches.into_iter().map(|rows| Lookup::new(task.clone(), set.clone(), rows));
        let lane = lane.clone();
        let step = move |mut lookups: Vec<Lookup>| {
            let lane = lane.clone();
            async move {
                let Some(mut lookup) = lookups.pop() else { return Ok(None) };
                let (Piece { batches, rows, .. }, lookup) =
                    lane.compute(move || Ok((lookup.step()?, lookup))).await?;
                lookups.extend((!lookup.is_done()).then_some(lookup));
                Ok(Some((Reply { batches, rows, progress, ..Reply::default() }, lookups)))
            }
        };
        stream::try_unfold(Vec::from_iter(each.rev()), step)
    };
    left.map_ok(answer).try_flatten().boxed()
}

#[cfg(test)]
mod tests {
    use futures::poll;

    use super::*;

    /// Readings that go on until their turns are taken out of `begun`.
    #[derive(Default)]
    struct Readings {
        sets: RegionSets,
        begun: Mutex<Vec<(u64, Turn)>>,
    }

    impl Readings {
        fn ask(&self, user: &str, set: u64, is_large: bool) -> BoxFuture<'_, HeldSet> {
            let line = Line { user: user.into(), is_receipt: true, is_large };
            let begin = move |turn| {
                self.begun.lock().push((set, turn));
                std::future::pending().boxed()
            };
            self.sets.join_or_begin((OwnerId(set), Version(1), 0), line, begin).boxed()
        }

        /// Ends the readings that are under way, and says of which sets they were.
        fn end_all(&self) -> Vec<u64> {
            self.begun.lock().drain(..).map(|(set, _)| set).collect()
        }
    }

    async fn poll_each(calls: &mut Vec<BoxFuture<'_, HeldSet>>) {
        for mut call in std::mem::take(calls) {
            if poll!(&mut call).is_pending() {
                calls.push(call);
            }
        }
    }

    #[tokio::test]
    async fn a_small_set_waits_for_no_other_user_and_a_large_one_for_one_set_of_each() {
        let readings = Readings::default();
        let mut calls = Vec::from_iter((1..=4).map(|set| readings.ask("ada", set, true)));
        calls.extend([readings.ask("ben", 10, false), readings.ask("ben", 20, true)]);
        for expected in [&[1, 10][..], &[20], &[2]] {
            poll_each(&mut calls).await;
            assert_eq!(readings.end_all(), expected);
        }
    }

    #[tokio::test]
    async fn a_set_is_read_once_for_all_who_wait_and_never_for_a_call_that_has_ended() {
        let readings = Readings::default();
        let asked = [("ada", 1), ("ada", 2), ("ada", 3), ("ben", 3)];
        let mut calls = Vec::from(asked.map(|(user, set)| readings.ask(user, set, true)));
        poll_each(&mut calls).await;
        drop(calls.remove(0));
        for expected in [&[1][..], &[3], &[]] {
            assert_eq!(readings.end_all(), expected);
            poll_each(&mut calls).await;
        }
        assert!(calls.is_empty());
    }
}
