//! Storing and committing concurrent small batches together.
//!
//! A small batch costs far more in files, syncs, calls and entries than in rows. So those of one
//! catalog share a [log segment](skyweave_ledger::Logged) and an entry. Each is checked before it
//! joins, and has its own verdict, so a bad one fails alone. A batch joins only once its last row
//! has come, so no group waits for a sender.

use std::sync::Arc;

use arrow::array::RecordBatch;
use skyweave_batch::{Run, log_of};
use skyweave_error::{Error, Result};
use skyweave_ledger::{
    Association, Catalogs, Commit, Footprint, Layout, NewObjects, ObjectOptions, Outcome, Publish,
    Segment, Shape, Staged, State, Target, Verdict, Version, point_of_log, split_name,
};
use skyweave_protocol::{Field, Objects, Priority, Stopwatch};
use skyweave_sky::Cell;
use skyweave_store::{SegmentId, StagingId};
use tokio::sync::oneshot;

use super::Writer;
use super::commit::{Pending, entry_of};
use super::group_line::write_line;
use super::objects::tables_of;
use super::pacing::Credit;
use super::shares::Seat;
use crate::receipt::Stored;
use crate::receipt::group_matches::GroupMatches;
use crate::receipt::head_start::HeadStart;
use crate::receipt::left::keys_in;
use crate::replication::staging::Staging;
use crate::sorting::Sorted;
use crate::view::gathering::{Gathering, Traits};

/// A larger batch is worth segments of its own, and its rows are then written only once.
const MOST_BYTES: usize = 1 << 20;

/// So much is put together in a millisecond, and it may take longer to get another thread.
const MOST_BYTES_ON_THIS_THREAD: usize = 1 << 20;

/// The batches that wait for a group, by their catalog, their columns, whether they are urgent, and
/// the bits of the radius and the options with which they ask for objects.
/// Then come their user, if that one has more than their [share](super::shares), and their [width](width_class).
pub(super) type Groups = Gathering<
    (Version, Shape, bool, Option<(u64, Option<Arc<ObjectOptions>>)>, Option<Arc<str>>, u16),
    Member,
>;

/// A batch whose rows are to go into a log segment.
pub(super) struct Small<'a> {
    pub(super) sorted: &'a Sorted,
    bytes: usize,
    footprint: Vec<Cell>,
    seat: Seat,
    _credit: Credit<'a>,
}

/// What the batches of a group have in common.
pub(super) struct Terms {
    pub(super) catalog: String,
    pub(super) target: Target,
    pub(super) layout: Arc<Layout>,
}

/// A batch in a group.
pub(super) struct Member {
    pub(super) commit: Commit,
    pub(super) runs: Vec<Run>,
    pub(super) stopwatch: Stopwatch,
    pub(super) verdict: oneshot::Sender<(Result<Stored>, Stopwatch)>,
}

/// The size and the footprint of a batch, if it is small enough for a group.
fn size_if_small(sorted: &Sorted, most_rows: u64) -> Option<(usize, Vec<Cell>)> {
    if !(1..=most_rows).contains(&sorted.fingerprint.rows) {
        return None;
    }
    let runs: Vec<_> = sorted.runs.iter().map(Run::in_memory).collect::<Option<_>>()?;
    let bytes = runs.iter().map(|(bytes, _)| bytes).sum();
    let footprint = Footprint::of(runs.iter().flat_map(|(_, keys)| keys.iter().copied()));
    (bytes <= MOST_BYTES && footprint.is_compact()).then(|| (bytes, footprint.for_batch()))
}

/// The ledger charges each batch of a group to a quota by its number of rows. So in a private space,
/// batches share a group only if their rows are equally wide to within a tenth.
fn width_class(catalog: &str, bytes: usize, rows: u64) -> u16 {
    const CLASSES_PER_DOUBLING: f64 = 8.0;
    let class = |_| ((bytes as f64 / rows as f64).log2() * CLASSES_PER_DOUBLING) as u16;
    split_name(catalog).0.map_or(0, class)
}

