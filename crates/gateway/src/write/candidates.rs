//! Finding the stored objects that are near the rows of a group, for its [association](super::association).
//!
//! They are searched for as soon as the group leaves. A later attempt keeps those if nothing nearby has
//! changed, and only adds to them if objects have only been founded. Otherwise it searches afresh.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, UInt64Array};
use arrow::compute::concat;
use arrow::datatypes::Int64Type;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_batch::{ColumnNames, StoredObjects, check_candidates};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Catalog, Layout, Match, OwnerId, Spots, State, TALLIES, Version, Versions};
use skyweave_protocol::{Heading, Rows, Stopwatch, Want};
use skyweave_query::{Query, Source, Task};
use skyweave_sky::Radius;
use skyweave_store::{Lazy, batch_bytes};

use super::Writer;
use crate::read::query::Reading;
use crate::receipt::left::Left;
use crate::receipt::search::{Found, Search};

/// More rows are better shared among many cores than sent in few requests.
const MOST_ROWS_AT_ONCE: usize = 50_000;

/// The most that the pairs may take with all their objects' columns.
pub(super) const MOST_BYTES: usize = 512 << 20;

/// An object is settled by its id, its position and its tallies, which are its first columns.
pub(super) const LEAN_COLUMNS: usize = 3 + TALLIES.len();

/// The columns that rows are searched with. Tasks are kept by the address of this.
static LEFT: Lazy<Arc<Layout>> = Lazy::new(|| Layout::of_objects(Radius::ZERO, false).into());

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
    /// About how many bytes an object has, if the pairs leave out [its own columns](super::own_columns).
    pub(super) bytes_left_out: Option<usize>,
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
        Self {
            catalog: catalog.to_owned(),
            radius,
            left,
            searched: None,
            pairs: Vec::new(),
            bytes_left_out: None,
        }
    }

    /// The row and the object of every pair that has been found. The objects have the columns of `none`.
    pub(super) fn listed(&self, mut none: StoredObjects) -> Result<(Vec<i64>, StoredObjects)> {
        let rows =
            self.pairs.iter().flat_map(|it| it.column(0).as_primitive::<Int64Type>().values());
        // A pair has the two ids and the separation first. Only tallied objects are ever written again.
        if none.is_tallied && self.bytes_left_out.is_some() {
            none.columns.truncate(LEAN_COLUMNS);
        }
        let places = match none.is_tallied && self.bytes_left_out.is_none() {
            true => Vec::from_iter(3..3 + none.columns.len()),
            false => Vec::from_iter(
                [1].into_iter().chain(3..2 + if none.is_tallied { LEAN_COLUMNS } else { 3 }),
            ),
        };
        for (column, place) in
            none.columns.iter_mut().zip(places).filter(|_| !self.pairs.is_empty())
        {
            let pieces =
                Vec::from_iter(self.pairs.iter().map(|pairs| pairs.column(place).as_ref()));
            *column = concat(&pieces).map_err(Error::internal)?;
        }
        Ok((rows.copied().collect(), none))
    }

    /// Gives false if the objects turn out to be too wide. The search must then begin again.
    fn add(&mut self, pairs: Vec<RecordBatch>) -> Result<bool> {
        self.pairs.extend(pairs);
        let count = self.pairs.iter().map(RecordBatch::num_rows).sum();
        check_candidates(count)?;
        let bytes: usize = self.pairs.iter().map(batch_bytes).sum();
        let is_too_wide = bytes > MOST_BYTES && self.bytes_left_out.is_none();
        if is_too_wide {
            (self.searched, self.pairs) = (None, Vec::new());
            self.bytes_left_out = Some(bytes / count.max(1));
        }
        Ok(!is_too_wide)
    }
}

impl Writer {
    /// Makes `known` all the candidates that `state` has for rows at these `spots`, if the short cut can.
    /// If not, it leaves them as they were, or with none.
    pub(super) async fn try_finding(
        &self,
        known: &mut Candidates,
        spots: &Spots,
        state: &State,
    ) -> Result<bool> {
        let (version, catalog) = (state.version(), &known.catalog);
        let objects = state.catalogs.companion(catalog, version);
        let before = objects.zip(known.searched).and_then(|(objects, (id, since))| {
            let is_same =
                objects.id() == id && objects.shapes.at(since) == objects.shapes.at(version);
            is_same.then_some((objects, since))
        });
        if before
            .is_some_and(|(objects, since)| !state.may_have_changed_near(objects, spots, since))
        {
            known.searched = objects.map(|of| (of.id(), version));
            return Ok(true);
        }
        let since = before
            .filter(|(of, since)| of.has_only_gained(*since, version))
            .map(|(_, since)| since);
        let found = match objects {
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
        known.add(pairs)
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
            'search: loop {
                let task = self.task_for(known, objects).await?;
                let mut batches = self.pairs_by_query(&task, &known.left, state).await?;
                (known.searched, known.pairs) = (None, Vec::new());
                while let Some(pairs) = batches.try_next().await? {
                    if !known.add(pairs)? {
                        continue 'search;
                    }
                }
                break;
            }
            known.searched = Some((objects.id(), state.version()));
        }
        Ok(())
    }

    async fn task_for(&self, known: &Candidates, objects: &Catalog) -> Result<Arc<Task>> {
        let names = match (objects.is_tallied(), known.bytes_left_out) {
            (true, None) => vec!["*"],
            (true, Some(_)) => [&["ra", "dec"][..], &TALLIES].concat(),
            (false, _) => vec!["ra", "dec"],
        };
        let columns = names.iter().map(|name| format!("right.{name}")).collect();
        let wanted = Match { columns, ..Match::all_pairs(&objects.name, known.radius) };
        self.receipts.task_of(&known.catalog, &wanted, [&LEFT, &objects.layout]).await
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
        state: &State,
    ) -> Result<BoxStream<'static, Result<Vec<RecordBatch>>>> {
        metrics::counter!("skyweave_matches_alone_total").increment(1);
        let (schema, version) = (LEFT.schema.clone(), state.version());
        let rows = RecordBatch::try_new(schema.clone(), left[..LEFT.key()].to_vec());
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
