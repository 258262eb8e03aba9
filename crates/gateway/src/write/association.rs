//! Committing batches together with their lasting objects.
//!
//! Such batches form [groups](super::group) of their own, whatever their size, because only a log
//! segment can leave the ids of new objects to its entry. A group is matched with the stored
//! objects, settled, stored and proposed. If an object nearby has changed meanwhile, or one of its
//! new ids has been taken, the ledger refuses it, and it is settled again with the objects as they
//! are now. Groups that keep meeting take [turns](super::turns).

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::future::{BoxFuture, FutureExt};
use futures::stream::{FuturesUnordered, StreamExt};
use skyweave_batch::{Detections, Run, Settlement, StoredObjects, new_id_in_use, settle};
use skyweave_error::{Error, Result, Stale, invalid};
use skyweave_ledger::{
    Association, Fingerprint, Footprint, IdList, Layout, NewObjects, OBJECT_ID, Publish, Spots,
    State, Target, Version,
};
use skyweave_protocol::{MOST_ROWS_OF_A_VISIT, Stopwatch};
use skyweave_runtime::workers::start;
use skyweave_sky::{Cell, Radius};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::Writer;
use super::candidates::Candidates;
use super::group::{Member, Published, Terms, lap, tell_all};
use super::object_edits::ids_in;
use super::turns::Contender;
use crate::receipt::Stored;
use crate::receipt::group_matches::BRIEF_MATCH;
use crate::receipt::head_start::HeadStart;
use crate::receipt::left::keys_in;
use crate::sorting::Sorted;

/// A batch must fit in one segment, together with the rest of its group.
const MOST_BYTES: usize = 64 << 20;

/// That limit is on what was sent. Each row has since been given a key, a place and an object, of
/// 8 bytes each. Its id and its position may each have been widened by as much.
const MOST_ADDED_BYTES_PER_ROW: usize = 40;

