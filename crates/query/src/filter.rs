//! Conditions in SQL, compiled by DataFusion into a test for each side's rows or for pairs.

use std::collections::BTreeSet;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Field, SchemaRef};
use datafusion::common::tree_node::{
    Transformed, TransformedResult, TreeNode, TreeNodeRecursion, TreeNodeRewriter,
};
use datafusion::common::{DFSchema, DataFusionError, TableReference, exec_err};
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use datafusion::prelude::{Expr, SessionConfig};
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr as Sql, ExprWithAlias};
use skyweave_batch::columns_by_name;
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::Layout;
use skyweave_store::Lazy;
use tokio_util::sync::CancellationToken;

use crate::coercion::settle;
use crate::fractions::as_in_conditions;
use crate::pace::Cost;
use crate::sieve::Sieve;
use crate::task::separation_field;
use crate::walk::visit_expressions;
use crate::{
    Condition, Output, Segments, Side, Test, carry, check_orders_no_mixture, exactly, explain,
    grammar,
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
    schema: SchemaRef,
    pub(crate) test: Arc<dyn PhysicalExpr>,
    sieve: OnceLock<Sieve>,
}

impl Filter {
    pub(crate) fn sieve(&self) -> &Sieve {
        self.sieve.get_or_init(|| Sieve::of(&*self.test, &self.schema))
    }

    /// The filters that `condition` puts on each of `sides`. A term that no one side of a match can
    /// answer is added to `on_pairs`.
    pub(crate) fn compile(
        condition: &Condition,
        sides: &[(Side, &Layout)],
        on_pairs: &mut Vec<Sql>,
        stop: &CancellationToken,
    ) -> Result<Vec<(Side, Self)>> {
        let may_test_pairs = sides.len() > 1 && condition.side.is_none();
        let terms = terms_of(condition)?;
        let check = |part: &Sql| {
            let name = match part {
                Sql::Identifier(name) => Some(name),
                // A struct's name stands before its field's.
                Sql::CompoundIdentifier(path) => path.first(),
                _ => None,
            };
            let Some(name) = name.filter(|_| sides.len() > 1) else { return Continue(()) };
            check_has_one_meaning(&name.value, sides, condition.side).map_or_else(Break, Continue)
        };
        visit_expressions(&terms, check).break_value().map_or(Ok(()), Err)?;
        let sides =
            sides.iter().filter(|(side, _)| condition.side.is_none_or(|only| only == *side));
        let mut filters = Vec::new();
        for term in terms {
            let mut fitting = Vec::new();
            for &(side, layout) in sides.clone() {
                fitting
                    .extend(Self::on_side(&term, side, layout, stop)?.map(|filter| (side, filter)));
            }
            // `right.mag` is the right side's, even if the left has a struct called `right`.
            if fitting.iter().any(|(side, _)| names_side(&term, *side)) {
                fitting.retain(|(side, _)| names_side(&term, *side));
            }
            let named = sides.clone().filter(|(side, _)| names_side(&term, *side));
            if fitting.is_empty() || named.count() > 1 {
                if may_test_pairs {
                    on_pairs.push(term);
                    continue;
                }
                let columns =
                    sides.map(|(side, layout)| format!("{side}: {}", layout.column_names()));
                return Err(invalid!(
                    "the condition '{term}' needs columns that no one side has; use those of a single side ({})",
                    columns.collect::<Vec<_>>().join("; ")
                ));
            }
            // Whoever writes `mag - right_mag` means the left side's `mag`.
            if may_test_pairs && fitting.iter().any(|(_, filter)| filter.has_a_column_twice()) {
                return Err(invalid!(
                    "the condition '{term}' has two names for one column; put the side before each name, as in 'left.mag - right.mag'"
                ));
            }
            filters.append(&mut fitting);
        }
        Ok(filters)
    }

    fn has_a_column_twice(&self) -> bool {
        BTreeSet::from_iter(&self.columns).len() < self.columns.len()
    }

