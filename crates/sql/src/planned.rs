//! A statement from its text to its replies.

use std::collections::HashSet;
use std::ops::Range;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef};
use datafusion::common::Result as SqlResult;
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::execution::SessionState;
use datafusion::functions_aggregate::count::count_all;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, cast};
use datafusion::physical_plan::{ExecutionPlan, displayable};
use datafusion::sql::planner::SqlToRel;
use datafusion::sql::sqlparser::ast::Statement as Syntax;
use futures::FutureExt;
use futures::future::ready;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_batch::{
    ColumnNames, EPOCH_OF_FILE, FILLS_SKY_IN, Marks, VALUES_ALLOW, metadata_without_role,
};
use skyweave_error::{Result, invalid};
use skyweave_protocol::{Reply, Want};
use skyweave_query::{
    Language, Statement, Task, broke, carry, execute_paced, explain, keep_written_digits, relabel,
    untype_compared_decimals,
};
use skyweave_sky::{Key, Region};

use crate::cells::{CellsExec, physical_plan};
use crate::fractions::keep_fractions;
use crate::joins::place_joins;
use crate::kept::{KeptExec, count_may_vary, has_part_that_may_vary, optimise_in_parts};
use crate::session::session;
use crate::tables::Tables;
use crate::{Checkpoint, Context, adql, confinement, exact, guard, subqueries};

/// A list of ten thousand ids is no help to whoever reads a plan.
const LONGEST_LINE_BYTES: usize = 1000;

/// About the least that planning takes: for each byte of text, and then for each term with its copies.
const PLANNING_BYTES_PER_BYTE: usize = 128;
const PLANNING_BYTES_PER_TERM: usize = 256;

/// A statement that is ready to run, once.
pub struct Planned {
    context: Arc<Context>,
    session: SessionState,
    schema: SchemaRef,
    plan: Arc<dyn ExecutionPlan>,
    /// The plan before it was optimised, if the statement has uploads.
    analysed: Option<LogicalPlan>,
    /// Whether the plan has one row, with the number of the statement's rows.
    is_count: bool,
    may_vary: bool,
    count_may_vary: bool,
    want: Want,
}

impl Planned {
    /// Plans `statement`, without reading a row. This and all that follows can keep a thread busy.
    pub async fn new(
        statement: &Statement,
        context: Arc<Context>,
        want: Want,
        checkpoint: Checkpoint,
    ) -> Result<Self> {
        let planning = Self::plan(statement, context, want, checkpoint);
        let planned = AssertUnwindSafe(planning).catch_unwind().await;
        planned.map_err(|_| broke())?.map_err(explain)
    }

    async fn plan(
        Statement { text, language, .. }: &Statement,
        context: Arc<Context>,
        want: Want,
        checkpoint: Checkpoint,
    ) -> SqlResult<Self> {
        let session = session(&context, *language)?;
        context.progress.send_replace(Vec::new());
        let hold = |bytes| context.cluster.hold_for_planning(bytes).map_err(carry);
        guard::check_length(text).map_err(carry)?;
        let _for_text = hold(PLANNING_BYTES_PER_BYTE * text.len())?;
        let tables = Tables::new(&context, session.config_options(), checkpoint.clone());
        let (syntax, is_explain) = guard::parse(text, *language, &tables.all()).map_err(carry)?;
        let _for_terms =
            hold(PLANNING_BYTES_PER_TERM * guard::count_terms(&syntax).map_err(carry)?)?;
        let (mut plan, mut schema) = analyse(syntax, *language, &tables, &session, &checkpoint)?;
        let analysed = (!context.uploads.is_empty()).then(|| plan.clone());
        let may_vary = has_part_that_may_vary(&plan)? && !is_explain;
        let count_may_vary = may_vary && count_may_vary(&plan)?;
        let is_count = want == Want::Count && !is_explain;
        if is_count {
            plan =
                LogicalPlanBuilder::from(plan).aggregate(None::<Expr>, [count_all()])?.build()?;
        }
        let plan = optimise_in_parts(plan, &|part| {
            let part = guard::optimise_within_bounds(part, &session, &checkpoint)?;
            place_joins(exact::finish(part, &session)?, &context)
        })?;
        checkpoint().map_err(carry)?;
        let mut plan = physical_plan(&plan, &session).await?;
        if is_explain {
            schema = Arc::new(Schema::new(vec![Field::new("plan", DataType::Utf8, true)]));
            let lines = Arc::new(StringArray::from(describe(&*plan)));
            let rows = RecordBatch::try_new(schema.clone(), vec![lines])?;
            plan = MemorySourceConfig::try_new_exec(&[vec![rows]], schema.clone(), None)?;
        }
        Ok(Self {
            context,
            session,
            schema,
            plan,
            analysed,
            is_count,
            may_vary,
            count_may_vary,
            want,
        })
    }