fn fingerprints_of(members: &[Member]) -> Vec<Fingerprint> {
    members.iter().map(|member| member.commit.fingerprint).collect()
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

/// The column of `layout` that is to have the objects.
fn object_column(layout: &Layout) -> Result<usize> {
    layout.column_of_objects().ok_or_else(|| {
        invalid!("the column '{OBJECT_ID}' is in use for something else; use associate with a new catalog")
    })
}

/// The rows of a group, and what is being found for them. That lasts through all its attempts.
struct Searching {
    rows: RecordBatch,
    /// Which of their columns is to have the objects.
    column: usize,
    /// Where they are.
    spots: Spots,
    known: Candidates,
    first_search: Option<BoxFuture<'static, Result<Candidates>>>,
    head_start: Option<HeadStart>,
}

/// What a group's entry says of its objects, the log segments of their new states and of the
/// tombstones of their old ones, and its own rows with their objects.
type Settled = (NewObjects, [RecordBatch; 2], RecordBatch);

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
        terms: &Terms,
        asked: &Association,
        mut members: Vec<Member>,
    ) {
        lap(&mut members, "gather");
        let mut groups = vec![members];
        while let Some(mut members) = groups.pop() {
            let may_be_of_one = |error: &Error| {
                matches!(error, Error::InvalidInput(_) | Error::Conflict(_))
                    || error.what_is_stale() == Some(Stale::Group)
            };
            match self.associate(terms, asked, &mut members).await {
                Ok(Some(published)) => self.announce(terms, members, published).await,
                Ok(None) => {}
                Err(error) if members.len() > 1 && may_be_of_one(&error) => {
                    groups.extend([members.split_off(members.len() / 2), members]);
                }
                Err(error) => tell_all(members, &error),
            }
        }
    }

    /// Publishes the `members` that it leaves in place, if it leaves any. The others have been told
    /// their verdicts, or their senders have gone.
    async fn associate(
        self: &Arc<Self>,
        terms: &Terms,
        asked: &Association,
        members: &mut Vec<Member>,
    ) -> Result<Option<(Published, Option<HeadStart>)>> {
        let (rows, mut count) = (self.rows_of(members).await?, members.len());
        let (radius, spots) = (asked.radius, Spots::of(keys_in(&rows), asked.radius));
        let mut group = self.begin_searches(terms, (radius, &spots), members, rows)?;
        let mut contender =
            Contender::enter(self, &terms.catalog, fingerprints_of(members), spots).await;
        loop {
            contender.await_turn().await?;
            lap(members, "turn");
            members.retain(|member| !member.verdict.is_closed());
            if members.is_empty() {
                return Ok(None);
            } else if members.len() < count {
                let rows = self.rows_of(members).await?;
                group = self.begin_searches(terms, (radius, &group.spots), members, rows)?;
                count = members.len();
            }
            let _lease = self.view.roster.lease(&self.view.roster.ledger.known());
            let (objects, logs, rows) = tokio::select! {
                biased;
                settled = self.find_objects(terms, asked, &mut group, contender.turn.id) => settled?,
                () = self.until_deserted(&terms.catalog, members) => continue,
            };
            lap(members, "associate");
            let (staging, entry) =
                self.stage_group(terms, members, &rows, Some((objects, logs))).await?;
            let refusal = match self.publish_group(&staging, entry.clone(), rows).await {
                Err(error)
                    if matches!(error.what_is_stale(), Some(Stale::Objects | Stale::Group)) =>
                {
                    error
                }
                published => {
                    return Ok(Some((published?, group.head_start)));
                }
            };
            metrics::counter!("skyweave_associations_redone_total").increment(1);
            self.dismiss_foregone(&entry, members);
            match members.len() {
                0 => return Ok(None),
                left if left < count => {}
                _ if refusal.what_is_stale() == Some(Stale::Group) => return Err(refusal),
                _ => contender.note_defeat(fingerprints_of(members))?,
            }
            // An id may come into use anywhere. So if the group has to queue, it does so for the whole sky.
            if let Some(new) = &entry.objects
                && self.view.roster.ledger.known().may_have_taken_names(&terms.catalog, new)?
            {
                contender.turn.spots = Spots::everywhere();
            }
        }
    }

    /// Begins to search for the objects and the tables of `members`, which needs no turn.
    fn begin_searches(
        self: &Arc<Self>,
        terms: &Terms,
        (radius, spots): (Radius, &Spots),
        members: &[Member],
        rows: RecordBatch,
    ) -> Result<Searching> {
        let column = object_column(&terms.layout)?;
        let known = Candidates::new((&rows, &terms.layout), &terms.catalog, radius);
        let (writer, mut found, around) = (self.clone(), known.clone(), spots.clone());
        let first_search = start(async move {
            writer.try_finding(&mut found, &around, &writer.view.roster.ledger.known()).await?;
            Ok(found)
        });
        // The tables go in a request of their own, for a costly one must not hold up the commit.
        let head_start = self.start_matching(terms, members, (&rows, Some(column)));
        Ok(Searching {
            rows,
            column,
            spots: spots.clone(),
            known,
            first_search: Some(first_search.boxed()),
            head_start,
        })
    }

    /// Gives each row of `group` one of the objects that are known now, or a new one.
    async fn find_objects(
        &self,
        terms: &Terms,
        asked: &Association,
        group: &mut Searching,
        turn: u128,
    ) -> Result<Settled> {
        if let Some(search) = group.first_search.take() {
            group.known = search.await?;
        }
        let state = self.view.roster.ledger.known();
        match self.settle_in(&state, terms, asked, group, turn).await {
            // A stale state may not refuse a batch.
            Err(refusal) if !refusal.may_pass() => match self.view.roster.latest().await? {
                latest if latest.version() == state.version() => Err(refusal),
                latest => self.settle_in(&latest, terms, asked, group, turn).await,
            },
            settled => settled,
        }
    }

    async fn settle_in(
        &self,
        state: &State,
        Terms { catalog, layout, .. }: &Terms,
        asked: &Association,
        Searching { rows, column, known, spots, .. }: &mut Searching,
        turn: u128,
    ) -> Result<Settled> {
        self.find(known, spots, state).await?;
        let founders = match asked.options.as_ref().and_then(|options| options.found_where.as_ref())
        {
            Some(condition) => {
                Some(self.receipts.task_of_founders((catalog, layout), condition).await?)
            }
            None => None,
        };
        let rules = state.catalogs.rules_for_visit(catalog, asked.rules());
        let (radius, column) = (asked.radius, *column);
        let companion = state.catalogs.companion(catalog, state.version());
        let none = match companion {
            Some(objects) => StoredObjects::none(&objects.layout, objects.is_tallied()),
            None => StoredObjects::none(
                &Layout::of_objects(Radius::ZERO, rules.is_some()),
                rules.is_some(),
            ),
        };
        let left_out = companion.filter(|it| it.is_tallied()).zip(known.bytes_left_out);
        let (log, layout, known, spots) =
            (rows.clone(), layout.clone(), known.clone(), spots.clone());
        let if_named = companion.filter(|_| rules.as_ref().is_some_and(|it| it.new_id.is_some()));
        let earlier = if_named.cloned();
        let matched_at = state.version();
        let settled = move || {
            let may_found = founders.map(|task| task.passing(&log)).transpose()?;
            let (near, stored) = known.listed(none)?;
            let (may_found, usual) = (may_found.as_deref(), Arc::default());
            let detections = Detections {
                log: &log,
                layout: &layout,
                radius,
                rules: rules.as_ref().unwrap_or(&usual),
                may_found,
            };
            let Settlement { objects, floor, states, tombstones, named, founded_counts, changes } =
                settle(detections, &near, &stored)?;
            let mut disturbed = [keys_in(&states), keys_in(&tombstones)].concat();
            disturbed.sort();
            let new = NewObjects {
                column,
                founded: None,
                founded_counts,
                founded_at: Spots::of(&disturbed, radius),
                matched_at,
                spots,
                turn,
                rules,
                changes,
                floor,
                tombstones: None,
                named,
            };
            let doubtful = match earlier {
                Some(objects) => objects.ids_used_after(&new.named_ids()?, Version(0)),
                None => Vec::new(),
            };
            let (schema, mut columns, _) = log.into_parts();
            columns[column] = objects;
            let rows = RecordBatch::try_new(schema, columns).map_err(Error::internal)?;
            Ok(((new, [states, tombstones], rows), doubtful))
        };
        let (mut settled, doubtful) = self.view.workers.lane(true).compute(settled).await?;
        if let Some((objects, bytes)) = left_out {
            let (new, [states, _], _) = &mut settled;
            let lean = (states.clone(), new.floor);
            *states = Box::pin(self.with_own_columns(lean, (state, objects), bytes)).await?;
        }
        // The other ids had never been used by `state`. The ledger knows of any that have been since.
        if let Some(column) = asked.rules().and_then(|rules| rules.new_id.as_ref())
            && let Some(objects) = companion.filter(|_| !doubtful.is_empty())
        {
            metrics::counter!("skyweave_new_id_look_ups_total").increment(1);
            let ids = IdList::of_integers(doubtful.clone())?;
            let found = self.rows_with_ids((state, objects), (&ids, Version(0)), &[0]).await?;
            let in_use = match ids_in(&found).first() {
                Some(&id) => Some(id),
                None => self.id_of_withdrawn_object(state, &objects.name, &doubtful).await?,
            };
            in_use.map_or(Ok(()), |id| Err(new_id_in_use(column, id)))?;
        }
        Ok(settled)
    }

    /// Gives their verdicts to the `members` that are void, or that another gateway has stored.
    /// The ledger has just judged their `entry`, so what is known of it is newer than their calls.
    fn dismiss_foregone(&self, entry: &Publish, members: &mut Vec<Member>) {
        let state = self.view.roster.ledger.known();
        for member in std::mem::take(members) {
            let Some(verdict) = state.foregone_verdict(entry, &member.commit) else {
                members.push(member);
                continue;
            };
            let rows = member.commit.fingerprint.rows;
            let stored = verdict.map(|version| Stored::new(state.clone(), version, rows));
            let _ = member.verdict.send((stored, member.stopwatch));
        }
    }

    /// Ends once a long search for objects has lost the sender of one of its `members`, or one is cancelled.
    async fn until_deserted(&self, catalog: &str, members: &mut [Member]) {
        sleep(BRIEF_MATCH).await;
        let each = FuturesUnordered::new();
        for member in members {
            each.push(self.until_unwanted(catalog, member));
        }
        each.take(1).count().await;
    }

    /// Ends once nobody waits for the verdict of `member`.
    async fn until_unwanted(&self, catalog: &str, Member { commit, verdict, .. }: &mut Member) {
        let work = || format!("associate batch '{}' of {catalog}", commit.key);
        tokio::select! {
            biased;
            () = verdict.closed() => {}
            cancelled = self.desk.until_cancelled(commit.author.as_ref(), work) => {
                let verdict = std::mem::replace(verdict, oneshot::channel().0);
                let _ = verdict.send((Err(cancelled), Stopwatch::start()));
            }
        }
    }
}
