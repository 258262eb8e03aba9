//! Storing and committing concurrent small batches together.
//!
//! A small batch costs far more in files, syncs, calls and entries than in rows. So those of one
//! catalog share a [log segment](skyweave_ledger::Logged) and an entry. Each is checked before it
//! joins, and has its own verdict, so a bad one fails alone. A batch joins only once its last row
//! has come, so no group waits for a sender.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::UInt64Type;
use skyweave_batch::Noted;
use skyweave_batch::{Run, log_of};
use skyweave_error::{Error, Result};
use skyweave_ledger::{
    Catalogs, Commit, Entry, Footprint, Group, Layout, Segment, Shape, State, Target, Verdicts,
    Version, columns_changed, split_name,
};
use skyweave_protocol::{Ingest, Priority, Stopwatch};
use skyweave_sky::{Cell, Radius};
use skyweave_store::{Epoch, SegmentId, StagingId, fresh_id};
use tokio::sync::oneshot;

use super::Writer;
use super::commit::{MOST_FITTINGS, commit_of, needs_another_fit};
use crate::receipt::Stored;
use crate::receipt::group_matches::GroupMatches;
use crate::sorting::Sorted;
use crate::view::gathering::Gathering;

/// A larger batch is worth segments of its own, and its rows are then written only once.
const MOST_BYTES: usize = 1 << 20;

/// The log segments of a cell of this order, which is nearly two degrees wide, have the same holders.
/// One call then reads them all, however many they are. With larger cells, most of a camera's visit
/// would cross one node's link.
const ORDER_OF_A_NEIGHBOURHOOD: u8 = 5;

/// The batches that wait for a group, by their catalog, their columns, whether they are urgent, and
/// the bits of the radius with which they ask for objects.
/// Then come their user, if that one has more than their [share](super::shares), and their [width](width_class).
pub(super) type Groups =
    Gathering<(Version, Shape, bool, Option<u64>, Option<Arc<str>>, u16), Member>;

/// A batch in a group.
pub(super) struct Member {
    pub(super) commit: Commit,
    pub(super) footprint: Vec<Cell>,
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

impl Writer {
    /// Commits a batch in a group. None if it must be stored by itself, because it is large or a
    /// part, or creates its catalog or changes the columns. They have `seen` such values.
    ///
    /// A batch that asks for objects is always taken, if need be as a group of its own.
    pub(super) async fn commit_in_group(
        self: &Arc<Self>,
        (ingest, target): (&Ingest, &Target),
        (sorted, seen): (&Sorted, &Noted),
        layout: &Arc<Layout>,
        stopwatch: &mut Stopwatch,
    ) -> Result<Option<Stored>> {
        let radius = ingest.associate.filter(|_| sorted.fingerprint.rows > 0);
        let may_join = matches!(target, Target::Existing(..)) && ingest.part.is_none();
        let most_rows = if may_join { self.view.settings.limits.most_grouped_rows } else { 0 };
        let (bytes, footprint) = match (size_if_small(sorted, most_rows), radius) {
            (Some(small), _) => small,
            (None, Some(_)) => self.prepare_association(sorted, target).await?,
            (None, None) => return Ok(None),
        };
        let _credit = self.grant_credit(ingest, [(footprint[0], 0)].into_iter()).await?;
        let mut commit =
            commit_of(ingest, target.clone(), sorted.fingerprint, Epoch::default(), Vec::new());
        let seat = ingest.author.as_ref().map(|author| self.shares.seat(&author.user));
        let seat = seat.unwrap_or_default();
        for _ in 0..MOST_FITTINGS {
            commit.fit = Some(self.fit(&commit, seen, ingest.may_evolve).await?);
            let catalogs = self.view.roster.ledger.known().catalogs;
            let kept = Self::columns_kept_by(&commit, &catalogs);
            if kept.is_none() && radius.is_none() {
                return Ok(None);
            }

            let (verdict, told) = oneshot::channel();
            let member = Member {
                commit: commit.clone(),
                footprint: footprint.clone(),
                runs: sorted.runs.clone(),
                stopwatch: std::mem::replace(stopwatch, Stopwatch::start()),
                verdict,
            };
            let (writer, layout) = (self.clone(), layout.clone());
            let run = move |members| writer.clone().run_group(layout.clone(), radius, members);
            if let Some((created, shape)) = kept {
                let is_urgent = Priority::current() == Priority::High;
                let bits = radius.map(|radius| radius.angle().arcsec().to_bits());
                let width = width_class(&ingest.catalog, bytes, sorted.fingerprint.rows);
                let kind = (created, shape, is_urgent, bits, seat.apart_for.clone(), width);
                let batches = catalogs.get(&ingest.catalog).map_or(0, |of| of.totals().batches);
                let least_wait = self.traffic.note(created, batches, self.stager.relaying.usual());
                self.groups.join(kind, (member, bytes), least_wait, run);
            } else {
                Priority::current().runtime().spawn(run(vec![member]));
            }
            drop(catalogs);
            let stored;
            (stored, *stopwatch) = told.await.map_err(|_| in_doubt())?;
            match stored {
                Err(refusal) if needs_another_fit(&refusal, &ingest.catalog) => {}
                stored => return stored.map(Some),
            }
        }
        Err(columns_changed(&ingest.catalog))
    }