    /// The columns of the answer. All are nullable, and no two have one name.
    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// Whether the rows depend on the order in which the nodes answer.
    pub fn may_vary(&self) -> bool {
        self.may_vary
    }

    /// Whether even their number does.
    pub fn count_may_vary(&self) -> bool {
        self.count_may_vary
    }

    /// The regions that hold all the rows of an `upload` that can bear on the answer, if its
    /// conditions confine the `position` in these two columns to any.
    pub fn regions_read_of(&self, upload: &str, position: [&str; 2]) -> Option<Vec<Region>> {
        confinement::regions_of(self.analysed.as_ref()?, upload, position)
    }

    /// The task whose pieces are the whole answer, if there is one that reads only catalogs.
    ///
    /// Its columns are those of [`Planned::schema`], but some may not be nullable.
    pub fn only_task(&self) -> Result<Option<Task>> {
        let leaf = self.plan.downcast_ref::<CellsExec>().filter(|leaf| leaf.fed.is_empty());
        leaf.map(CellsExec::task).transpose()
    }

    /// The task of each of its leaves. One that is fed rows has an upload among its sources.
    pub fn tasks(&self) -> Result<Vec<Task>> {
        let (mut pending, mut tasks) = (vec![&self.plan], Vec::new());
        while let Some(operator) = pending.pop() {
            pending.extend(inputs(&**operator));
            if let Some(leaf) = operator.downcast_ref::<CellsExec>() {
                tasks.push(leaf.task()?);
            }
        }
        Ok(tasks)
    }

    /// Succeeds if leaving cells out would only leave their rows out, and change no other.
    pub fn check_may_be_partial(&self, missing: &[Range<Key>]) -> Result<()> {
        let leaf = self.plan.downcast_ref::<CellsExec>();
        if let Some(leaf) = leaf.filter(|_| self.context.progress.borrow().len() == 1) {
            return leaf.scan.feeds().try_for_each(|feed| feed.check_not_lost_in(missing));
        }
        Err(invalid!(
            "a partial answer to this statement could have wrong rows, and not just too few; allow one only for a plain search or match, with no aggregate, order or limit"
        ))
    }

    /// The answer, which is complete if, and only if, the stream ends without an error.
    pub fn replies(self) -> BoxStream<'static, Result<Reply>> {
        let replies = match self.plan.downcast_ref::<CellsExec>() {
            Some(leaf) => leaf.replies(self.session.task_ctx()),
            None => self.run(),
        };
        let finish = move |reply: Result<Reply>| {
            let mut reply = reply?;
            if let Some(count) = reply.batches.first().filter(|_| self.is_count) {
                reply.rows = count.column(0).as_primitive::<Int64Type>().value(0) as u64;
            }
            let batches = reply.batches.iter().filter(|_| self.want == Want::Rows);
            let batches = batches.map(|batch| relabel(batch, &self.schema).map_err(explain));
            Ok(Reply { batches: batches.collect::<Result<_>>()?, ..reply })
        };
        let replies = AssertUnwindSafe(replies.map(finish)).catch_unwind();
        replies.map(|reply| reply.unwrap_or_else(|_| Err(broke()))).boxed()
    }

    /// The plan's rows and, in between, word of its leaves' progress.
    fn run(&self) -> BoxStream<'static, Result<Reply>> {
        let (plan, context) = (self.plan.clone(), self.session.task_ctx());
        let batches = stream::once(async move { execute_paced(plan, &context) }).try_flatten();
        let batches = batches.try_filter(|batch| ready(batch.num_rows() > 0)).boxed();
        let start = (batches, self.context.progress.subscribe());
        let replies = stream::try_unfold(start, |(mut batches, mut leaves)| async move {
            let batch = tokio::select! {
                biased;
                batch = batches.try_next() => match batch.map_err(explain)? {
                    None => return Ok(None),
                    batch => batch,
                },
                Ok(()) = leaves.changed() => None,
            };
            let progress = {
                let leaves = leaves.borrow_and_update();
                leaves.iter().sum::<f64>() / leaves.len().max(1) as f64
            };
            let rows = batch.as_ref().map_or(0, RecordBatch::num_rows) as u64;
            let reply =
                Reply { batches: Vec::from_iter(batch), rows, progress, ..Reply::default() };
            Ok(Some((reply, (batches, leaves))))
        });
        replies.boxed()
    }
}

