//! The leaf of a physical plan: a task, whose pieces come from the nodes as one partition.

use std::fmt;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use datafusion::common::Result as SqlResult;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{EquivalenceProperties, Partitioning, PhysicalExpr};
use datafusion::physical_plan::coop::make_cooperative;
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType, SchedulingType};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, displayable,
};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_protocol::Reply;
use skyweave_query::{
    Binding, Find, Keep, Output, Side, Stage, Task, Test, carry, execute_paced, explain, relabel,
};

use super::Scan;
use super::operand::Origin;
use crate::estimate::Survey;
use crate::tap::Keys;
use crate::upload::copied_in_batches;

#[derive(Clone, Debug)]
pub(crate) struct CellsExec {
    pub(crate) scan: Scan,
    binding: Binding,
    /// The plan of each of the scan's feeds. They are finished, so the optimiser is not shown them.
    pub(crate) fed: Vec<Arc<dyn ExecutionPlan>>,
    /// What the nodes do to each piece, down to a leaf that stands for its rows.
    pub(super) stage: Arc<dyn ExecutionPlan>,
    /// Whether each piece is only counted, and becomes one row with that count in every column.
    pub(super) is_tally: bool,
    /// The only keys that the join above has any use for, once it knows them.
    pub(super) keys: Option<Arc<Keys>>,
    /// Its place among the statement's leaves.
    number: usize,
    properties: Arc<PlanProperties>,
}

impl CellsExec {
    pub(super) fn new(
        scan: Scan,
        binding: Binding,
        fed: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Self> {
        let outputs = binding.pushdown.as_ref().map_or(&[][..], |pushdown| &pushdown.outputs);
        let schema = Output::schema(outputs, &binding.layouts)?;
        let number = scan.context.progress.borrow().len();
        scan.context.progress.send_modify(|leaves| leaves.push(0.0));
        let properties = properties(EquivalenceProperties::new(schema.clone()));
        let stage = Arc::new(EmptyExec::new(schema));
        Ok(Self { scan, binding, fed, stage, is_tally: false, keys: None, number, properties })
    }

    /// A leaf that gives what `operator` made of this one's rows. Nothing else changes yet.
    pub(super) fn in_place_of(&self, operator: &dyn ExecutionPlan) -> Self {
        Self { properties: properties(operator.properties().eq_properties.clone()), ..self.clone() }
    }

    pub(super) fn has_stage(&self) -> bool {
        !self.stage.children().is_empty()
    }

    pub(crate) fn task(&self) -> Result<Task> {
        let (mut binding, mut stage) = (self.binding.clone(), self.stage.clone());
        let on_stage = |keys: &Arc<Keys>| keys.test(keys.probing().clone(), &stage.schema());
        if let Some((filter, pushdown)) = self.filter_by_keys().zip(binding.pushdown.as_mut()) {
            pushdown.filters.insert(0, filter);
        } else if let Some(wanted) = self.keys.as_ref().and_then(on_stage) {
            let filtered: Arc<dyn ExecutionPlan> =
                Arc::new(FilterExec::try_new(wanted, stage.clone()).map_err(explain)?);
            if Stage::new(filtered.clone()).is_ok() {
                stage = filtered;
            }
        }
        if stage.children().is_empty() {
            binding.is_count = self.is_tally || stage.schema().fields().is_empty();
        } else if let Some(pushdown) = &mut binding.pushdown {
            pushdown.stage = Some(Stage::new(stage)?);
        }
        Task::new(binding)
    }

    /// A filter that lets only the join's keys through, if they are a stored column. The nodes then read
    /// only the blocks that may have them, as for any look-up.
    fn filter_by_keys(&self) -> Option<(Side, Test)> {
        let keys = self.keys.as_ref()?;
        let place = place_below(&self.stage, keys.probing())?;
        let output = self.binding.pushdown.as_ref()?.outputs[place];
        let Output::Column(side, _) = output else { return None };
        // Without its partners, a left row could get others, or come out as unmatched.
        let join = self.binding.query.join.as_ref();
        if side == Side::Right && join.is_some_and(|join| !join.is_every_pair()) {
            return None;
        }
        let schema = Output::schema(&[output], &self.binding.layouts).ok()?;
        let test = keys.test(Arc::new(Column::new(schema.field(0).name(), 0)), &schema)?;
        Some((side, Test::new(&test, vec![output], &schema).ok()?))
    }

    /// The task's replies. Nothing begins until they are first asked for.
    pub(crate) fn replies(&self, context: Arc<TaskContext>) -> BoxStream<'static, Result<Reply>> {
        let leaf = self.clone();
        let begin = async move {
            let mut uploads = Vec::new();
            for (feed, plan) in leaf.scan.feeds().zip(&leaf.fed) {
                uploads.push(
                    feed.clone().rows(execute_paced(plan.clone(), &context).map_err(explain)?),
                );
            }
            let (statement, number) = (leaf.scan.context.clone(), leaf.number);
            let replies = statement.cluster.clone().answer(Arc::new(leaf.task()?), uploads);
            Ok::<_, Error>(replies.inspect_ok(move |reply| {
                statement.progress.send_modify(|leaves| leaves[number] = reply.progress);
            }))
        };
        stream::once(begin).try_flatten().boxed()
    }

