//! Committing batches together with their lasting objects.
//!
//! Such batches form [groups](super::group) of their own, whatever their size, because only a log
//! segment can leave the ids of new objects to its entry. A group is matched with the stored
//! objects, settled, stored and proposed. If another gateway has founded an object nearby
//! meanwhile, the ledger refuses it, and all that is done again. Groups that keep meeting take
//! [turns](super::turns).

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{DataType, UInt64Type};
use futures::stream::{FuturesUnordered, StreamExt};
use skyweave_batch::{Run, Settlement, log_of, settle};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{
    Association, Commit, Entry, Footprint, Group, Layout, OBJECT_ID, Spots, State, Target, Turn,
    Version, group_is_divided, objects_changed,
};
use skyweave_protocol::{MOST_ROWS_OF_A_VISIT, Stopwatch};
use skyweave_sky::{Cell, Key, Radius};
use skyweave_store::{SegmentId, StagingId, nameless};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::Writer;
use super::group::{Member, describe, tell_all};
use super::objects::tables_of;
use super::turns::Contender;
use crate::receipt::Stored;
use crate::receipt::group_matches::{BRIEF_MATCH, GroupMatches};
use crate::sorting::Sorted;

/// A batch must fit in one segment, together with the rest of its group.
const MOST_BYTES: usize = 64 << 20;

/// That limit is on what was sent. Each row has since been given a key, a place and an object, of
/// 8 bytes each. Its id and its position may each have been widened by as much.
const MOST_ADDED_BYTES_PER_ROW: usize = 40;

/// What the batches of a group have in common.
#[derive(Clone)]
struct Terms {
    layout: Arc<Layout>,
    column: usize,
    radius: Radius,
}

/// A group that the ledger has taken.
struct Committed {
    log: SegmentId,
    rows: RecordBatch,
    /// The version of its first batch. The others follow it.
    first: Version,
    /// Whether any but the first batch founded objects.
    has_later_objects: bool,
    state: State,
}

fn keys_in<'a>(log: &'a RecordBatch, layout: &Layout) -> &'a [Key] {
    log.column(layout.key()).as_primitive::<UInt64Type>().values()
}

fn too_large() -> Error {
    invalid!(
        "associate takes batches of up to {MOST_ROWS_OF_A_VISIT} rows and {} MiB; send smaller ones",
        MOST_BYTES >> 20
    )
}

/// So many `rows`, unless they are more than a batch with objects may have.
pub(super) fn check_rows(rows: usize) -> Result<usize> {
    if rows as u64 > MOST_ROWS_OF_A_VISIT { Err(too_large()) } else { Ok(rows) }
}

/// Ends an attempt that has stored nothing, so that the next is made without some of its batches.
fn deserted() -> Error {
    Error::Cancelled("a batch of the group is no longer wanted".into())
}

impl Terms {
    fn new(layout: &Arc<Layout>, radius: Radius) -> Result<Self> {
        match layout.schema.fields().find(OBJECT_ID) {
            Some((column, field))
                if column != layout.id && *field.data_type() == DataType::Int64 =>
            {
                Ok(Self { layout: layout.clone(), column, radius })
            }
            _ => Err(invalid!(
                "the column '{OBJECT_ID}' is in use for something else; use associate with a new catalog"
            )),
        }
    }
}

impl Writer {
    /// The size and the footprint of a batch that has some rows, and asks for their objects.
    pub(super) async fn prepare_association(
        &self,
        sorted: &Sorted,
        target: &Target,
    ) -> Result<(usize, Vec<Cell>)> {
        let bytes = sorted.runs.iter().map(Run::bytes).sum();
        let rows = check_rows(sorted.fingerprint.rows as usize)?;
        if bytes > MOST_BYTES + rows * MOST_ADDED_BYTES_PER_ROW {
            return Err(too_large());
        }
        if matches!(target, Target::Like(_)) {
            // This may be the first batch of all, and then no cell has nodes yet.
            let state = self.view.roster.ledger.known();
            self.place_cuts(sorted, self.sorter.cut(sorted, &state, &state.tiling).await?, state)
                .await?;
        }
        let runs = sorted.runs.clone();
        let footprint = move || {
            let keys = runs.iter().map(Run::checked_keys).collect::<Result<Vec<_>>>()?;
            Ok(Footprint::of(keys.iter().flatten().copied()).for_batch())
        };
        Ok((bytes, sorted.lane.compute(footprint).await?))
    }

