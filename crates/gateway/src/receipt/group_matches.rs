//! Finding the pairs of a group's batches in one [search](super::search), and dealing them out.
//!
//! The rows that were stored before the group left are searched while it is being staged, as its
//! [head start](super::head_start). Only those that have come since are left for after the commit. All
//! this is a short cut: a batch whose pairs it does not bring is matched by itself, as any other would be.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{AsArray, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_record_batch};
use arrow::datatypes::UInt64Type;
use futures::stream::{FuturesUnordered, StreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Commit, Match, Numbering, State, Version, companion_name};
use skyweave_query::{Lookup, PIECE_BYTES, Task};
use skyweave_store::batch_bytes;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::Receipts;
use super::head_start::{Earlier, HeadStart};
use super::left::Left;
use super::search::{Found, Planned, Search};
use crate::sharing::{Room, Ticket};

/// The group finds the pairs of this many different matches, those that most batches ask for.
const MOST_MATCHES: usize = 128;

/// A batch's pairs wait in memory until its sender reads them. Those of its tables that would make
/// them more than this are found again by themselves, as fast as the sender reads.
const MOST_BYTES_OF_A_BATCH: usize = PIECE_BYTES;

/// Tables that are expected to be larger than this together would be cut short by the nodes.
const MOST_BYTES_EXPECTED: usize = 4 * PIECE_BYTES;

/// So much is dealt out in less time than it takes to hand the work to another thread.
const SMALL_TABLE_BYTES: usize = 256 << 10;

/// A match that takes no longer than this is not worth stopping.
pub(crate) const BRIEF_MATCH: Duration = Duration::from_secs(1);

/// The longest that a match goes on for a batch whose sender has gone.
const LONGEST_GRACE: Duration = Duration::from_secs(8);

/// One table of a batch's receipt, if its group finds it.
pub(crate) type SharedPairs = oneshot::Receiver<RecordBatch>;

/// The batches that ask for one table.
type Askers = BTreeMap<Version, oneshot::Sender<RecordBatch>>;

/// Each different table, with what is known of each batch that asks for it.
pub(super) struct Asked<Asker>(pub(super) Vec<(Match, BTreeMap<Version, Asker>)>);

impl<Asker> Asked<Asker> {
    pub(super) fn add(&mut self, wanted: &Match, version: Version, asker: Asker) {
        let has_room = self.0.len() < 4 * MOST_MATCHES;
        match self.0.iter_mut().find(|(of, _)| of == wanted) {
            Some((_, askers)) => drop(askers.insert(version, asker)),
            None if has_room => self.0.push((wanted.clone(), [(version, asker)].into())),
            None => {}
        }
    }

    /// Keeps the tables that most batches ask for.
    pub(super) fn keep_commonest(&mut self) {
        self.0.sort_by_key(|(_, askers)| Reverse(askers.len()));
        self.0.truncate(MOST_MATCHES);
    }
}

/// What the batches of a group are to be matched with.
pub(crate) struct GroupMatches {
    catalog: String,
    /// The rows of the log segment, which end with their keys, places and numbers.
    log: RecordBatch,
    numbering: Numbering,
    /// A retraction or an upsert in the midst of the group gives its batches different rows of their own catalog.
    has_retraction: bool,
    /// Whether any but the first batch founded objects.
    pub(crate) has_later_objects: bool,
    wanted: Asked<oneshot::Sender<RecordBatch>>,
}

impl GroupMatches {
    pub(crate) fn new(catalog: &str, log: RecordBatch, numbering: Numbering) -> Self {
        let ((has_retraction, has_later_objects), wanted) = (Default::default(), Asked(Vec::new()));
        Self { catalog: catalog.into(), log, numbering, has_retraction, has_later_objects, wanted }
    }