/// The catalog and the shape of a batch, unless it creates the one or changes the other.
fn columns_kept_by(batch: &Pending<'_>, catalogs: &Catalogs) -> Option<(Version, Shape)> {
    let (&Target::Existing(created, judged_at), Some(fit)) = (&batch.target, &batch.commit.fit)
    else {
        return None;
    };
    let changes_columns = fit.load.iter().chain(&fit.catalog).any(|of| of.layout.is_some());
    let catalog =
        catalogs.get(&batch.ingest.catalog).filter(|catalog| catalog.created == created)?;
    (!changes_columns).then(|| (created, catalog.shapes.at(judged_at)))
}

/// How `batch` asks for objects, if it has any rows to give them to.
fn association_of(batch: &Pending<'_>) -> Option<Association> {
    batch.ingest.association().filter(|_| batch.commit.fingerprint.rows > 0)
}

impl Writer {
    /// None if `batch` must be stored by itself, because it is large or a part, or creates its catalog.
    /// A batch that asks for objects always goes into a log segment, if need be as a group of one.
    pub(super) async fn fit_for_a_group<'a>(
        &'a self,
        batch: &Pending<'a>,
        sorted: &'a Sorted,
    ) -> Result<Option<Small<'a>>> {
        let &Pending { ingest, ref target, .. } = batch;
        let may_join = matches!(target, Target::Existing(..)) && ingest.part.is_none();
        let most_rows = if may_join { self.view.settings.limits.most_grouped_rows } else { 0 };
        let (bytes, footprint) = match (size_if_small(sorted, most_rows), association_of(batch)) {
            (Some(small), _) => small,
            (None, Some(_)) => self.prepare_association(sorted, target).await?,
            (None, None) => return Ok(None),
        };
        let _credit = self.grant_credit(ingest, [(footprint[0], 0)].into_iter()).await?;
        let seat = ingest.author.as_ref().map(|author| self.shares.seat(&author.user));
        Ok(Some(Small { sorted, bytes, footprint, seat: seat.unwrap_or_default(), _credit }))
    }

    /// Has `batch` published in a group, and gives its verdict. None if it must be stored by itself
    /// after all, because it changes the columns.
    pub(super) async fn join_group(
        self: &Arc<Self>,
        batch: &Pending<'_>,
        small: &Small<'_>,
        stopwatch: &mut Stopwatch,
    ) -> Option<Result<Stored>> {
        let (Small { sorted, bytes, footprint, seat, .. }, catalog) =
            (small, &batch.ingest.catalog);
        let (catalogs, asked) = (self.view.roster.ledger.known().catalogs, association_of(batch));
        let kept = columns_kept_by(batch, &catalogs);
        if kept.is_none() && asked.is_none() {
            return None;
        }
        let (verdict, told) = oneshot::channel();
        let member = Member {
            commit: Commit { footprint: footprint.clone(), ..batch.commit.clone() },
            runs: sorted.runs.clone(),
            stopwatch: std::mem::replace(stopwatch, Stopwatch::start()),
            verdict,
        };
        let (target, layout) = (batch.target.clone(), sorted.layout.clone());
        let (writer, terms) =
            (self.clone(), Arc::new(Terms { catalog: catalog.clone(), target, layout }));
        let bits = asked.clone().map(|it| (it.radius.angle().arcsec().to_bits(), it.options));
        let asked_for_objects = asked.is_some();
        let run = move |members| writer.clone().run_group(terms.clone(), asked.clone(), members);
        if let Some((created, shape)) = kept {
            let is_urgent = batch.ingest.hints.priority() == Priority::High;
            let width = width_class(catalog, *bytes, sorted.fingerprint.rows);
            let kind = (created, shape, is_urgent, bits, seat.apart_for.clone(), width);
            let (field, bytes) = (Some(Field::of(footprint[0])), *bytes);
            let user = batch.ingest.author.as_ref().map_or("", |author| &author.user);
            let linger = self.view.linger(self.admission.backlogs(user));
            let patch = batch.ingest.hints.patch.filter(|_| asked_for_objects);
            let traits = Traits { field, patch, bytes, is_backlog: !is_urgent, linger };
            self.groups.join(kind, member, traits, run);
        } else {
            Priority::current().runtime().spawn(run(vec![member]));
        }
        drop(catalogs);
        let Ok((verdict, timed)) = told.await else { return Some(Err(in_doubt())) };
        *stopwatch = timed;
        Some(verdict)
    }

    /// Stores and publishes a group, tells each of its batches what became of it, and matches them.
    /// If they have `asked` for objects, their rows get those first.
    async fn run_group(
        self: Arc<Self>,
        terms: Arc<Terms>,
        asked: Option<Association>,
        mut members: Vec<Member>,
    ) {
        if let Some(asked) = asked {
            return Box::pin(self.run_association(&terms, &asked, members)).await;
        }
        members.retain(|member| !member.verdict.is_closed());
        if members.is_empty() {
            return;
        }
        let published = async {
            let rows = self.rows_of(&members).await?;
            members.iter_mut().for_each(|member| member.runs.clear());
            lap(&mut members, "cut");
            let head_start = self.start_matching(&terms, &members, (&rows, None));
            let (staging, entry) = self.stage_group(&terms, &mut members, &rows, None).await?;
            Ok((self.publish_group(&staging, entry, rows).await?, head_start))
        };
        match published.await {
            Ok(published) => self.announce(&terms, members, published).await,
            Err(error) => tell_all(members, &error),
        }
    }

    /// The rows of the log segment of `members`.
    pub(super) async fn rows_of(&self, members: &[Member]) -> Result<RecordBatch> {
        let runs = Vec::from_iter(members.iter().map(|member| member.runs.clone()));
        let in_memory = runs.iter().flatten().map(|run| Some(run.in_memory()?.0));
        if in_memory.sum::<Option<usize>>().is_some_and(|all| all <= MOST_BYTES_ON_THIS_THREAD) {
            return log_of(&runs);
        }
        self.view.workers.lane(true).compute(move || log_of(&runs)).await
    }

    /// Begins to match the `members` whose `log` segment this is, and has such a column for objects, if any.
    pub(super) fn start_matching(
        &self,
        terms: &Terms,
        members: &[Member],
        log: (&RecordBatch, Option<usize>),
    ) -> Option<HeadStart> {
        // A batch that was cut for no catalog in particular may have its columns in another order.
        matches!(terms.target, Target::Existing(..)).then_some(())?;
        self.receipts.start_early(&terms.catalog, log, members.iter().map(|of| &of.commit))
    }

    /// Stores a log segment of `rows`, and those of the new states and the tombstones of their `objects`. Gives their entry.
    pub(super) async fn stage_group(
        &self,
        terms: &Terms,
        members: &mut [Member],
        rows: &RecordBatch,
        objects: Option<(NewObjects, [RecordBatch; 2])>,
    ) -> Result<(Arc<Staging>, Publish)> {
        let (objects, of_objects) = objects.unzip();
        let others =
            || (1..).zip(of_objects.iter().flatten()).filter(|(_, rows)| rows.num_rows() > 0);
        let name = |id: StagingId| {
            let log = describe(id.segment(0), rows);
            // Under the same point, all go to the same nodes and into one file.
            let beside = |(number, rows): (u32, &RecordBatch)| {
                (Segment { cell: log.cell, ..describe(id.segment(number), rows) }, rows.clone())
            };
            [(log.clone(), rows.clone())].into_iter().chain(others().map(beside)).collect()
        };
        let (staging, staged) = self.stager.stage_logs(name).await?;
        let numbered = |number| staged.iter().find(|log| log.id.number == number).cloned();
        let [log, founded, tombstones] = [0, 1, 2].map(numbered);
        let log = log.ok_or_else(|| Error::internal("nothing was staged"))?;
        lap(members, "stage");
        let commits = Vec::from_iter(members.iter().map(|member| member.commit.clone()));
        self.receipts.keep_log_of(&commits, (&terms.catalog, &terms.layout), (log.id, rows)).await;
        for (log, rows) in others().filter_map(|(number, rows)| Some((numbered(number)?, rows))) {
            self.receipts.keep_log(log.id, rows, (0..rows.num_columns()).collect());
        }
        let entry = entry_of(&staging, (&terms.catalog, &terms.target), Staged::Log(log), commits);
        let objects = objects.map(|objects| NewObjects { founded, tombstones, ..objects });
        Ok((staging, Publish { objects, ..entry }))
    }

    /// Publishes a group whose log segment has these `rows`, and takes it on to flush that.
    pub(super) async fn publish_group(
        &self,
        staging: &Arc<Staging>,
        entry: Publish,
        rows: RecordBatch,
    ) -> Result<Published> {
        let logs = Vec::from_iter(entry.segments().map(|log| log.id));
        let has_later_objects = entry.objects.as_ref().is_some_and(NewObjects::has_later_changes);
        let (outcome, state) = self.publish(staging, entry).await?;
        logs.into_iter().for_each(|log| self.flushing.note_own(log));
        Ok(Published { rows, has_later_objects, outcome, state })
    }

    /// Tells the batches of a group their verdicts and their objects, and matches them.
    pub(super) async fn announce(
        &self,
        terms: &Terms,
        members: Vec<Member>,
        (group, head_start): (Published, Option<HeadStart>),
    ) {
        let Published { rows, has_later_objects, outcome, state } = group;
        let count = members.len();
        metrics::counter!("skyweave_groups_total").increment(1);
        metrics::counter!("skyweave_grouped_batches_total").increment(count as u64);
        // These are short cuts. Without them, each batch's objects and pairs are read from the nodes.
        let (rows, objects) = with_lasting_ids(rows, &terms.layout, &outcome, count).unzip();
        // A batch that was cut for no catalog in particular may have its columns in another order.
        let rows = rows.filter(|_| matches!(terms.target, Target::Existing(..)));
        let mut matches =
            rows.map(|rows| GroupMatches::new(&terms.catalog, rows, outcome.numbering.clone()));
        let mut objects = objects.into_iter().flatten();
        let has_line = count > 1;
        if has_line {
            write_line(&terms.catalog, &members, &outcome);
        }
        for (number, Member { commit, verdict, mut stopwatch, .. }) in (0..).zip(members) {
            let objects = objects.next();
            let stored = outcome.verdict(number).version().map(|version| Stored {
                shared: matches.as_mut().map(|all| all.add(number, &commit)).unwrap_or_default(),
                objects,
                has_line,
                ..Stored::new(state.clone(), version, commit.fingerprint.rows)
            });
            stopwatch.lap("commit");
            let _ = verdict.send((stored, stopwatch));
        }
        if let Some(mut matches) = matches {
            matches.has_later_objects = has_later_objects;
            self.receipts.match_group(matches, head_start, &state).await;
        }
    }
}