    /// Commits a group, and tells each of its batches what became of it. Later batches may use the
    /// objects of earlier ones, so if one is at fault, the two halves of the group are tried apart.
    pub(super) async fn run_association(
        self: &Arc<Self>,
        layout: &Arc<Layout>,
        radius: Radius,
        members: Vec<Member>,
    ) {
        let terms = match Terms::new(layout, radius) {
            Ok(terms) => terms,
            Err(error) => return tell_all(members, &error),
        };
        let mut groups = vec![members];
        while let Some(mut members) = groups.pop() {
            let may_be_of_one = |error: &Error| {
                matches!(error, Error::InvalidInput(_)) || *error == group_is_divided()
            };
            match self.associate(&terms, &mut members).await {
                Ok(Some(committed)) => self.announce(&terms, members, committed).await,
                Ok(None) => {}
                Err(error) if members.len() > 1 && may_be_of_one(&error) => {
                    groups.extend([members.split_off(members.len() / 2), members]);
                }
                Err(error) => tell_all(members, &error),
            }
        }
    }

    /// Commits the `members` that it leaves in place, if it leaves any. The others have been told
    /// their verdicts, or their senders have gone.
    async fn associate(
        self: &Arc<Self>,
        terms: &Terms,
        members: &mut Vec<Member>,
    ) -> Result<Option<Committed>> {
        let (mut rows, mut count) = (self.rows_of(members).await?, members.len());
        let spots = Spots::of(keys_in(&rows, &terms.layout), terms.radius);
        let mut contender = Contender::enter(self, members, spots).await;
        loop {
            contender.await_turn().await?;
            members.retain(|member| !member.verdict.is_closed());
            if members.is_empty() {
                return Ok(None);
            } else if members.len() < count {
                (rows, count) = (self.rows_of(members).await?, members.len());
            }
            let refusal = match self.try_associating(terms, members, &rows, &contender.turn).await {
                Err(error) if error == objects_changed() || error == group_is_divided() => error,
                Err(error) if error == deserted() => continue,
                outcome => return outcome.map(Some),
            };
            metrics::counter!("skyweave_associations_redone_total").increment(1);
            self.dismiss_foregone(members);
            match members.len() {
                0 => return Ok(None),
                left if left < count => {}
                _ if refusal == group_is_divided() => return Err(refusal),
                _ => contender.note_defeat(members)?,
            }
        }
    }

    async fn rows_of(&self, members: &[Member]) -> Result<RecordBatch> {
        let runs = Vec::from_iter(members.iter().map(|member| member.runs.clone()));
        self.view.workers.lane(true).compute(move || log_of(&runs)).await
    }

    /// Gives their verdicts to the `members` that are void, or that another gateway has stored.
    /// The ledger has just judged their group, so what is known of it is newer than their calls.
    fn dismiss_foregone(&self, members: &mut Vec<Member>) {
        let state = self.view.roster.ledger.known();
        for member in std::mem::take(members) {
            let Some(verdict) = state.foregone_verdict(&member.commit) else {
                members.push(member);
                continue;
            };
            let rows = member.commit.fingerprint.rows;
            let stored = verdict.map(|version| Stored::new(state.clone(), version, rows));
            let _ = member.verdict.send((stored, member.stopwatch));
        }
    }

    /// Ends once a long search for objects has lost the sender of one of its `members`, or one is cancelled.
    async fn until_deserted(&self, members: &mut [Member]) {
        sleep(BRIEF_MATCH).await;
        let each = FuturesUnordered::new();
        for member in members {
            each.push(self.until_unwanted(member));
        }
        each.take(1).count().await;
    }

    /// Ends once nobody waits for the verdict of `member`.
    async fn until_unwanted(&self, Member { commit, verdict, .. }: &mut Member) {
        let work = || format!("associate batch '{}' of {}", commit.key, commit.catalog);
        tokio::select! {
            biased;
            () = verdict.closed() => {}
            cancelled = self.desk.until_cancelled(commit.author.as_ref(), work) => {
                let verdict = std::mem::replace(verdict, oneshot::channel().0);
                let _ = verdict.send((Err(cancelled), Stopwatch::start()));
            }
        }
    }

