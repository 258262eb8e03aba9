//! Finding the stored objects that are near the rows of a group, for its [association](super::association).
//!
//! Objects never move or go. So they are searched for as soon as the group leaves, and each attempt
//! only adds those that have been founded nearby since.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, UInt64Array};
use arrow::datatypes::{Float64Type, Int64Type};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_batch::{Candidate, ColumnNames, check_candidates};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Catalog, Layout, Match, OwnerId, Spots, State, Version, Versions};
use skyweave_protocol::{Heading, Rows, Stopwatch, Want};
use skyweave_query::{Query, Source, Task};
use skyweave_sky::{Position, Radius};

use super::Writer;
use crate::read::query::Reading;
use crate::receipt::left::Left;
use crate::receipt::search::{Found, Search};

/// More rows are better shared among many cores than sent in few requests.
const MOST_ROWS_AT_ONCE: usize = 50_000;

/// Rows that want objects of a catalog, and the pairs with those that have been found so far.
#[derive(Clone)]
pub(super) struct Candidates {
    catalog: String,
    radius: Radius,
    /// The rows with the columns of an object, and with their numbers for ids.
    left: Vec<ArrayRef>,
    /// The companion that has been searched, and up to which version.
    searched: Option<(OwnerId, Version)>,
    pairs: Vec<RecordBatch>,
}

impl Candidates {
    /// None so far for the rows of `log`.
    pub(super) fn new(
        (log, layout): (&RecordBatch, &Layout),
        catalog: &str,
        radius: Radius,
    ) -> Self {
        let mut left: Vec<ArrayRef> =
            vec![Arc::new(Int64Array::from_iter_values(0..log.num_rows() as i64))];
        let others = [layout.ra, layout.dec, layout.key(), layout.place()];
        left.extend(others.map(|column| log.column(column).clone()));
        left.push(Arc::new(UInt64Array::from_value(0, log.num_rows())));
        Self { catalog: catalog.to_owned(), radius, left, searched: None, pairs: Vec::new() }
    }

    /// Every pair of a row and an object that has been found.
    pub(super) fn listed(&self) -> Result<Vec<Candidate>> {
        let mut candidates = Vec::new();
        for pairs in &self.pairs {
            let [rows, ids] = [0, 1].map(|at| pairs.column(at).as_primitive::<Int64Type>());
            let [ra, dec] = [3, 4].map(|at| pairs.column(at).as_primitive::<Float64Type>());
            for pair in 0..pairs.num_rows() {
                let (row, object) = (rows.value(pair) as u32, ids.value(pair));
                let position = Position::new(ra.value(pair), dec.value(pair))?;
                candidates.push(Candidate { row, object, position });
            }
        }
        Ok(candidates)
    }

    fn add(&mut self, pairs: Vec<RecordBatch>) -> Result<()> {
        self.pairs.extend(pairs);
        check_candidates(self.pairs.iter().map(RecordBatch::num_rows).sum())
    }
}

impl Writer {
    /// Makes `known` all the candidates that `state` has for rows at these `spots`, if the short cut can.
    /// If not, it leaves them as they were.
    pub(super) async fn try_finding(
        &self,
        known: &mut Candidates,
        spots: &Spots,
        state: &State,
    ) -> Result<bool> {
        let (version, catalog) = (state.version(), &known.catalog);
        let objects = state.catalogs.companion(catalog, version);
        let since = known.searched.filter(|&(id, _)| objects.is_some_and(|of| of.id() == id));
        let since = since.map(|(_, searched)| searched);
        let is_changed =
            |of: &&Catalog| since.is_none_or(|it| state.may_have_founded_near(of, spots, it));
        let found = match objects.filter(is_changed) {
            Some(objects) => {
                self.pairs_at_once(known, (objects, since), state).await.unwrap_or_default()
            }
            None => Some(Vec::new()),
        };
        let Some(pairs) = found else { return Ok(false) };
        if since.is_none() {
            known.pairs.clear();
        }
        known.searched = objects.map(|of| (of.id(), version));
        known.add(pairs).map(|()| true)
    }

    /// The same, however many they are.
    pub(super) async fn find(
        &self,
        known: &mut Candidates,
        spots: &Spots,
        state: &State,
    ) -> Result<()> {
        if !self.try_finding(known, spots, state).await?
            && let Some(objects) = state.catalogs.companion(&known.catalog, state.version())
        {
            let task = self.task_for(known, objects).await?;
            let mut batches = self.pairs_by_query(&task, &known.left, objects, state).await?;
            (known.searched, known.pairs) = (None, Vec::new());
            while let Some(pairs) = batches.try_next().await? {
                known.add(pairs)?;
            }
            known.searched = Some((objects.id(), state.version()));
        }
        Ok(())
    }

    async fn task_for(&self, known: &Candidates, objects: &Catalog) -> Result<Arc<Task>> {
        let columns = vec!["right_ra".into(), "right_dec".into()];
        let wanted = Match { columns, ..Match::all_pairs(&objects.name, known.radius) };
        self.receipts.task_of(&known.catalog, &wanted, [&objects.layout; 2]).await
    }

    /// The pairs with those `objects` that were founded `since` some version, unless they are too many.
    async fn pairs_at_once(
        &self,
        known: &Candidates,
        (objects, since): (&Catalog, Option<Version>),
        state: &State,
    ) -> Result<Found> {
        if known.left[0].len() > MOST_ROWS_AT_ONCE {
            return Ok(None);
        }
        let (version, mut right) =
            (state.version(), state.catalogs.rows_at(objects, state.version()));
        if let Some(since) = since {
            right.versions = Versions { oldest: Version(since.0 + 1), newest: version };
        }
        let (task, shapes) =
            (self.task_for(known, objects).await?.for_group()?, Default::default());
        let search =
            Search { task, versions: vec![version], shapes, right, is_supplement: since.is_some() };
        let mut left = Left::counted_from(version, known.left.clone());
        let ticket = self.desk.issue_for_receipt(None);
        let Some(planned) = self.receipts.plan_search(&mut left, search, (state, &ticket)).await?
        else {
            return Ok(None);
        };
        Ok(self.receipts.search(vec![planned]).await?.0.pop().flatten())
    }

    /// The same as the match of an upload, which bears any number of pairs, and nodes that fail.
    async fn pairs_by_query(
        &self,
        task: &Task,
        left: &[ArrayRef],
        objects: &Catalog,
        state: &State,
    ) -> Result<BoxStream<'static, Result<Vec<RecordBatch>>>> {
        metrics::counter!("skyweave_matches_alone_total").increment(1);
        let (schema, version) = (objects.layout.schema.clone(), state.version());
        let rows = RecordBatch::try_new(schema.clone(), left[..objects.layout.key()].to_vec());
        let batches = stream::iter([rows.map_err(Error::internal)]).boxed();
        let [id, ra, dec] = [0, 1, 2].map(|column| Some(schema.field(column).name().clone()));
        let names = ColumnNames { id, ra, dec, ..ColumnNames::default() };
        let heading = Heading { schema, names };

        let query = Query { left: Source::Upload(0), ..task.binding().query.clone() };
        let (ticket, want) = (self.desk.issue_for_receipt(None), Want::Rows);
        let headings = std::slice::from_ref(&heading);
        let (task, _) = self.reader.bind(query, headings, (state, version), want, &ticket).await?;
        let reading = Reading { state, version, want, missing: &[] };
        let uploads = vec![Rows { heading, batches }];
        let replies =
            self.reader.run_task(task.into(), uploads, reading, ticket, Stopwatch::start());
        Ok(replies.await?.replies().map_ok(|reply| reply.batches).boxed())
    }
}
