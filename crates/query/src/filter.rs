//! Conditions in SQL, compiled by DataFusion into a test for each side's rows or for pairs.

use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::tree_node::{
    Transformed, TransformedResult, TreeNode, TreeNodeRecursion, TreeNodeRewriter,
};
use datafusion::common::{DFSchema, DataFusionError, exec_err};
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use datafusion::prelude::{Expr, SessionConfig};
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr as Sql, ExprWithAlias};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{IdList, Layout};
use skyweave_store::Lazy;
use tokio_util::sync::CancellationToken;

use crate::coercion::settle;
use crate::failure::words_of;
use crate::fractions::as_in_conditions;
use crate::guarding::Tested;
use crate::look_up::keep_among;
use crate::mistakes::check_for_mistakes;
use crate::pace::Cost;
use crate::sieve::Sieve;
use crate::terms::{Place, Scope};
use crate::{
    Condition, Output, Segments, Side, Test, Units, carry, check_orders_no_mixture, exactly,
    explain, grammar, keep_written_digits,
};

/// Column names such as `Gmag` keep their case.
static SESSION: Lazy<SessionState> = Lazy::new(|| {
    let mut config = SessionConfig::new();
    config.options_mut().sql_parser.enable_ident_normalization = false;
    SessionStateBuilder::new().with_config(config).with_default_features().build()
});

/// One `AND` term of a condition, on one side's columns, or all the terms that need both sides.
#[derive(Debug)]
pub(crate) struct Filter {
    /// The columns of a segment that [`Filter::narrow`] needs, in order.
    pub(crate) columns: Vec<usize>,
    /// The same with their sides, and with the separation if a test of pairs uses it.
    pub(crate) inputs: Vec<Output>,
    /// As the caller wrote it, unless it is part of a statement.
    sql: Option<String>,
    pub(crate) schema: SchemaRef,
    pub(crate) test: Arc<dyn PhysicalExpr>,
    /// The ids, in order, that its one input must be among, if that is all it asks.
    pub(crate) among: Option<ArrayRef>,
    sieve: OnceLock<Sieve>,
}

impl Filter {
    pub(crate) fn sieve(&self) -> &Sieve {
        self.sieve.get_or_init(|| match &self.among {
            Some(ids) => Sieve::among(ids.clone()),
            None => Sieve::of(&*self.test, &self.schema),
        })
    }

    /// The filters that `condition` puts on each side. A term that no one side of a match can answer
    /// is added to `on_pairs`.
    pub(crate) fn compile(
        condition: &Condition,
        scope: &Scope<'_>,
        on_pairs: &mut Vec<Sql>,
        stop: &CancellationToken,
    ) -> Result<Vec<(Side, Self)>> {
        let scope = condition.side.map_or_else(|| scope.clone(), |side| scope.only(side));
        if scope.sides.is_empty() {
            return Err(invalid!("a search has a single side; give its condition for no other"));
        }
        let mut filters = Vec::new();
        for term in terms_of(condition)? {
            let Place::Sides(sides) = scope.place(&term)? else {
                on_pairs.push(term);
                continue;
            };
            for side in sides {
                filters
                    .push((side, Self::over(&term, &scope.only(side), stop)?.ok_or_else(unbound)?));
            }
        }
        Ok(filters)
    }

    /// One test for all the `terms` that [`Filter::compile`] has left, if there are any.
    pub(crate) fn on_pairs(
        terms: Vec<Sql>,
        scope: &Scope<'_>,
        stop: &CancellationToken,
    ) -> Result<Option<Self>> {
        let both = |left, right| {
            let [left, right] = [left, right].map(|term| Box::new(Sql::Nested(Box::new(term))));
            Sql::BinaryOp { left, op: BinaryOperator::And, right }
        };
        let Some(all) = terms.into_iter().reduce(both) else { return Ok(None) };
        Self::over(&all, scope, stop)?.ok_or_else(unbound).map(Some)
    }

    /// The filter that a gateway made from a statement.
    pub(crate) fn decode(test: &Test, layouts: &[Arc<Layout>]) -> Result<Self> {
        let schema = Output::schema(&test.inputs, layouts)?;
        Ok(Self {
            sieve: OnceLock::new(),
            columns: columns_among(&test.inputs),
            inputs: test.inputs.clone(),
            sql: None,
            test: if test.ids.is_some() { lit(true) } else { test.decode(&schema)? },
            among: test.ids.as_ref().map(IdList::column).transpose()?,
            schema,
        })
    }

    /// The same as a node is sent it within a statement.
    pub(crate) fn encoded(&self) -> Result<Test> {
        Test::new(&self.test, self.inputs.clone(), &self.schema)
    }

