//! Finding the pairs of a group's batches [together](super::together), and dealing them out.
//!
//! This follows the commit, so every version is known and no pair can be out of date. It is only a
//! short cut: a batch whose pairs it does not bring is matched by itself, as any other would be.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{AsArray, RecordBatch, UInt32Array, new_null_array};
use arrow::compute::take_record_batch;
use arrow::datatypes::UInt64Type;
use futures::stream::{FuturesUnordered, StreamExt};
use skyweave_batch::{as_type, committed_rows};
use skyweave_error::{Error, Result};
use skyweave_ledger::{
    Commit, Layout, Match, Numbering, Snapshot, State, Version, Versions, companion_name,
};
use skyweave_query::{Carried, PIECE_BYTES, Plan};
use skyweave_store::{batch_bytes, nameless};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::Receipts;
use super::together::{Left, Matching};
use crate::sharing::Ticket;

/// The group finds the pairs of this many different matches, those that most batches ask for.
const MOST_MATCHES: usize = 128;

/// A batch's pairs wait in memory until its sender reads them. Those of its tables that would make
/// them more than this are found again by themselves, as fast as the sender reads.
const MOST_BYTES_OF_A_BATCH: usize = PIECE_BYTES;

/// Tables that are expected to be larger than this together would be cut short by the nodes.
const MOST_BYTES_EXPECTED: usize = 4 * PIECE_BYTES;

/// A match that takes no longer than this is not worth stopping.
pub(crate) const BRIEF_MATCH: Duration = Duration::from_secs(1);

/// The longest that a match goes on for a batch whose sender has gone.
const LONGEST_GRACE: Duration = Duration::from_secs(8);

/// One table of a batch's receipt, if its group finds it.
pub(crate) type SharedPairs = oneshot::Receiver<RecordBatch>;

/// The batches that ask for one table.
type Askers = BTreeMap<Version, oneshot::Sender<RecordBatch>>;

/// The left rows of the matches so far, in order and in their homes, by their versions and columns.
type Lefts = BTreeMap<(Vec<Version>, Vec<usize>), (Left, Arc<Carried>)>;

/// What the batches of a group are to be matched with.
pub(crate) struct GroupMatches {
    catalog: String,
    /// The rows of the log segment, which end with their keys, places and numbers.
    log: RecordBatch,
    numbering: Numbering,
    /// A retraction in the midst of the group gives its batches different rows of their own catalog.
    has_retraction: bool,
    /// Whether any but the first batch founded objects.
    pub(crate) has_later_objects: bool,
    wanted: Vec<(Match, Askers)>,
}

impl GroupMatches {
    pub(crate) fn new(catalog: &str, log: RecordBatch, numbering: Numbering) -> Self {
        let (has_retraction, has_later_objects, wanted) = Default::default();
        Self { catalog: catalog.into(), log, numbering, has_retraction, has_later_objects, wanted }
    }

    /// Asks for the matches of the batch with this `number`, unless it was stored before.
    pub(crate) fn add(&mut self, number: u64, commit: &Commit) -> Vec<SharedPairs> {
        let Some(version) = self.numbering.version(number) else { return Vec::new() };
        self.has_retraction |= !commit.replaces.is_empty();
        let ask = |wanted: &Match| {
            let (sender, pairs) = oneshot::channel();
            let has_room = self.wanted.len() < 4 * MOST_MATCHES;
            match self.wanted.iter_mut().find(|(of, _)| of == wanted) {
                Some((_, askers)) => drop(askers.insert(version, sender)),
                None if has_room => self.wanted.push((wanted.clone(), [(version, sender)].into())),
                None => {}
            }
            pairs
        };
        commit.matches.iter().map(ask).collect()
    }

    /// The rows of the batches with these `versions`, which are in order, with these `columns` of `layout`.
    fn rows(
        &self,
        versions: &[Version],
        columns: &[usize],
        layout: &Layout,
    ) -> Result<RecordBatch> {
        let (sent, added) = self.log.columns().split_at(self.log.num_columns() - 3);
        // Another batch may have added or widened columns since these were checked.
        let convert = |&column: &usize| {
            let kind = layout.schema.field(column).data_type();
            match sent.get(column) {
                Some(values) if values.data_type() == kind => Ok(values.clone()),
                Some(values) => as_type(values, kind),
                None => Ok(new_null_array(kind, self.log.num_rows())),
            }
        };
        let columns = columns.iter().map(convert).chain(added.iter().cloned().map(Ok));
        let is_wanted = |version| versions.binary_search(&version).is_ok();
        nameless(committed_rows(&columns.collect::<Result<Vec<_>>>()?, &self.numbering, is_wanted)?)
    }
}