    /// The catalog and the shape of a commit, unless it creates the one or changes the other.
    fn columns_kept_by(commit: &Commit, catalogs: &Catalogs) -> Option<(Version, Shape)> {
        let (&Target::Existing(created, judged_at), Some(fit)) = (&commit.target, &commit.fit)
        else {
            return None;
        };
        let changes_columns = fit.load.iter().chain(&fit.catalog).any(|of| of.layout.is_some());
        let catalog = catalogs.get(&commit.catalog).filter(|catalog| catalog.created == created)?;
        (!changes_columns).then(|| (created, catalog.shapes.at(judged_at)))
    }

    /// Stores and commits a group, tells each of its batches what became of it, and matches them.
    /// With a `radius`, their rows get objects.
    async fn run_group(
        self: Arc<Self>,
        layout: Arc<Layout>,
        radius: Option<Radius>,
        mut members: Vec<Member>,
    ) {
        if let Some(radius) = radius {
            return Box::pin(self.run_association(&layout, radius, members)).await;
        }
        members.retain(|member| !member.verdict.is_closed());
        if members.is_empty() {
            return;
        }
        metrics::counter!("skyweave_groups_total").increment(1);
        metrics::counter!("skyweave_grouped_batches_total").increment(members.len() as u64);
        let (rows, state, Verdicts { each, numbering }) =
            match self.commit_group(&layout, &mut members).await {
                Ok(committed) => committed,
                Err(error) => return tell_all(members, &error),
            };
        let mut matches = GroupMatches::new(&members[0].commit.catalog, rows, numbering);
        for ((number, member), verdict) in (0..).zip(members).zip(each) {
            let stored = verdict.map(|version| Stored {
                shared: matches.add(number, &member.commit),
                ..Stored::new(state.clone(), version, member.commit.fingerprint.rows)
            });
            let _ = member.verdict.send((stored, member.stopwatch));
        }
        self.receipts.match_group(matches, &state).await;
    }

    /// The rows of the log segment, a state that has the group, and what became of its batches.
    /// An error is the verdict on all of them.
    async fn commit_group(
        self: &Arc<Self>,
        layout: &Layout,
        members: &mut [Member],
    ) -> Result<(RecordBatch, State, Verdicts)> {
        let runs =
            Vec::from_iter(members.iter_mut().map(|member| std::mem::take(&mut member.runs)));
        let rows = self.view.workers.lane(true).compute(move || log_of(&runs)).await?;
        members.iter_mut().for_each(|member| member.stopwatch.lap("cut"));

        let name = |id: StagingId| vec![(describe(id.segment(0), &rows, layout), rows.clone())];
        let (staging, mut staged) = self.stager.stage_logs(name).await?;
        let log = staged.pop().ok_or_else(|| Error::internal("nothing was staged"))?;
        members.iter_mut().for_each(|member| member.stopwatch.lap("stage"));

        let (id, epoch) = (log.id, staging.lease.epoch);
        let commit = |of: &Member| (Commit { epoch, ..of.commit.clone() }, of.footprint.clone());
        let group = Group { log, commits: members.iter().map(commit).collect() };
        let (_, state) = self.publish(&staging, Entry::Group(group)).await?;
        self.flushing.note_own(id);
        members.iter_mut().for_each(|member| member.stopwatch.lap("commit"));
        let verdicts = state.verdicts_of(id).ok_or_else(in_doubt)?.clone();
        Ok((rows, state, verdicts))
    }
}

/// The log segment that has `rows`, before any disk has confirmed it.
///
/// It is filed under the first point of the neighbourhood of one of its rows. That row is drawn at
/// random, so that groups which span a whole field are shared among its neighbourhoods.
pub(super) fn describe(id: SegmentId, rows: &RecordBatch, layout: &Layout) -> Segment {
    let keys = rows.column(layout.key()).as_primitive::<UInt64Type>().values();
    let drawn = keys[(fresh_id().as_u128() % keys.len() as u128) as usize];
    let logged = Footprint::of(keys.iter().copied()).for_log();
    let point = Cell::point(Cell::containing(drawn, ORDER_OF_A_NEIGHBOURHOOD).keys().start);
    Segment { log: Some(logged.into()), ..Segment::saved(id, point, rows) }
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
