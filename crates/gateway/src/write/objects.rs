//! What a batch that asks for objects needs before and after its [association](super::association):
//! a column for them, the candidates among the stored ones, and the table for its receipt.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::{DataType, Field, Float64Type, Int64Type, Schema, SchemaRef, UInt64Type};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_batch::{Candidate, ColumnNames, check_candidates};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Catalog, Layout, Match, OBJECT_ID, State, Versions};
use skyweave_protocol::{Heading, Ingest, Objects, Rows, Stopwatch, Want};
use skyweave_query::{Carried, Plan, Query, Source, Task};
use skyweave_sky::{Position, Radius};
use skyweave_store::nameless;

use super::Writer;
use crate::read::query::Reading;
use crate::receipt::together::Matching;

const WIDEST_RADIUS_ARCSEC: f64 = 300.0;

/// More rows are better shared among many cores than sent in few requests.
const MOST_ROWS_AT_ONCE: usize = 50_000;

/// The `rows` of `ingest`, with a last column for their objects if it asks for those. The column
/// has zeros until the commit, so a batch's fingerprint depends only on what was sent.
pub(super) fn with_object_column(ingest: &Ingest, rows: Rows) -> Result<Rows> {
    let Some(radius) = ingest.associate else { return Ok(rows) };
    if ingest.part.is_some() {
        return Err(invalid!(
            "associate is not supported for a load in parts; send each part as a batch of its own"
        ));
    }
    if radius.angle() > Radius::from_arcsec(WIDEST_RADIUS_ARCSEC)?.angle() {
        return Err(invalid!(
            "associate takes a radius of up to {WIDEST_RADIUS_ARCSEC} arcseconds"
        ));
    }
    let Rows { heading: Heading { schema, names }, batches } = rows;
    if let Some(own) = schema.fields().iter().find(|of| of.name().eq_ignore_ascii_case(OBJECT_ID)) {
        return Err(invalid!(
            "associate adds the column '{OBJECT_ID}', but the table has '{}'; rename that",
            own.name()
        ));
    }
    let extend = |batch: Result<RecordBatch>| {
        let (schema, mut columns, rows) = batch?.into_parts();
        columns.push(Arc::new(Int64Array::from_value(0, super::association::check_rows(rows)?)));
        RecordBatch::try_new(extended(&schema), columns).map_err(Error::internal)
    };
    let heading = Heading { schema: extended(&schema), names };
    Ok(Rows { heading, batches: batches.map(extend).boxed() })
}

fn extended(schema: &Schema) -> SchemaRef {
    let mut fields = schema.fields().to_vec();
    fields.push(Field::new(OBJECT_ID, DataType::Int64, true).into());
    Schema::new_with_metadata(fields, schema.metadata().clone()).into()
}

/// For each of the `count` batches of `log`, its ids with those of its `objects`.
pub(super) fn tables_of(
    log: &RecordBatch,
    layout: &Layout,
    objects: &ArrayRef,
    count: usize,
) -> Result<Vec<Objects>> {
    let mut each = vec![Vec::new(); count];
    let numbers = log.column(layout.version()).as_primitive::<UInt64Type>().values();
    (0_u32..).zip(numbers).for_each(|(row, &number)| each[number as usize].push(row));
    let table = |rows: Vec<u32>| {
        let rows = UInt32Array::from(rows);
        let pick = |column| take(column, &rows, None).map_err(Error::internal);
        Objects::unread(layout).with(pick(log.column(layout.id))?, pick(objects)?)
    };
    each.into_iter().map(table).collect()
}

impl Writer {
    /// Every pair of a row of `log` and an object that `catalog` has in `state`.
    pub(super) async fn candidates(
        &self,
        (log, layout): (&RecordBatch, &Layout),
        (catalog, radius): (&str, Radius),
        state: &State,
    ) -> Result<Vec<Candidate>> {
        let mut candidates = Vec::new();
        let Some(objects) = state.catalogs.companion(catalog, state.version()) else {
            return Ok(candidates);
        };
        // The rows are given the columns of an object, with their numbers for ids.
        let numbers = Arc::new(Int64Array::from_iter_values(0..log.num_rows() as i64));
        let others = [layout.ra, layout.dec, layout.key(), layout.place(), layout.version()];
        let mut left: Vec<ArrayRef> = vec![numbers];
        left.extend(others.map(|column| log.column(column).clone()));
        let columns = vec!["right_ra".into(), "right_dec".into()];
        let wanted = Match { columns, ..Match::all_pairs(&objects.name, radius) };
        let task = self.receipts.task_of(catalog, &wanted, [&objects.layout; 2]).await?;

        let mut batches = match self.pairs_at_once(&task, &left, objects, state).await {
            Ok(Some(pairs)) => stream::iter([Ok(vec![pairs])]).boxed(),
            Ok(None) | Err(_) => self.pairs_by_query(&task, &left, objects, state).await?,
        };
        while let Some(batches) = batches.try_next().await? {
            for pairs in batches {
                check_candidates(candidates.len() + pairs.num_rows())?;
                let [rows, ids] = [0, 1].map(|at| pairs.column(at).as_primitive::<Int64Type>());
                let [ra, dec] = [3, 4].map(|at| pairs.column(at).as_primitive::<Float64Type>());
                for pair in 0..pairs.num_rows() {
                    let (row, object) = (rows.value(pair) as u32, ids.value(pair));
                    let position = Position::new(ra.value(pair), dec.value(pair))?;
                    candidates.push(Candidate { row, object, position });
                }
            }
        }
        Ok(candidates)
    }

    /// The pairs from one request to each node, as a group's are found, unless they are too many.
    async fn pairs_at_once(
        &self,
        task: &Arc<Task>,
        left: &[ArrayRef],
        objects: &Catalog,
        state: &State,
    ) -> Result<Option<RecordBatch>> {
        if left[0].len() > MOST_ROWS_AT_ONCE {
            return Ok(None);
        }
        let columns = task.columns_carried().into_iter().chain(objects.layout.key()..left.len());
        let rows = nameless(columns.map(|column| left[column].clone()).collect())?;
        let at_home = Carried::at_home(&rows, Versions::only(state.version()), &state.tiling);
        let sources = vec![at_home.snapshot.clone(), objects.at(state.version())];
        let plan = Plan { task: task.clone(), tiling: state.tiling.clone(), sources };
        if plan.wide_radius().is_some() {
            return Ok(None);
        }
        let job = self.reader.job(plan, state, self.desk.issue_for_receipt(None));
        let matching = Matching::new(job, &at_home.cells(), at_home.into());
        Ok(self.receipts.match_together(vec![matching]).await?.0.pop().flatten())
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