/// Gives each batch its own of the `pairs`, whose last column has the version of the left row.
/// `dealt` has how many bytes each has been given so far.
fn deal_out(
    mut pairs: RecordBatch,
    askers: Askers,
    dealt: &mut HashMap<Version, usize>,
) -> Result<()> {
    let versions = pairs.remove_column(pairs.num_columns() - 1);
    let mut rows: HashMap<u64, Vec<u32>> = HashMap::new();
    for (row, &version) in (0..).zip(versions.as_primitive::<UInt64Type>().values()) {
        rows.entry(version).or_default().push(row);
    }
    for (version, sender) in askers {
        let own = match UInt32Array::from(rows.remove(&version.0).unwrap_or_default()) {
            all if all.len() == pairs.num_rows() => pairs.clone(),
            some => take_record_batch(&pairs, &some).map_err(Error::internal)?,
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

impl Receipts {
    /// Finds what it can of a group's pairs. `state` has the group.
    pub(crate) async fn match_group(self: &Arc<Self>, mut group: GroupMatches, state: &State) {
        // This doubles, so that senders who leave one by one do not keep the rest from their pairs.
        let mut grace = BRIEF_MATCH;
        while !group.wanted.is_empty() {
            if let Err(error) = self.try_matching_group(&mut group, state, grace).await {
                tracing::warn!(%error, "the batches of a group are matched one by one");
            }
            grace = LONGEST_GRACE.min(2 * grace);
        }
    }

    /// Takes the tables that `group` wants, and puts them back only if it is [`deserted`].
    async fn try_matching_group(
        &self,
        group: &mut GroupMatches,
        state: &State,
        grace: Duration,
    ) -> Result<()> {
        let mut all = std::mem::take(&mut group.wanted);
        all.iter_mut().for_each(|(_, askers)| askers.retain(|_, asker| !asker.is_closed()));
        all.retain(|(_, askers)| !askers.is_empty());
        all.retain(|(wanted, _)| wanted.catalog != group.catalog || !group.has_retraction);
        // Each batch sees another number of rows in its own catalog, and so another density.
        all.retain(|(of, _)| {
            of.catalog != group.catalog || of.uncertainty.counted_order().is_none()
        });
        // If objects were founded in the midst of the group, its batches see different ones.
        if group.has_later_objects {
            let objects = companion_name(&group.catalog);
            all.retain(|(of, _)| of.catalog != objects);
        }
        all.sort_by_key(|(_, askers)| Reverse(askers.len()));
        all.truncate(MOST_MATCHES);
        let (ticket, _lease) = (self.desk.issue_for_receipt(None), self.view.roster.lease(state));
        let (mut lefts, mut planned) = (Lefts::new(), Vec::new());
        let mut room_bytes = MOST_BYTES_EXPECTED;
        for (wanted, askers) in all {
            let asked = (&wanted, Vec::from_iter(askers.keys().copied()));
            match self.plan_match(group, asked, &mut lefts, (state, &ticket)).await {
                Ok(None) => {}
                Ok(Some(matching)) => {
                    // A table that does not fit is found again by each batch, so it is best not begun.
                    let most_bytes = 2 * MOST_BYTES_OF_A_BATCH * askers.len();
                    if matching.bytes_with_curves() <= most_bytes
                        && let Some(rest) = room_bytes.checked_sub(matching.expected_bytes())
                    {
                        room_bytes = rest;
                        planned.push((matching, (wanted, askers)));
                    }
                }
                Err(error) => tracing::debug!(%error, "cannot plan a group's match"),
            }
        }
        let (matchings, mut tables): (Vec<_>, Vec<_>) = planned.into_iter().unzip();
        let (answers, _room) = tokio::select! {
            biased;
            answered = self.match_together(matchings) => answered?,
            () = deserted(&mut tables, grace) => {
                group.wanted = tables;
                return Ok(());
            }
        };
        let mut dealt = HashMap::new();
        let mut whole =
            answers.into_iter().zip(tables).filter_map(|(pairs, (_, of))| Some((pairs?, of)));
        whole.try_for_each(|(pairs, askers)| deal_out(pairs, askers, &mut dealt))
    }

    /// The table that is `wanted` by the batches with these `versions`, unless it is too large.
    async fn plan_match(
        &self,
        group: &GroupMatches,
        (wanted, versions): (&Match, Vec<Version>),
        lefts: &mut Lefts,
        (state, ticket): (&State, &Arc<Ticket>),
    ) -> Result<Option<Matching>> {
        // No other entry comes between a group's batches, and none of them changes any columns.
        let (oldest, newest) = (versions[0], versions[versions.len() - 1]);
        let own = state.catalogs.at(&group.catalog, newest)?;
        let right = state.catalogs.at(&wanted.catalog, newest)?;
        let task = self.task_of(&own.name, wanted, [own, right].map(|of| of.layout_at(newest)));
        let task = task.await?.for_group()?;
        let (left, at_home) = match lefts.entry((versions, task.columns_carried())) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let rows = group.rows(&new.key().0, &new.key().1, own.layout_at(newest))?;
                let at_home = Carried::at_home(&rows, Versions { oldest, newest }, &state.tiling);
                new.insert((Left::from((rows, Vec::new())), Arc::new(at_home)))
            }
        };
        let carried = Snapshot { shapes: own.shapes.clone(), ..at_home.snapshot.clone() };
        let sources = vec![carried, right.at(newest)];
        let job = self.reader.job(
            Plan { task, tiling: state.tiling.clone(), sources },
            state,
            ticket.clone(),
        );
        match job.plan.wide_radius() {
            Some(_) => self.spread_matching(&job, &at_home.cells(), left).await,
            None => Ok(Some(Matching::new(job, &at_home.cells(), at_home.clone()))),
        }
    }
}