    /// One test for all the `terms` that [`Filter::compile`] has left, if there are any.
    pub(crate) fn on_pairs(
        terms: Vec<Sql>,
        sides: &[(Side, &Layout)],
        stop: &CancellationToken,
    ) -> Result<Option<Self>> {
        let both = |left, right| {
            let [left, right] = [left, right].map(|term| Box::new(Sql::Nested(Box::new(term))));
            Sql::BinaryOp { left, op: BinaryOperator::And, right }
        };
        let Some(all) = terms.into_iter().reduce(both) else { return Ok(None) };
        let mut names = Vec::from_iter(sides.iter().flat_map(|&(side, of)| names_in(side, of)));
        let separation = separation_field();
        if names.iter().all(|(_, field)| field.name() != separation.name()) {
            names.push((Output::Separation, separation));
        }
        let unknown = || {
            let columns = sides.iter().map(|(side, of)| format!("{side}: {}", of.column_names()));
            invalid!(
                "the condition '{all}' names a column that neither side has, or that both have; write each as in 'left.mag' ({})",
                Vec::from_iter(columns).join("; ")
            )
        };
        Self::over(&all, names, stop)?.ok_or_else(unknown).map(Some)
    }

    /// The filter that a gateway made from a statement.
    pub(crate) fn decode(test: &Test, layouts: &[Arc<Layout>]) -> Result<Self> {
        let schema = Output::schema(&test.inputs, layouts)?;
        Ok(Self {
            sieve: OnceLock::new(),
            columns: columns_among(&test.inputs),
            inputs: test.inputs.clone(),
            sql: None,
            test: test.decode(&schema)?,
            schema,
        })
    }

    /// The filter for `term`, or none if this side lacks one of its columns.
    pub(crate) fn on_side(
        term: &Sql,
        side: Side,
        layout: &Layout,
        stop: &CancellationToken,
    ) -> Result<Option<Self>> {
        Self::over(term, names_in(side, layout), stop)
    }

    /// The filter for `term`, or none if one of its columns is not just one of `names`.
    fn over(
        term: &Sql,
        mut names: Vec<(Output, Field)>,
        stop: &CancellationToken,
    ) -> Result<Option<Self>> {
        let sql = term.to_string();
        let unusable = |cause: DataFusionError| unusable(&sql, &cause);
        let qualified = |(input, field): &(Output, Field)| match input {
            Output::Column(side, _) => {
                (Some(TableReference::bare(side.to_string())), field.clone().into())
            }
            _ => (None, field.clone().into()),
        };
        let schema_of = |names: &[_]| {
            DFSchema::new_with_metadata(names.iter().map(qualified).collect(), Default::default())
                .map_err(unusable)
        };

        let term = ExprWithAlias { expr: term.clone(), alias: None };
        let logical = match SESSION.create_logical_expr_from_sql_expr(term, &schema_of(&names)?) {
            Err(cause) if matches!(cause.find_root(), DataFusionError::SchemaError(..)) => {
                return Ok(None);
            }
            logical => logical.map_err(unusable)?,
        };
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
        let used = logical.column_refs();
        names.retain(|named| {
            let mut namesakes = used.iter().filter(|column| column.name() == named.1.name());
            namesakes
                .any(|column| column.relation.is_none() || column.relation == qualified(named).0)
        });
        let schema = schema_of(&names)?;
        if used.iter().any(|column| schema.qualified_field_from_column(column).is_err()) {
            return Ok(None);
        }
        let check = |part: &Expr| check_orders_no_mixture(part, &schema).map_err(carry);
        logical.apply(|part| check(part).map(|()| TreeNodeRecursion::Continue)).map_err(explain)?;
        let test = executable(logical, &schema, stop).map_err(unusable)?;
        if test.data_type(schema.inner()).map_err(unusable)? != DataType::Boolean {
            return Err(invalid!(
                "the condition '{sql}' is not true or false; write a comparison, like 'mag < 20'"
            ));
        }
        let inputs = Vec::from_iter(names.iter().map(|(input, _)| *input));
        Ok(Some(Self {
            sieve: OnceLock::new(),
            columns: columns_among(&inputs),
            inputs,
            schema: schema.inner().clone(),
            test,
            sql: Some(sql),
        }))
    }