/// The statement's first plan, which nothing has checked.
fn as_written(
    mut statement: Syntax,
    language: Language,
    tables: &Tables<'_>,
    checkpoint: &Checkpoint,
) -> SqlResult<LogicalPlan> {
    exact::move_order_into_brackets(&mut statement);
    exact::name_subqueries(&mut statement);
    exact::spell_names(&mut statement, &tables.all()).map_err(carry)?;
    exact::qualify_shared_columns(&mut statement).map_err(carry)?;
    exact::rephrase(&mut statement).map_err(carry)?;
    exact::name_subqueries_in_sorts(&mut statement).map_err(carry)?;
    exact::select_hidden_sort_keys(&mut statement).map_err(carry)?;
    exact::name_subqueries_apart(&mut statement);
    untype_compared_decimals(&mut statement);
    exact::name_apart(&mut statement);
    exact::sign_ranks(&mut statement);
    keep_written_digits(&mut statement);
    if language == Language::Adql {
        adql::compute_in_doubles(&mut statement);
    }
    exact::mark_grouped_sorts(&mut statement);
    checkpoint().map_err(carry)?;
    SqlToRel::new(tables).sql_statement_to_plan(statement)
}

/// The statement's plan with its types settled, and its answer's columns.
fn analyse(
    statement: Syntax,
    language: Language,
    tables: &Tables<'_>,
    session: &SessionState,
    checkpoint: &Checkpoint,
) -> SqlResult<(LogicalPlan, SchemaRef)> {
    let marked = guard::with_doubtful_groups_marked(&statement);
    let plan = as_written(statement, language, tables, checkpoint)?;
    guard::check_weight(&plan)?;
    exact::check_unions_line_up(&plan)?;
    guard::check_types(&plan)?;
    guard::check_mixtures(&plan)?;
    guard::check_frames(&plan)?;
    if let Some(marked) = marked {
        guard::check_keys_use_the_row(&as_written(marked, language, tables, checkpoint)?)?;
    }
    checkpoint().map_err(carry)?;
    let plan = exact::count_copies(plan)?;
    let plan = match language {
        Language::Sql => plan,
        Language::Adql => adql::double_backslashes(plan)?,
        Language::Filter => keep_fractions(plan)?,
    };
    let plan = session.analyzer().execute_and_check(plan, tables.options, |_, _| {})?;
    let marks = guard::check_quotients(&plan, language)?.into_iter().zip(plan.schema().fields());
    let is_shown = |field: &Field| !exact::is_sort_key(&plain_name(field));
    let marks = Vec::from_iter(marks.filter_map(|(marks, field)| is_shown(field).then_some(marks)));
    checkpoint().map_err(carry)?;
    let plan = plainly(subqueries::as_joins(plan)?)?;
    let declare = |(field, marks): (&Arc<Field>, Marks)| {
        // A statement may have moved a position, or put another table's motions beside it.
        let labels = metadata_without_role(field);
        let mut field = Field::clone(field).with_nullable(true).with_metadata(labels);
        marks.label(&mut field);
        // It speaks of an upload's values, and would outlive their conversion.
        field.metadata_mut().remove(FILLS_SKY_IN);
        // A doubt about one file must stay, for the other files' rows would seem to rule it out.
        field.metadata_mut().retain(|key, unit| key != VALUES_ALLOW || !unit.is_empty());
        field
    };
    let schema = Schema::new(Vec::from_iter(plan.schema().fields().iter().zip(marks).map(declare)));
    Ok((plan, Arc::new(without_outdated_epoch(schema))))
}

/// A position is no longer at its file's epoch once either half of it has been computed.
fn without_outdated_epoch(answer: Schema) -> Schema {
    let dated = |field: &Field| field.metadata().contains_key(EPOCH_OF_FILE);
    if !answer.fields().iter().any(|field| dated(field)) {
        return answer;
    }
    let mut fields = answer.fields().to_vec();
    if let [ra, dec] = ColumnNames::default().positions(&answer)[..]
        && !dated(&fields[dec])
    {
        Arc::make_mut(&mut fields[ra]).metadata_mut().remove(EPOCH_OF_FILE);
    }
    Schema::new(fields)
}

fn plain_name(field: &Field) -> String {
    exact::without_given_names(exact::unmarked(field.name()))
}