    /// Asks for the matches of the batch with this `number`, unless it was stored before.
    pub(crate) fn add(&mut self, number: u64, commit: &Commit) -> Vec<SharedPairs> {
        let Some(version) = self.numbering.version(number) else { return Vec::new() };
        self.has_retraction |= !commit.replaces.is_empty() || commit.withdrawal.is_some();
        let ask = |wanted: &Match| {
            let (sender, pairs) = oneshot::channel();
            self.wanted.add(wanted, version, sender);
            pairs
        };
        commit.matches.iter().map(ask).collect()
    }

    /// Takes the tables that are still wanted, and that one search can find for all their batches.
    fn take_wanted(&mut self) -> Vec<(Match, Askers)> {
        let all = &mut self.wanted.0;
        all.iter_mut().for_each(|(_, askers)| askers.retain(|_, asker| !asker.is_closed()));
        all.retain(|(_, askers)| !askers.is_empty());
        // Each batch sees another number of rows in its own catalog, and so another density.
        let differs = |of: &Match| self.has_retraction || of.uncertainty.counted_order().is_some();
        all.retain(|(of, _)| of.catalog != self.catalog || !differs(of));
        // If objects changed in the midst of the group, its batches see different ones.
        if self.has_later_objects {
            let objects = companion_name(&self.catalog);
            all.retain(|(of, _)| of.catalog != objects);
        }
        self.wanted.keep_commonest();
        std::mem::take(&mut self.wanted.0)
    }
}

/// The table of `task`, from the answers of all the parts of its search.
pub(super) fn table_of(task: &Task, answers: &[RecordBatch]) -> Result<RecordBatch> {
    let met = task.can_be_parted().then(|| task.meet(answers)).transpose()?;
    let batches = met.as_ref().map_or(answers, |piece| &piece.batches);
    concat_batches(task.schema(), batches).map_err(Error::internal)
}

/// Gives each batch its own of the `pairs`, whose last column has the version of the left row.
/// `dealt` has how many bytes each has been given so far.
fn deal_out(
    mut pairs: RecordBatch,
    askers: Askers,
    dealt: &mut HashMap<Version, usize>,
) -> Result<()> {
    let versions = pairs.remove_column(pairs.num_columns() - 1);
    let versions = versions.as_primitive::<UInt64Type>().values();
    let mut order = Vec::from_iter(0..versions.len() as u32);
    order.sort_by_key(|&row| versions[row as usize]);
    let order = UInt32Array::from(order);
    let take = |rows: &UInt32Array| take_record_batch(&pairs, rows).map_err(Error::internal);
    // A slice holds on to the whole table until its sender has read it, so a large one is copied apart.
    let is_small = askers.len() > 1 && batch_bytes(&pairs) <= SMALL_TABLE_BYTES;
    let in_order = is_small.then(|| take(&order)).transpose()?;
    for (version, sender) in askers {
        let before = |end: u64| order.values().partition_point(|&row| versions[row as usize] < end);
        let (first, count) = (before(version.0), before(version.0 + 1) - before(version.0));
        let own = match &in_order {
            _ if count == pairs.num_rows() => pairs.clone(),
            Some(all) => all.slice(first, count),
            None => take(&order.slice(first, count))?,
        };
        let (bytes, so_far) = (batch_bytes(&own), dealt.entry(version).or_default());
        if *so_far + bytes <= MOST_BYTES_OF_A_BATCH {
            *so_far += bytes;
            let _ = sender.send(own);
        }
    }
    Ok(())
}

/// Ends once a long match has lost all the senders of its `tables`, or lost one of them `grace` ago.
/// Nothing tells what each table costs, so any that is no longer wanted may be the costly one.
async fn deserted(tables: &mut [(Match, Askers)], grace: Duration) {
    sleep(BRIEF_MATCH).await;
    let mut each = FuturesUnordered::new();
    for (_, askers) in tables {
        each.extend(askers.values_mut().map(oneshot::Sender::closed));
    }
    each.next().await;
    let _ = timeout(grace, each.count()).await;
}