    /// Sets aside the rows for which the condition is false or null. It is tried only on those that
    /// are `shown`, so that a row of another version cannot make it fail.
    pub(crate) fn narrow(
        &self,
        columns: Vec<ArrayRef>,
        shown: Option<&BooleanArray>,
        selected: &mut [bool],
        segments: &dyn Segments,
    ) -> Result<()> {
        let rows = self.batch(columns, selected.len())?;
        let step = Cost::of_row(&self.test, &rows).rows_per_slice()?;
        for (start, selected) in (0..).step_by(step).zip(selected.chunks_mut(step)) {
            segments.check_wanted()?;
            let shown = shown.map(|shown| shown.slice(start, selected.len()));
            self.narrow_slice(&rows.slice(start, selected.len()), shown.as_ref(), selected)?;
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
        shown: Option<&BooleanArray>,
        selected: &mut [bool],
    ) -> Result<()> {
        let passed = match shown {
            Some(shown) => self.test.evaluate_selection(rows, shown),
            None => self.test.evaluate(rows),
        };
        let passed = passed.and_then(|passed| passed.into_array(selected.len()));
        let passed = passed.map_err(|cause| match &self.sql {
            Some(sql) => unusable(sql, &cause),
            None => explain(cause),
        })?;
        let (flags, nulls) = (passed.as_boolean().values(), passed.nulls());
        let passed = nulls.map_or_else(|| flags.clone(), |nulls| flags & nulls.inner());
        for (selected, word) in selected.chunks_mut(64).zip(passed.bit_chunks().iter_padded()) {
            (0..).zip(selected).for_each(|(bit, selected)| *selected &= word >> bit & 1 == 1);
        }
        Ok(())
    }
}

/// Each column of a side under its own name, and then as in `left_mag` unless that name is taken.
fn names_in(side: Side, layout: &Layout) -> Vec<(Output, Field)> {
    let fields = layout.schema.fields().iter().enumerate();
    let own = fields.map(|(column, field)| (Output::Column(side, column), Field::clone(field)));
    let prefixed = own.clone().map(|(input, field)| {
        let name = format!("{side}_{}", field.name());
        (input, field.with_name(name))
    });
    let taken = columns_by_name(&layout.schema);
    own.chain(prefixed.filter(|(_, field)| !taken.contains_key(field.name().as_str()))).collect()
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

/// Whether a name in `term` has that of `side` in front, as `right.mag` has.
fn names_side(term: &Sql, side: Side) -> bool {
    let look = |part: &Sql| match part {
        Sql::CompoundIdentifier(path) if path[0].value == side.to_string() => Break(()),
        _ => Continue(()),
    };
    visit_expressions(term, look).is_break()
}

/// In a match's answer, `right_mag` is the right side's `mag`, and `right_id` is its id by any name.
/// But a table may have a column of its own that is called so, as an earlier match's answer has.
///
/// In a condition that is for `only` one side, that side's own names come first.
fn check_has_one_meaning(name: &str, sides: &[(Side, &Layout)], only: Option<Side>) -> Result<()> {
    let has = |layout: &Layout, column: &str| layout.schema.fields().find(column).is_some();
    let (mut as_in_answer, mut as_own) = (Vec::new(), Vec::new());
    for &(side, layout) in sides.iter().filter(|(side, _)| only.is_none_or(|only| only == *side)) {
        if let Some(rest) = name.strip_prefix(&format!("{side}_")) {
            let id = layout.schema.field(layout.id).name();
            as_in_answer.extend((rest == "id").then(|| format!("{side}.{id}")));
            as_in_answer.extend(has(layout, rest).then(|| format!("{side}.{rest}")));
        }
        as_own.extend(has(layout, name).then(|| format!("{side}.{name}")));
    }
    let Some(one) = as_in_answer.first().filter(|_| only.is_none() || as_own.is_empty()) else {
        return Ok(());
    };
    match as_in_answer.iter().chain(&as_own).find(|other| *other != one) {
        Some(other) => Err(invalid!(
            "in a condition, '{name:.80}' could mean two columns; write '{one:.90}' or '{other:.90}'"
        )),
        None => Ok(()),
    }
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
    invalid!(
        "cannot use the condition '{sql}' ({}); write SQL like 'mag < 20'",
        cause.strip_backtrace()
    )
}
