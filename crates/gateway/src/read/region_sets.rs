//! The sets of regions that a gateway holds in memory, and [matches](Lookup) with them.
//!
//! A set is read whole when it is first needed, and again after each change. All who want it
//! meanwhile wait for that one reading, which goes on even if they leave.

use std::sync::Arc;

use futures::future::{BoxFuture, FutureExt, Shared};
use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_ledger::{OwnerId, State, Version};
use skyweave_protocol::Reply;
use skyweave_query::{Lookup, MOST_SET_BYTES, Piece, Plan, Source, Task, add_regions};
use skyweave_runtime::lane::Lane;
use skyweave_runtime::workers::start;
use skyweave_sky::{RegionSet, RegionSetBuilder};
use tokio::sync::Semaphore;

use super::dispatch::Job;
use super::{Reader, Replies};

/// A batch may name 100 sets.
const MOST_KEPT: usize = 256;
const MOST_KEPT_BYTES: usize = 2 * MOST_SET_BYTES;

/// A set, the version of its last change, and the bits of a credible level.
type SetKey = (OwnerId, Version, u64);

/// A set that has been read, or is being read.
pub(crate) type HeldSet = Shared<BoxFuture<'static, Result<Arc<RegionSet>>>>;

pub(super) struct RegionSets {
    /// Each with its size, once that is known. The one that was used last comes last.
    kept: Mutex<Vec<(SetKey, HeldSet, usize)>>,
    /// One set is read at a time for queries, and one for receipts. That bounds the memory they take.
    turns: [Semaphore; 2],
}

impl Default for RegionSets {
    fn default() -> Self {
        Self { kept: Mutex::default(), turns: [Semaphore::new(1), Semaphore::new(1)] }
    }
}

impl RegionSets {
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

impl Reader {
    /// The set on the right of `task`, as `state` had it `at` some version.
    pub(crate) fn regions_for(
        self: &Arc<Self>,
        task: &Task,
        (state, at): (&State, Version),
    ) -> Result<HeldSet> {
        let query = &task.binding().query;
        let (Some(within), Some(Source::Catalog(name))) = (query.within, query.sources().nth(1))
        else {
            return Err(Error::internal("the match has no set"));
        };
        let catalog = state.catalogs.at(name, at)?;
        let key = (catalog.id(), catalog.last_changed_by(at), within.level.to_bits());
        let mut kept = self.region_sets.kept.lock();
        let known = kept.iter().position(|(of, ..)| *of == key).map(|place| kept.remove(place));
        let entry = match known {
            Some(known) => known,
            None => {
                let search = Arc::new(Task::reading_regions(name, catalog.layout_at(at))?);
                let sources = vec![state.catalogs.rows_at(catalog, at)];
                let plan = Plan { task: search, tiling: state.tiling.clone(), sources };
                let job = self.job(plan, state, self.desk.issue_for_receipt(None));
                let (reader, name, is_receipt) = (self.clone(), name.clone(), task.is_receipt());
                let read = async move {
                    let outcome = reader.read_regions(job, within.level, is_receipt).await;
                    let outcome = outcome.map_err(|it| it.within(format_args!("the set '{name}'")));
                    reader.region_sets.settle(key, &outcome);
                    outcome
                };
                (key, start(read).boxed().shared(), 0)
            }
        };
        let held = entry.1.clone();
        kept.push(entry);
        if kept.len() > MOST_KEPT {
            drop(kept.remove(0));
        }
        Ok(held)
    }

    async fn read_regions(
        self: &Arc<Self>,
        search: Job,
        level: f64,
        is_receipt: bool,
    ) -> Result<Arc<RegionSet>> {
        let _turn = self.region_sets.turns[usize::from(is_receipt)].acquire().await;
        let (lane, cells) = (self.view.workers.lane(is_receipt), search.plan.cells());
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