/// The same rows as any library can take them: text is `Utf8`, and `a.id, b.id` are `a_id, b_id`.
fn plainly(plan: LogicalPlan) -> SqlResult<LogicalPlan> {
    let schema = plan.schema().clone();
    if schema.fields().is_empty() {
        return Err(carry(invalid!("the statement selects no columns; select at least one")));
    }
    let name_of = |field: &Arc<Field>| plain_name(field);
    let (mut seen, mut shared) = (HashSet::new(), HashSet::new());
    shared.extend(schema.fields().iter().map(name_of).filter(|name| !seen.insert(name.clone())));
    // To DataFusion the column `id` is `a.id`, which may be what a marked one is to be called.
    let has_marks = schema.fields().iter().any(|it| exact::unmarked(it.name()) != it.name());
    let (mut columns, mut without_table) = (Vec::new(), HashSet::new());
    for (column, field) in schema.columns().into_iter().zip(schema.fields()) {
        let mut name = name_of(field);
        if exact::is_sort_key(&name) {
            continue;
        }
        let is_shared = shared.contains(&name);
        if let Some(table) = column.relation.as_ref().filter(|_| is_shared) {
            let table = match table.table() {
                given if given.starts_with("(subquery") => {
                    given.trim_matches(['(', ')']).replace(' ', "_")
                }
                own => own.to_owned(),
            };
            name = format!("{table}_{name}");
            while !seen.insert(name.clone()) {
                name.push('_');
            }
        } else if is_shared && !without_table.insert(name.clone()) {
            while !seen.insert(name.clone()) {
                name.push('_');
            }
        }
        columns.push(match field.data_type() {
            DataType::Utf8View | DataType::LargeUtf8 => {
                cast(Expr::Column(column), DataType::Utf8).alias(name)
            }
            _ if name == column.name && !has_marks => Expr::Column(column),
            _ => Expr::Column(column).alias(name),
        });
    }
    LogicalPlanBuilder::from(plan).project(columns)?.build()
}

/// The children of `operator`, and the finished plans that it runs for itself.
fn inputs(operator: &dyn ExecutionPlan) -> Vec<&Arc<dyn ExecutionPlan>> {
    let fed = operator.downcast_ref::<CellsExec>().into_iter().flat_map(|leaf| &leaf.fed);
    let kept = operator.downcast_ref::<KeptExec>().map(|reader| &reader.rows.plan);
    operator.children().into_iter().chain(fed).chain(kept).collect()
}

/// A line for each operator, with its inputs indented below it.
fn describe(plan: &dyn ExecutionPlan) -> Vec<String> {
    let mut lines = vec![displayable(plan).one_line().to_string().trim_end().to_owned()];
    if let Some(leaf) = plan.downcast_ref::<CellsExec>() {
        lines.extend(leaf.on_nodes().into_iter().map(|step| format!("  on the nodes: {step}")));
    }
    for line in lines.iter_mut().filter(|line| line.len() > LONGEST_LINE_BYTES) {
        line.replace_range(line.floor_char_boundary(LONGEST_LINE_BYTES).., "...");
    }
    lines.extend(
        inputs(plan)
            .into_iter()
            .flat_map(|input| describe(&**input))
            .map(|line| format!("  {line}")),
    );
    lines
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use datafusion::execution::memory_pool::UnboundedMemoryPool;
    use skyweave_error::Error;
    use skyweave_ledger::{Layout, State, Version};
    use skyweave_protocol::{Heading, Rows};
    use skyweave_query::Query;
    use skyweave_store::{Charge, Scratch};
    use tokio_util::sync::CancellationToken;

    use super::*;
    use crate::{Cluster, Memory};

    struct NoCatalogs;

    impl Cluster for NoCatalogs {
        fn layouts(&self, _: &Query, _: &[Heading]) -> Result<Vec<Arc<Layout>>> {
            Ok(Vec::new())
        }

        fn hold_for_planning(&self, _: usize) -> Result<Charge> {
            Ok(Box::new(()))
        }

        fn answer(
            self: Arc<Self>,
            _: Arc<Task>,
            _: Vec<Rows>,
        ) -> BoxStream<'static, Result<Reply>> {
            stream::empty().boxed()
        }
    }

    /// Why planning `text` ends, if its caller goes after so many `checks`.
    fn ending(text: &str, checks: usize) -> Option<Error> {
        let (pool, scratch) = (Arc::new(UnboundedMemoryPool::default()), Scratch::in_memory());
        let memory = Memory { pool, most_bytes: 1 << 30, scratch: Arc::new(scratch) };
        let (pinned, stop) = ((State::default(), Version(0)), CancellationToken::new());
        let context = Context::new(Arc::new(NoCatalogs), pinned, Vec::new(), memory, stop);
        let asked = AtomicUsize::new(0);
        let checkpoint = Arc::new(move || match asked.fetch_add(1, Relaxed) < checks {
            true => Ok(()),
            false => Err(Error::Cancelled("gone".into())),
        });
        let statement = Statement::new(text);
        Planned::new(&statement, context, Want::Rows, checkpoint).now_or_never().unwrap().err()
    }

    #[test]
    fn a_later_select_is_not_planned_once_the_caller_has_gone() {
        // Only the planning of that `SELECT` finds its mistake.
        let mistaken = "SELECT x, count(*) FROM (SELECT 1 AS x)";
        for text in [mistaken, &format!("SELECT 1, 2 UNION {mistaken}")] {
            assert!(matches!(ending(text, usize::MAX), Some(Error::InvalidInput(_))));
            assert_eq!(ending(text, 1), Some(Error::Cancelled("gone".into())));
        }
    }
}