/// A group that the ledger has judged.
pub(super) struct Published {
    rows: RecordBatch,
    /// Whether any but the first batch changed an object.
    has_later_objects: bool,
    outcome: Outcome,
    state: State,
}

/// The `rows` of `count` batches as the ledger has numbered their objects, and each batch's table of
/// those. None if they were associated in vain, because another attempt had stored the batch.
fn with_lasting_ids(
    rows: RecordBatch,
    layout: &Layout,
    outcome: &Outcome,
    count: usize,
) -> Option<(RecordBatch, Vec<Objects>)> {
    let Some(numbers) = outcome.numbering.objects else { return Some((rows, Vec::new())) };
    let Verdict::Stored(_) = outcome.verdict(0) else { return None };
    let ids = numbers.ids(rows.column(numbers.column)).ok()?;
    let (tables, mut columns) =
        (tables_of(&rows, layout, &ids, count).ok()?, rows.columns().to_vec());
    columns[numbers.column] = ids;
    Some((RecordBatch::try_new(rows.schema(), columns).ok()?, tables))
}

/// The log segment that has `rows`, before any disk has confirmed it.
fn describe(id: SegmentId, rows: &RecordBatch) -> Segment {
    let keys = keys_in(rows);
    let logged = Footprint::of(keys.iter().copied()).for_log();
    let point = point_of_log(keys, &logged.footprint);
    Segment { log: Some(logged.into()), ..Segment::saved(id, point, rows) }
}

/// Ends a `phase` of each of the `members`.
pub(super) fn lap(members: &mut [Member], phase: &str) {
    members.iter_mut().for_each(|member| member.stopwatch.lap(phase));
}

pub(super) fn tell_all(members: Vec<Member>, error: &Error) {
    for Member { verdict, stopwatch, .. } in members {
        let _ = verdict.send((Err(error.clone()), stopwatch));
    }
}

fn in_doubt() -> Error {
    Error::OutcomeUnknown(
        "it is not known whether the batch was stored; send the same again".into(),
    )
}
