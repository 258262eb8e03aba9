//! Computing a repeated part of a plan only once, if two runs of it could give different rows.
//!
//! DataFusion copies a `WITH` table to each place that names it, and `NOT IN` reads its subquery
//! three times. But the nodes answer in no fixed order. That order decides which rows a `LIMIT`
//! takes, how a window breaks ties, and the last bits of a sum of floats.

use std::collections::HashMap;
use std::fmt;
use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::datasource::provider_as_source;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, LogicalPlan, LogicalPlanBuilder, TableType, ident,
};
use datafusion::physical_expr::{EquivalenceProperties, Partitioning, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::future::{BoxFuture, FutureExt, Shared, TryFutureExt};
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_error::{Error, invalid};
use skyweave_query::{carry, execute_paced, explain, relabel};
use tokio::sync::OnceCell;

use crate::cells::{physical_plan, reads_inputs_twice};
use crate::upload::copied_in_batches;

type Plan = Arc<dyn ExecutionPlan>;

/// The aggregates that do not depend on the order of their rows. Nor does a sum, unless it is of floats.
const STEADY: &str = "bit_and bit_or bit_xor bool_and bool_or count max median min percentile_cont";

/// The result of `optimise` for `plan`, in which each such part has become a [`KeptTable`].
pub(crate) fn optimise_in_parts(
    plan: LogicalPlan,
    optimise: &dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    let mut copies = HashMap::new();
    count_copies(&plan, 1, &mut copies)?;
    Parts { copies, readers: HashMap::new(), optimise }.optimise(plan, 1)
}

/// Counts the parts of `plan` that may vary, given that it is itself computed so many `times`.
fn count_copies(
    plan: &LogicalPlan,
    times: usize,
    copies: &mut HashMap<LogicalPlan, usize>,
) -> Result<()> {
    /// Each `FULL JOIN` on distance doubles the plan below it.
    const MOST_TIMES: usize = 16;
    if times > MOST_TIMES {
        return Err(carry(invalid!(
            "four FULL JOINs on distance may follow one another; save the first of them, and join that"
        )));
    }
    let count = |part: &LogicalPlan| {
        if may_vary(part) {
            *copies.entry(part.clone()).or_default() += times;
        }
        if !reads_inputs_twice(part) {
            return Ok(TreeNodeRecursion::Continue);
        }
        for input in part.inputs() {
            count_copies(input, 2 * times, copies)?;
        }
        let within = |inner: &LogicalPlan| {
            count_copies(inner, times, copies).map(|()| TreeNodeRecursion::Continue)
        };
        part.apply_subqueries(within)?;
        Ok(TreeNodeRecursion::Jump)
    };
    plan.apply_with_subqueries(count).map(drop)
}

pub(crate) fn has_part_that_may_vary(plan: &LogicalPlan) -> Result<bool> {
    use TreeNodeRecursion::{Continue, Stop};
    Ok(plan.apply_with_subqueries(|part| Ok(if may_vary(part) { Stop } else { Continue }))? == Stop)
}

/// Whether `plan` chooses, joins or groups its rows by a part that may vary.
pub(crate) fn count_may_vary(plan: &LogicalPlan) -> Result<bool> {
    use LogicalPlan as P;
    match plan {
        P::Projection(_)
        | P::SubqueryAlias(_)
        | P::Sort(_)
        | P::Window(_)
        | P::Union(_)
        | P::Limit(_) => plan
            .inputs()
            .into_iter()
            .try_fold(false, |any, input| Ok(any || count_may_vary(input)?)),
        P::Aggregate(groups) if groups.group_expr.is_empty() => Ok(false),
        // Its own aggregates change no group.
        P::Aggregate(groups) => {
            let (input, keys) = (groups.input.clone(), groups.group_expr.clone());
            has_part_that_may_vary(&P::Aggregate(Aggregate::try_new(input, keys, Vec::new())?))
        }
        _ => has_part_that_may_vary(plan),
    }
}

/// The columns and filters just above an operator count as part of it, so that less is kept.
fn may_vary(part: &LogicalPlan) -> bool {
    use LogicalPlan as P;
    match part {
        P::Projection(_) | P::Filter(_) | P::SubqueryAlias(_) => may_vary(part.inputs()[0]),
        P::Limit(_) | P::Window(_) | P::Distinct(Distinct::On(_)) => true,
        P::Aggregate(aggregate) => {
            let fields = aggregate.schema.fields().iter().skip(aggregate.group_expr.len());
            aggregate.aggr_expr.iter().zip(fields).any(|(call, field)| {
                let Expr::AggregateFunction(call) = call.clone().unalias() else { return true };
                match call.func.name() {
                    "sum" => field.data_type().is_floating(),
                    name => !STEADY.split(' ').any(|steady| steady == name),
                }
            })
        }
        _ => false,
    }
}

struct Parts<'a> {
    /// How often the whole plan has each part that may vary.
    copies: HashMap<LogicalPlan, usize>,
    /// What takes the place of each part that is kept.
    readers: HashMap<LogicalPlan, LogicalPlan>,
    optimise: &'a dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
}