/// The searches for some tables, by the numbers of those, as far as there is room for their pairs.
pub(super) struct Searches<'a> {
    receipts: &'a Receipts,
    state: &'a State,
    ticket: Arc<Ticket>,
    room_bytes: usize,
    planned: BTreeMap<usize, Planned>,
}

impl<'a> Searches<'a> {
    pub(super) fn new(receipts: &'a Receipts, state: &'a State, ticket: Arc<Ticket>) -> Self {
        Self { receipts, state, ticket, room_bytes: MOST_BYTES_EXPECTED, planned: BTreeMap::new() }
    }

    /// Plans the table with this `number`, unless that fails or it is too large.
    pub(super) async fn add(&mut self, number: usize, left: &mut Left, search: Search) {
        // A table that does not fit is found again by each batch, so it is best not begun.
        let most_bytes = 2 * MOST_BYTES_OF_A_BATCH * search.versions.len();
        match self.receipts.plan_search(left, search, (self.state, &self.ticket)).await {
            Ok(Some(planned)) if planned.bytes(Task::bytes_with_curves) <= most_bytes => {
                if let Some(rest) = self.room_bytes.checked_sub(planned.bytes(Task::expected_bytes))
                {
                    self.room_bytes = rest;
                    self.planned.insert(number, planned);
                }
            }
            Ok(_) => {}
            Err(error) => tracing::debug!(%error, "cannot plan a table's search"),
        }
    }

    /// The answers for each table that was found, and the memory that was set aside for them.
    pub(super) async fn make(self) -> Result<(BTreeMap<usize, Vec<RecordBatch>>, Option<Room>)> {
        let (numbers, planned): (Vec<_>, Vec<_>) = self.planned.into_iter().unzip();
        let (found, room) = self.receipts.search(planned).await?;
        let whole = |(number, answers): (usize, Found)| Some((number, answers?));
        Ok((numbers.into_iter().zip(found).filter_map(whole).collect(), room))
    }
}

impl Receipts {
    /// Finds what it can of a group's pairs. `state` has the group.
    pub(crate) async fn match_group(
        self: &Arc<Self>,
        mut group: GroupMatches,
        mut head_start: Option<HeadStart>,
        state: &State,
    ) {
        // This doubles, so that senders who leave one by one do not keep the rest from their pairs.
        let mut grace = BRIEF_MATCH;
        while !group.wanted.0.is_empty() {
            if let Err(error) = self.try_matching(&mut group, head_start.take(), state, grace).await
            {
                tracing::warn!(%error, "the batches of a group are matched one by one");
            }
            grace = LONGEST_GRACE.min(2 * grace);
        }
    }

    /// Takes the tables that `group` wants, and puts them back only if it is [`deserted`].
    async fn try_matching(
        &self,
        group: &mut GroupMatches,
        head_start: Option<HeadStart>,
        state: &State,
        grace: Duration,
    ) -> Result<()> {
        let mut tables = group.take_wanted();
        let asked =
            tables.iter().map(|(of, askers)| (of.clone(), askers.keys().copied().collect()));
        let found = self.find_tables(group, asked.collect(), head_start, state);
        let (found, _room) = tokio::select! {
            biased;
            found = found => found?,
            () = deserted(&mut tables, grace) => {
                group.wanted.0 = tables;
                return Ok(());
            }
        };
        let bytes: usize = found.values().flat_map(|(_, answers)| answers).map(batch_bytes).sum();
        let deal = move || {
            let mut dealt = HashMap::new();
            for (number, (_, askers)) in tables.into_iter().enumerate() {
                if let Some((task, answers)) = found.get(&number) {
                    deal_out(table_of(task, answers)?, askers, &mut dealt)?;
                }
            }
            Ok(())
        };
        if bytes <= SMALL_TABLE_BYTES {
            deal()
        } else {
            self.view.workers.lane(true).compute(deal).await
        }
    }