    /// The filter for `term`, or none unless each of its names has one meaning in `scope`.
    pub(crate) fn over(
        term: &Sql,
        scope: &Scope<'_>,
        stop: &CancellationToken,
    ) -> Result<Option<Self>> {
        let Some((inputs, mut expr)) = scope.bind(term) else { return Ok(None) };
        keep_written_digits(&mut expr);
        let sql = term.to_string();
        let unusable = |cause: DataFusionError| unusable(&sql, &cause);
        let units = Vec::from_iter(inputs.iter().map(|(input, field)| scope.units(*input, field)));
        let (inputs, fields): (Vec<_>, Vec<_>) = inputs.into_iter().unzip();
        let schema = DFSchema::try_from(Schema::new(fields)).map_err(unusable)?;
        let term = ExprWithAlias { expr, alias: None };
        let logical = SESSION.create_logical_expr_from_sql_expr(term, &schema).map_err(unusable)?;
        // Planning writes the operand of a BETWEEN out twice, so nesting them would double it each time.
        let is_between = |part: &Expr| Ok(matches!(part, Expr::Between(_)));
        let is_nested = |part: &Expr| match part {
            Expr::Between(between) => between.expr.exists(is_between),
            _ => Ok(false),
        };
        if logical.exists(is_nested).map_err(unusable)? {
            return Err(invalid!(
                "the condition '{sql}' has one BETWEEN inside another; join them with AND"
            ));
        }
        let check = |part: &Expr| check_orders_no_mixture(part, &schema).map_err(carry);
        logical.apply(|part| check(part).map(|()| TreeNodeRecursion::Continue)).map_err(explain)?;
        Units::trace(&logical, &schema, &units)?;
        let test = executable(logical, &schema, stop).map_err(unusable)?;
        if test.data_type(schema.inner()).map_err(unusable)? != DataType::Boolean {
            return Err(invalid!(
                "the condition '{sql}' is not true or false; write a comparison, like 'mag < 20'"
            ));
        }
        check_for_mistakes(&test, schema.inner()).map_err(unusable)?;
        Ok(Some(Self {
            sieve: OnceLock::new(),
            columns: columns_among(&inputs),
            inputs,
            schema: schema.inner().clone(),
            test,
            among: None,
            sql: Some(sql),
        }))
    }

    /// Sets aside the rows for which the condition is false or null. Only a row that is still
    /// `selected` can make it fail.
    pub(crate) fn narrow(
        &self,
        columns: Vec<ArrayRef>,
        selected: &mut [bool],
        segments: &dyn Segments,
    ) -> Result<()> {
        let rows = self.batch(columns, selected.len())?;
        let step = Cost::of_row(&self.test, &rows).rows_per_slice()?;
        for (start, selected) in (0..).step_by(step).zip(selected.chunks_mut(step)) {
            segments.check_wanted()?;
            let rows = rows.slice(start, selected.len());
            self.narrow_slice(&rows, selected, &|| segments.check_wanted())?;
        }
        Ok(())
    }

    /// The same, but a row on which the condition fails is set aside too.
    pub(crate) fn narrow_leniently(
        &self,
        columns: Vec<ArrayRef>,
        selected: &mut [bool],
        segments: &dyn Segments,
    ) -> Result<()> {
        let mut pending = Vec::from_iter(Some(0..selected.len()));
        while let Some(rows) = pending.pop() {
            let some = columns.iter().map(|column| column.slice(rows.start, rows.len())).collect();
            if self.narrow(some, &mut selected[rows.clone()], segments).is_ok() {
                continue;
            }
            segments.check_wanted()?;
            match rows.start.midpoint(rows.end) {
                only if only == rows.start => selected[rows].fill(false),
                middle => pending.extend([middle..rows.end, rows.start..middle]),
            }
        }
        Ok(())
    }

    /// About how many nanoseconds [`Filter::narrow`] could take over so many rows.
    pub(crate) fn steps(&self, columns: Vec<ArrayRef>, rows: usize) -> Result<usize> {
        Ok(Cost::of_row(&self.test, &self.batch(columns, rows)?).times(rows).steps)
    }

    pub(crate) fn batch(&self, columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        RecordBatch::try_new_with_options(self.schema.clone(), columns, &options)
            .map_err(Error::internal)
    }