    async fn try_associating(
        self: &Arc<Self>,
        terms: &Terms,
        members: &mut [Member],
        rows: &RecordBatch,
        turn: &Turn,
    ) -> Result<Committed> {
        let (state, Terms { layout, column, radius }) =
            (self.view.roster.ledger.known(), terms.clone());
        let _lease = self.view.roster.lease(&state);
        let candidates = tokio::select! {
            biased;
            found = self.candidates((rows, &layout), (&turn.catalog, radius), &state) => found?,
            () = self.until_deserted(members) => return Err(deserted()),
        };
        let log = rows.clone();
        let settled = move || settle(&log, &layout, radius, candidates);
        let Settlement { objects, founded: new_objects, founded_counts } =
            self.view.workers.lane(true).compute(settled).await?;
        members.iter_mut().for_each(|member| member.stopwatch.lap("associate"));

        let mut columns = rows.columns().to_vec();
        columns[column] = objects;
        let (rows, of_objects) = (nameless(columns)?, Layout::of_objects(Radius::ZERO));
        let founded_at = Spots::of(keys_in(&new_objects, &of_objects), radius);
        let name = |id: StagingId| {
            let mut logs = vec![(describe(id.segment(0), &rows, &terms.layout), rows.clone())];
            if new_objects.num_rows() > 0 {
                let mut log = describe(id.segment(1), &new_objects, &of_objects);
                // Under the same point, both go to the same nodes and into one file.
                log.cell = logs[0].0.cell;
                logs.push((log, new_objects.clone()));
            }
            logs
        };
        let (staging, staged) = self.stager.stage_logs(name).await?;
        let ids = [0, 1].map(|number| staging.id.segment(number));
        let [log, founded] = ids.map(|id| staged.iter().find(|log| log.id == id).cloned());
        let log = log.ok_or_else(|| Error::internal("nothing was staged"))?;
        members.iter_mut().for_each(|member| member.stopwatch.lap("stage"));

        let epoch = staging.lease.epoch;
        let commit = |of: &Member| (Commit { epoch, ..of.commit.clone() }, of.footprint.clone());
        let group = Group { log, commits: members.iter().map(commit).collect() };
        let (matched_at, spots, turn) = (state.version(), turn.spots.clone(), turn.id);
        let has_later_objects = founded_counts.iter().skip(1).any(|&count| count > 0);
        let entry = Association {
            group,
            column,
            founded,
            founded_counts,
            founded_at,
            matched_at,
            spots,
            turn,
        };
        let (last, state) = self.publish(&staging, Entry::Associate(entry.into())).await?;
        for log in &staged {
            self.flushing.note_own(log.id);
        }
        let first = Version(last.0.wrapping_sub(members.len() as u64 - 1));
        Ok(Committed { log: ids[0], rows, first, has_later_objects, state })
    }

    /// Tells the batches of a group that they are stored, and matches them.
    async fn announce(self: &Arc<Self>, terms: &Terms, members: Vec<Member>, group: Committed) {
        let (Committed { log, rows, first, has_later_objects, state }, count) =
            (group, members.len());
        metrics::counter!("skyweave_groups_total").increment(1);
        metrics::counter!("skyweave_grouped_batches_total").increment(count as u64);
        // These are short cuts. Without them, each batch's objects and pairs are read from the nodes.
        let catalog = &members[0].commit.catalog;
        let at_hand = state.verdicts_of(log).and_then(|verdicts| {
            let objects = verdicts.numbering.objects?.ids(rows.column(terms.column)).ok()?;
            let tables = tables_of(&rows, &terms.layout, &objects, count).ok()?;
            let mut columns = rows.columns().to_vec();
            columns[terms.column] = objects;
            let (rows, numbering) = (nameless(columns).ok()?, verdicts.numbering.clone());
            // A batch that was cut for no catalog in particular may have its columns in another order.
            let is_in_order = matches!(members[0].commit.target, Target::Existing(..));
            let mut matches = GroupMatches::new(catalog, rows, numbering);
            matches.has_later_objects = has_later_objects;
            Some((tables, is_in_order.then_some(matches)))
        });
        let (tables, mut matches) = at_hand.unwrap_or_default();
        let mut tables = tables.into_iter();
        for (number, Member { commit, verdict, mut stopwatch, .. }) in (0..).zip(members) {
            let stored = Stored {
                shared: matches.as_mut().map(|all| all.add(number, &commit)).unwrap_or_default(),
                objects: tables.next(),
                ..Stored::new(state.clone(), Version(first.0 + number), commit.fingerprint.rows)
            };
            stopwatch.lap("commit");
            let _ = verdict.send((Ok(stored), stopwatch));
        }
        if let Some(matches) = matches {
            self.receipts.match_group(matches, &state).await;
        }
    }
}