    /// Lines for `EXPLAIN`: what the nodes do besides reading, from first to last.
    pub(crate) fn on_nodes(&self) -> Vec<String> {
        let all = |conditions: &[_]| {
            Vec::from_iter(conditions.iter().map(ToString::to_string)).join(" AND ")
        };
        let filter = |side| (format!("{side} rows"), all(&self.scan.conditions(side).1));
        let tests =
            self.scan.matching.iter().map(|matching| ("pairs".to_owned(), all(&matching.tests)));
        let tests = [Side::Left, Side::Right].map(filter).into_iter().chain(tests);
        let tests = tests.filter(|(_, test)| !test.is_empty());
        let mut lines: Vec<_> = tests.map(|(of, test)| format!("keep {of} where {test}")).collect();
        let stage = displayable(&*self.stage).indent(false).to_string();
        lines.extend(stage.lines().rev().skip(1).map(|line| line.trim().to_owned()));
        lines.extend(
            self.keys
                .iter()
                .map(|_| "keep the keys of the join's other side, if they are few".to_owned()),
        );
        lines.extend(self.is_tally.then(|| "count".to_owned()));
        lines
    }
}

/// Which column of a piece `value` is, if it comes through the filters and projections of `stage`.
fn place_below(stage: &Arc<dyn ExecutionPlan>, value: &Arc<dyn PhysicalExpr>) -> Option<usize> {
    let place = value.downcast_ref::<Column>()?.index();
    let [input] = stage.children()[..] else { return Some(place) };
    if let Some(projection) = stage.downcast_ref::<ProjectionExec>() {
        return place_below(input, &projection.expr()[place].expr);
    }
    let filter = stage.downcast_ref::<FilterExec>()?;
    (filter.projection().is_none() && filter.fetch().is_none())
        .then(|| place_below(input, value))?
}

fn properties(equivalences: EquivalenceProperties) -> Arc<PlanProperties> {
    let (one, emission) = (Partitioning::UnknownPartitioning(1), EmissionType::Incremental);
    let properties = PlanProperties::new(equivalences, one, emission, Boundedness::Bounded);
    Arc::new(properties.with_scheduling_type(SchedulingType::Cooperative))
}

/// The rows of a piece as one batch, whether they were built or only counted.
fn rows_of(reply: Reply, schema: &SchemaRef, is_tally: bool) -> SqlResult<Vec<RecordBatch>> {
    if is_tally {
        let count: ArrayRef = Arc::new(Int64Array::from(vec![reply.rows as i64]));
        return Ok(vec![RecordBatch::try_new(schema.clone(), vec![count; schema.fields().len()])?]);
    }
    if schema.fields().is_empty() {
        let options = RecordBatchOptions::new().with_row_count(Some(reply.rows as usize));
        return Ok(vec![RecordBatch::try_new_with_options(schema.clone(), Vec::new(), &options)?]);
    }
    reply.batches.iter().map(|batch| relabel(batch, schema)).collect()
}

impl ExecutionPlan for CellsExec {
    fn name(&self) -> &str {
        "CellsExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> SqlResult<TreeNodeRecursion>,
    ) -> SqlResult<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        _: Vec<Arc<dyn ExecutionPlan>>,
    ) -> SqlResult<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> SqlResult<SendableRecordBatchStream> {
        let (schema, is_tally) = (self.schema(), self.is_tally);
        let batches = move |reply: Result<Reply>| {
            let rows = rows_of(reply?, &schema, is_tally).map_err(Error::internal)?;
            Ok::<_, Error>(stream::iter(rows.into_iter().flat_map(copied_in_batches)))
        };
        let batches = self.replies(context).map(batches).try_flatten().map_err(carry);
        Ok(make_cooperative(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches))))
    }
}

impl DisplayAs for CellsExec {
    fn fmt_as(&self, _: DisplayFormatType, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = |side: Side| match &self.scan.origins[side as usize] {
            Origin::Catalog(name, _) => name,
            Origin::Fed(_) => "(fed rows)",
        };
        match &self.scan.matching {
            None => write!(out, "CellsExec: search {}", name(Side::Left))?,
            Some(matching) => {
                let kind = match (matching.find, matching.keep) {
                    (Find::All, Keep::Matched) => "pairs",
                    (Find::All, _) => "pairs and unmatched rows",
                    (_, Keep::Matched) => "matched rows",
                    (_, Keep::Unmatched | Keep::Exchanged) => "unmatched rows",
                    (_, Keep::Left | Keep::Both) => "marked rows",
                };
                let (left, right, arcsec) =
                    (name(Side::Left), name(Side::Right), matching.radius.angle().arcsec());
                let limit = if matching.radii.is_empty() {
                    &format!("{arcsec} arcsec")
                } else {
                    "each row's radius"
                };
                write!(out, "CellsExec: match {left} with {right} within {limit}, {kind}")?;
            }
        }
        let Survey { cells, nodes, rows } = Survey::of(&self.scan);
        let region = if self.binding.query.region.is_some() { ", in a region" } else { "" };
        let bound = if matches!(self.scan.origins[0], Origin::Fed(_)) { "<=" } else { "=" };
        write!(out, "{region}, cells{bound}{cells}, nodes{bound}{nodes}, estimated_rows={rows:.0}")
    }
}