    pub(crate) fn narrow_slice(
        &self,
        rows: &RecordBatch,
        selected: &mut [bool],
        check_wanted: &dyn Fn() -> Result<()>,
    ) -> Result<()> {
        if let Some(ids) = &self.among {
            return keep_among(ids, rows.column(0), selected);
        }
        let tested = Tested { rows, check_wanted: &|| check_wanted().map_err(carry) };
        let passed = tested.passing(&self.test, || selected[..].into()).or_else(|cause| {
            check_wanted()?;
            Err(match &self.sql {
                Some(sql) => unusable(sql, &cause),
                None => explain(cause),
            })
        })?;
        for (selected, word) in selected.chunks_mut(64).zip(passed.bit_chunks().iter_padded()) {
            (0..).zip(selected).for_each(|(bit, selected)| *selected &= word >> bit & 1 == 1);
        }
        Ok(())
    }
}

fn unbound() -> Error {
    Error::internal("a name in a condition has lost its meaning")
}

fn columns_among(inputs: &[Output]) -> Vec<usize> {
    let column = |input: &Output| match input {
        Output::Column(_, column) => Some(*column),
        _ => None,
    };
    inputs.iter().filter_map(column).collect()
}

/// The terms that `condition` joins with `AND`, in their order.
pub(crate) fn terms_of(condition: &Condition) -> Result<Vec<Sql>> {
    let parsed = SESSION.sql_to_expr_with_alias(
        &grammar::restrict(&condition.sql)?,
        &SESSION.config_options().sql_parser.dialect,
    );
    let mut terms = match parsed.map_err(|cause| unusable(&condition.sql, &cause))? {
        ExprWithAlias { expr, alias: None } => vec![expr],
        _ => {
            return Err(invalid!(
                "the condition '{}' ends in a stray word; write it as SQL",
                condition.sql
            ));
        }
    };
    let mut found = Vec::new();
    while let Some(term) = terms.pop() {
        match term {
            Sql::BinaryOp { left, op: BinaryOperator::And, right } => terms.extend([*right, *left]),
            Sql::Nested(inner) => terms.push(*inner),
            term => found.push(term),
        }
    }
    Ok(found)
}

/// DataFusion asks a long sum for its type again at each of its terms, which can take seconds in all.
/// So each pass is made here, one term at a time, and fails at the next term after a `stop`.
fn executable(
    test: Expr,
    schema: &DFSchema,
    stop: &CancellationToken,
) -> Result<Arc<dyn PhysicalExpr>, DataFusionError> {
    let pass = |whole: Expr, rewrite: fn(Expr, &DFSchema) -> Result<Expr, DataFusionError>| {
        let step = |term| match stop.is_cancelled() {
            true => exec_err!("nobody is waiting for it"),
            false => rewrite(term, schema).map(Transformed::yes),
        };
        whole.transform_up(step).data()
    };
    let settled = pass(test, |term, schema| settle(as_in_conditions(term, schema)?, schema))?;
    let exact = pass(settled, exactly)?;
    let typed = pass(exact, |term, schema| TypeCoercionRewriter::new(schema).f_up(term).data())?;
    create_physical_expr(&typed, schema, SESSION.execution_props(), &Default::default())
}

fn unusable(sql: &str, cause: &DataFusionError) -> Error {
    let cause = words_of(cause);
    invalid!("cannot use the condition '{sql}' ({cause}); write SQL like 'mag < 20'")
}

/// Stands for the segments of rows that are all at hand.
pub(crate) struct AtHand;

impl Segments for AtHand {
    fn read(&self, _: skyweave_store::SegmentId, _: &[usize]) -> Result<Vec<ArrayRef>> {
        Err(Error::internal("rows at hand have no segment"))
    }

    fn check_wanted(&self) -> Result<()> {
        Ok(())
    }
}

impl crate::Task {
    /// Whether the conditions of this search read `column`.
    pub fn tests_column(&self, column: usize) -> bool {
        self.filters(Side::Left).any(|filter| filter.columns.contains(&column))
    }

    /// Which of some `rows`, which begin with the columns of this search's catalog, meet its conditions.
    pub fn passing(&self, rows: &RecordBatch) -> Result<Vec<bool>> {
        self.passing_on(Side::Left, rows.num_rows(), |column| Ok(rows.column(column).clone()))
    }

    /// The same for so many `rows` of either side, whose columns can be `read`.
    pub(crate) fn passing_on(
        &self,
        side: Side,
        rows: usize,
        read: impl Fn(usize) -> Result<ArrayRef>,
    ) -> Result<Vec<bool>> {
        let mut selected = vec![true; rows];
        for filter in self.filters(side) {
            let columns = filter.columns.iter().map(|&column| read(column));
            filter.narrow(columns.collect::<Result<_>>()?, &mut selected, &AtHand)?;
        }
        Ok(selected)
    }
}