    /// The task and the answers of each table that it finds, of those that batches with these versions have `asked` for.
    async fn find_tables(
        &self,
        group: &GroupMatches,
        asked: Vec<(Match, Vec<Version>)>,
        head_start: Option<HeadStart>,
        state: &State,
    ) -> Result<(BTreeMap<usize, (Arc<Task>, Vec<RecordBatch>)>, Option<Room>)> {
        let _lease = self.view.roster.lease(state);
        let mut earlier = match head_start {
            Some(head_start) => head_start.await.unwrap_or_default(),
            None => Earlier::default(),
        };
        let mut left = Left::new(group.log.columns().to_vec(), group.numbering.clone());
        let mut searches = Searches::new(self, state, self.desk.issue_for_receipt(None));
        let (mut tables, mut whole) = (BTreeMap::new(), BTreeMap::new());
        for (number, (wanted, versions)) in asked.into_iter().enumerate() {
            // No other entry comes between a group's batches, and none of them changes any columns.
            let newest = versions[versions.len() - 1];
            let search =
                self.search_for((&group.catalog, &wanted), versions, (state, newest)).await;
            let Ok(mut search) = search else { continue };
            if wanted.within.is_some() {
                let (task, at) = (search.task.clone(), (state, newest));
                let answers = self.look_up_group(&mut left, search, at).await.ok().flatten();
                whole.extend(answers.map(|answers| (number, (task, answers))));
                continue;
            }
            if let Some(answers) = earlier.take(&wanted, &mut search, (state, &group.numbering))? {
                // A reference catalog has usually gained nothing since the head start.
                let changed = state.catalogs.at(&wanted.catalog, newest)?.last_changed();
                let is_whole = search.is_supplement && changed < search.right.versions.oldest;
                let tables = if is_whole { &mut whole } else { &mut tables };
                tables.insert(number, (search.task.clone(), answers));
                if !is_whole {
                    searches.add(number, &mut left, search).await;
                }
            }
        }
        let (mut found, room) = searches.make().await?;
        tables.retain(|number, (_, all)| found.remove(number).map(|new| all.extend(new)).is_some());
        tables.append(&mut whole);
        Ok((tables, room))
    }

    /// The answers of a `search` of regions, from the rows that the gateway has in hand. There are none if
    /// they need a filter, if they are many, or if the whole group would have to wait for the set to be read.
    async fn look_up_group(
        &self,
        left: &mut Left,
        Search { task, versions, .. }: Search,
        (state, at): (&State, Version),
    ) -> Result<Found> {
        let query = &task.binding().query;
        let set = self.reader.regions_in_hand(&task, (state, at))?;
        let Some(set) = set.filter(|_| query.conditions.is_empty()) else { return Ok(None) };
        let rows = left.choose(&task, versions, &state.tiling)?.rows.clone();
        let mut lookup = Lookup::new(task, set?, rows);
        let answer = move || Ok(Some(lookup.step()?.batches).filter(|_| lookup.is_done()));
        self.view.workers.lane(true).compute(answer).await
    }

    /// The search for the table that is `wanted` by batches of `catalog` with these `versions`, as `state` had the catalogs `at` some version.
    pub(super) async fn search_for(
        &self,
        (catalog, wanted): (&str, &Match),
        versions: Vec<Version>,
        (state, at): (&State, Version),
    ) -> Result<Search> {
        let (own, right) =
            (state.catalogs.at(catalog, at)?, state.catalogs.at(&wanted.catalog, at)?);
        let task = self.task_of(catalog, wanted, [own, right].map(|of| of.layout_at(at))).await?;
        let (task, shapes) = (task.for_group()?, own.shapes.clone());
        let mut right = state.catalogs.rows_at(right, at);
        if let Some(radii) = self.radii_for(&task, (state, at)).await? {
            right.shapes.extremes = Some(radii);
        }
        Ok(Search { task, versions, shapes, right, is_supplement: false })
    }
}
