//! A subquery taken apart into rows that are the same for every outer row, and what it does with them.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, LogicalPlanBuilder, Projection};
use skyweave_error::invalid;
use skyweave_query::carry;

use crate::cells::substitute;

/// An `IN` is joined three times, so one inside another multiplies the plan.
const MOST_OPERATORS: usize = 200;

/// `SELECT columns FROM rows WHERE terms`.
#[derive(Clone)]
pub(super) struct Flat {
    pub(super) rows: LogicalPlan,
    pub(super) columns: Vec<Expr>,
    pub(super) terms: Vec<Expr>,
}

impl Flat {
    /// Takes off the filters and projections of `plan`, down to where the outer row is last used.
    pub(super) fn of(plan: &LogicalPlan) -> Result<Self> {
        match plan {
            _ if !is_correlated(plan) => Ok(Self::whole(plan.clone())),
            LogicalPlan::SubqueryAlias(alias) => Self::of(&alias.input),
            LogicalPlan::Sort(sort) if sort.fetch.is_none() => Self::of(&sort.input),
            LogicalPlan::Projection(projection) => {
                let flat = Self::of(&projection.input)?;
                let columns = flat.define(&projection.expr, projection.input.schema())?;
                Ok(Self { columns, ..flat })
            }
            LogicalPlan::Filter(filter) => {
                let mut flat = Self::of(&filter.input)?;
                let terms = split_conjunction(&filter.predicate);
                flat.terms.extend(flat.define(terms, filter.input.schema())?);
                Ok(flat)
            }
            _ => Ok(Self::whole(plan.clone())),
        }
    }

    /// The same, for a use to which it is all one how often a row comes.
    pub(super) fn of_set(plan: &LogicalPlan) -> Result<Self> {
        match without_renaming(plan) {
            LogicalPlan::Distinct(Distinct::All(input)) if is_correlated(plan) => Self::of(input),
            _ => Self::of(plan),
        }
    }

    fn whole(rows: LogicalPlan) -> Self {
        let columns = rows.schema().columns().into_iter().map(Expr::Column).collect();
        Self { rows, columns, terms: Vec::new() }
    }

    /// `expressions` in terms of the rows. They were in terms of the columns, as `schema` names them.
    pub(super) fn define<'a>(
        &self,
        expressions: impl IntoIterator<Item = &'a Expr>,
        schema: &DFSchema,
    ) -> Result<Vec<Expr>> {
        expressions.into_iter().map(|of| substitute(of, schema, &self.columns)).collect()
    }

    /// Moves the terms that do not use the outer row into the rows, which must not use it either.
    pub(super) fn filtered(self) -> Result<Self> {
        if is_correlated(&self.rows) {
            return Err(carry(invalid!(
                "a subquery cannot use the outer row below a join, group, window, limit or set operation of its own; use it in the subquery's outermost WHERE, or write a join"
            )));
        }
        let mut operators = 0;
        self.rows.apply_with_subqueries(|_| {
            operators += 1;
            Ok(TreeNodeRecursion::Continue)
        })?;
        if operators > MOST_OPERATORS {
            return Err(carry(invalid!(
                "the statement's subqueries are nested too deeply; save a part of it first"
            )));
        }
        let (terms, own): (Vec<_>, Vec<_>) = self.terms.into_iter().partition(Expr::contains_outer);
        let rows = match conjunction(own) {
            Some(condition) => LogicalPlanBuilder::from(self.rows).filter(condition)?.build()?,
            None => self.rows,
        };
        Ok(Self { rows, terms, ..self })
    }

    /// Ready to be joined to rows with the schema `outer`, whose columns it then uses like its own.
    ///
    /// Its own are put in a table called `name`, for both sides may have read the same one. They
    /// are renamed too, because an outer column that has no table is found by its name in any table.
    pub(super) fn beside(self, outer: &DFSchema, name: &str) -> Result<Self> {
        let Self { rows, columns, terms } = self.filtered()?;
        let schema = rows.schema().clone();
        let own = schema.columns().into_iter().enumerate();
        let own = own.map(|(place, column)| Expr::Column(column).alias(format!("{name}_{place}")));
        let own = Projection::try_new(own.collect(), Arc::new(rows))?;
        let rows = LogicalPlanBuilder::from(LogicalPlan::Projection(own)).alias(name)?.build()?;
        let rename = |part| match part {
            Expr::Column(own) => {
                let renamed = rows.schema().qualified_field(schema.index_of_column(&own)?);
                Ok(Transformed::yes(Expr::Column(Column::from(renamed))))
            }
            Expr::OuterReferenceColumn(field, column) => {
                check_outer(&column, field.data_type(), outer)?;
                Ok(Transformed::yes(Expr::Column(column)))
            }
            other => Ok(Transformed::no(other)),
        };
        let renamed = |all: Vec<Expr>| {
            all.into_iter().map(|of| of.transform_up(rename).data()).collect::<Result<_>>()
        };
        Ok(Self { columns: renamed(columns)?, terms: renamed(terms)?, rows })
    }
}

/// Succeeds if `outer` has the column, with the type for which the subquery's casts were chosen.
fn check_outer(column: &Column, assumed: &DataType, outer: &DFSchema) -> Result<()> {
    if outer.maybe_index_of_column(column).is_some_and(|at| outer.field(at).data_type() == assumed)
    {
        return Ok(());
    }
    Err(carry(invalid!(
        "a subquery can use only the rows of the query just around it, and {column} is not in them; write a join"
    )))
}

/// The same rows and columns, below any steps that only rename them, as a `SELECT * FROM` does.
pub(super) fn without_renaming(plan: &LogicalPlan) -> &LogicalPlan {
    match plan {
        LogicalPlan::SubqueryAlias(alias) => without_renaming(&alias.input),
        LogicalPlan::Projection(Projection { expr, input, .. }) => {
            let theirs = input.schema().columns().into_iter().map(Expr::Column);
            let is_renaming = expr.iter().map(|own| own.clone().unalias()).eq(theirs);
            if is_renaming { without_renaming(input) } else { plan }
        }
        _ => plan,
    }
}

pub(super) fn is_correlated(plan: &LogicalPlan) -> bool {
    !plan.all_out_ref_exprs().is_empty()
}