impl Parts<'_> {
    /// A part that has no more copies than `plan` itself is used only there, and only once.
    fn optimise(&mut self, plan: LogicalPlan, own_copies: usize) -> Result<LogicalPlan> {
        let replace = |part: LogicalPlan| {
            let copies = may_vary(&part).then(|| self.copies.get(&part).copied()).flatten();
            match copies.filter(|&copies| copies > own_copies) {
                Some(copies) => self.reader(part, copies).map(Transformed::yes),
                None => Ok(Transformed::no(part)),
            }
        };
        let plan = plan.transform_down_with_subqueries(replace).data()?;
        (self.optimise)(plan)
    }

    /// A plan that has the columns of `part`, and reads them from its kept rows.
    fn reader(&mut self, part: LogicalPlan, copies: usize) -> Result<LogicalPlan> {
        if let Some(reader) = self.readers.get(&part) {
            return Ok(reader.clone());
        }
        let (mut fields, mut columns) = (Vec::new(), Vec::new());
        for (place, (table, field)) in part.schema().iter().enumerate() {
            let name = format!("kept#{place}");
            columns.push(ident(&name).alias_qualified(table.cloned(), field.name()));
            fields.push(Field::new(name, field.data_type().clone(), true));
        }
        // A side of a union carries the union's names, which optimising it alone would change.
        let plan = self.optimise(part.clone().recompute_schema()?, copies)?;
        let (schema, number) = (Arc::new(Schema::new(fields)), self.readers.len() + 1);
        let table = KeptTable { plan, schema, number, rows: OnceCell::new() };
        // DataFusion takes two tables of one name for the same table.
        let (name, table) = (format!("kept#{number}"), provider_as_source(Arc::new(table)));
        let reader = LogicalPlanBuilder::scan(name, table, None)?.project(columns)?.build()?;
        self.readers.insert(part, reader.clone());
        Ok(reader)
    }
}

/// The rows of an optimised plan, as a table that any number of operators may read.
#[derive(Debug)]
pub(crate) struct KeptTable {
    pub(crate) plan: LogicalPlan,
    schema: SchemaRef,
    number: usize,
    rows: OnceCell<Arc<KeptRows>>,
}

#[async_trait]
impl TableProvider for KeptTable {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    async fn scan(
        &self,
        session: &dyn Session,
        columns: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Plan> {
        let rows = self.rows.get_or_try_init(|| {
            physical_plan(&self.plan, session)
                .map_ok(|plan| Arc::new(KeptRows { plan, batches: OnceLock::new() }))
        });
        let columns = columns.cloned().unwrap_or_else(|| (0..self.schema.fields().len()).collect());
        let properties = Arc::new(PlanProperties::new(
            EquivalenceProperties::new(Arc::new(self.schema.project(&columns)?)),
            Partitioning::UnknownPartitioning(1),
            EmissionType::Final,
            Boundedness::Bounded,
        ));
        Ok(Arc::new(KeptExec {
            rows: rows.await?.clone(),
            number: self.number,
            columns,
            properties,
        }))
    }
}

/// All the rows of a plan, and the reservation that pays for them.
type Batches = Arc<(Vec<RecordBatch>, MemoryReservation)>;

#[derive(Debug)]
pub(crate) struct KeptRows {
    pub(crate) plan: Plan,
    /// Any reader that waits for them drives the work, so none depends on another being polled.
    batches: OnceLock<Shared<BoxFuture<'static, Result<Batches, Error>>>>,
}

async fn compute(plan: Plan, context: Arc<TaskContext>) -> Result<Batches> {
    let held = MemoryConsumer::new("kept rows").register(context.memory_pool());
    let (mut made, mut kept) = (execute_paced(plan, &context)?, Vec::new());
    while let Some(batch) = made.try_next().await? {
        // A batch may be a slice of a far larger one, which it would keep alive.
        for copy in copied_in_batches(batch) {
            let copy = copy.map_err(carry)?;
            held.try_grow(copy.get_array_memory_size())?;
            kept.push(copy);
        }
    }
    Ok(Arc::new((kept, held)))
}

/// One reader of some kept rows. Their plan is finished, so it is not among the children.
#[derive(Debug)]
pub(crate) struct KeptExec {
    pub(crate) rows: Arc<KeptRows>,
    number: usize,
    columns: Vec<usize>,
    properties: Arc<PlanProperties>,
}

impl ExecutionPlan for KeptExec {
    fn name(&self) -> &str {
        "KeptExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Plan>) -> Result<Plan> {
        Ok(self)
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let begin = || compute(self.rows.plan.clone(), context).map_err(explain).boxed().shared();
        let (schema, columns) = (self.schema(), self.columns.clone());
        let read = move |kept: Batches| {
            stream::iter(0..kept.0.len())
                .map(move |place| relabel(&kept.0[place].project(&columns)?, &schema))
        };
        let batches = self.rows.batches.get_or_init(begin).clone().map_err(carry).map_ok(read);
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches.try_flatten_stream())))
    }
}

impl DisplayAs for KeptExec {
    fn fmt_as(&self, _: DisplayFormatType, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "KeptExec: part {}, computed once", self.number)
    }
}
