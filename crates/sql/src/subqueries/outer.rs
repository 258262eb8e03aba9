//! The rows around some subqueries, and the joins that give each row their values.

use datafusion::common::alias::AliasGenerator;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, JoinType, Result, ScalarValue};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison, SetQuantifier};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Expr, FetchType, LogicalPlan, LogicalPlanBuilder, Operator, SkipType, binary_expr, lit, when,
};

use super::flat::{Flat, is_correlated, without_renaming};
use super::grouped::grouped;

pub(super) struct Outer<'a> {
    pub(super) rows: LogicalPlan,
    pub(super) names: &'a AliasGenerator,
}

/// `value operator ANY (subquery)` or its negation, which is what `IN` and `ALL` are too.
struct Any {
    value: Expr,
    operator: Operator,
    subquery: Flat,
    is_negated: bool,
}

/// What a row of a subquery must meet, given its first column.
type Test<'a> = &'a dyn Fn(Expr) -> Expr;

impl Outer<'_> {
    /// Keeps the rows for which `term` holds, or gives back a term without subqueries that will.
    pub(super) fn keep(&mut self, term: Expr) -> Result<Option<Expr>> {
        let (inside, is_negated) = match &term {
            Expr::Not(inside) => (&**inside, true),
            other => (other, false),
        };
        let kind =
            |negated| if negated == is_negated { JoinType::LeftSemi } else { JoinType::LeftAnti };
        if let Expr::Exists(Exists { subquery, negated }) = inside {
            self.join(kind(*negated), existing(&subquery.subquery)?, None)?;
        } else if let Some(mut any) = Any::of(inside)? {
            any.value = self.evaluate(any.value)?;
            let kind = kind(any.is_negated);
            self.join(kind, any.subquery.clone(), Some(&|theirs| any.compare(theirs)))?;
            if kind == JoinType::LeftAnti {
                self.join(kind, any.subquery.clone(), Some(&Expr::is_null))?;
                self.join(kind, any.subquery, Some(&|_| any.value.clone().is_null()))?;
            }
        } else {
            return self.evaluate(term).map(Some);
        }
        Ok(None)
    }

    /// `expression` with columns of the rows in place of its subqueries.
    pub(super) fn evaluate(&mut self, expression: Expr) -> Result<Expr> {
        let replace = |part: Expr| {
            let (value, is_negated) = match (&part, Any::of(&part)?) {
                (_, Some(any)) => (self.any(&any)?, any.is_negated),
                (Expr::Exists(Exists { subquery, negated }), _) => {
                    (self.join(JoinType::LeftMark, existing(&subquery.subquery)?, None)?, *negated)
                }
                (Expr::ScalarSubquery(scalar), _) if is_correlated(&scalar.subquery) => {
                    (self.scalar(&scalar.subquery)?, false)
                }
                _ => return Ok(Transformed::no(part)),
            };
            Ok(Transformed::yes(if is_negated { !value } else { value }))
        };
        expression.transform_up(replace).data()
    }

    /// True if some comparison is, and otherwise null if some comparison has a null in it.
    fn any(&mut self, any: &Any) -> Result<Expr> {
        let mut exists =
            |test: Test| self.join(JoinType::LeftMark, any.subquery.clone(), Some(test));
        let holds = exists(&|theirs| any.compare(theirs))?;
        let is_unknown = exists(&Expr::is_null)?.or(exists(&|_| any.value.clone().is_null())?);
        when(holds, lit(true))
            .when(is_unknown, lit(ScalarValue::Boolean(None)))
            .otherwise(lit(false))
    }

    fn scalar(&mut self, subquery: &LogicalPlan) -> Result<Expr> {
        let name = self.names.next("subquery#");
        let mut groups = grouped(subquery)?.beside(self.rows.schema(), &name)?;
        self.rows = LogicalPlanBuilder::from(self.rows.clone())
            .join_on(groups.rows, JoinType::Left, groups.terms.into_iter().chain([lit(true)]))?
            .build()?;
        Ok(groups.columns.swap_remove(0))
    }

    /// Joins the rows of `subquery` that pass `test`. A mark join says if any did in the column given.
    fn join(&mut self, kind: JoinType, subquery: Flat, test: Option<Test>) -> Result<Expr> {
        let name = self.names.next("subquery#");
        let Flat { rows, columns, mut terms } = subquery.beside(self.rows.schema(), &name)?;
        terms.extend(test.map(|test| test(columns[0].clone())));

        let schema = rows.schema().clone();
        let is_theirs = |column: &&Column| schema.has_column(column);
        let (own, across): (Vec<_>, Vec<_>) = terms
            .into_iter()
            .partition(|term| !term.contains_outer() && term.column_refs().iter().all(is_theirs));
        let mut rows = LogicalPlanBuilder::from(rows);
        if let Some(condition) = conjunction(own) {
            rows = rows.filter(condition)?;
        }
        if !across.iter().any(|term| term.column_refs().iter().any(is_theirs)) {
            // Any one row is as good as another.
            rows = rows.limit(0, Some(1))?;
        }
        let condition = conjunction(across).unwrap_or(lit(true));
        self.rows = LogicalPlanBuilder::from(self.rows.clone())
            .join_on(rows.build()?, kind, [condition])?
            .build()?;
        Ok(Expr::Column(Column::new(Some(name), "mark")))
    }
}

impl Any {
    fn of(expression: &Expr) -> Result<Option<Self>> {
        let (value, operator, subquery, is_negated) = match expression {
            Expr::InSubquery(InSubquery { expr, subquery, negated }) => {
                (expr, Some(Operator::Eq), subquery, *negated)
            }
            Expr::SetComparison(SetComparison { expr, subquery, op, quantifier }) => {
                match quantifier {
                    SetQuantifier::Any => (expr, Some(*op), subquery, false),
                    SetQuantifier::All => (expr, op.negate(), subquery, true),
                }
            }
            _ => return Ok(None),
        };
        let Some(operator) = operator else { return Ok(None) };
        let subquery = Flat::of_set(&subquery.subquery)?;
        Ok(Some(Self { value: (**value).clone(), operator, subquery, is_negated }))
    }

    fn compare(&self, theirs: Expr) -> Expr {
        binary_expr(self.value.clone(), self.operator, theirs)
    }
}

/// What has a row if, and only if, `subquery` has.
fn existing(subquery: &LogicalPlan) -> Result<Flat> {
    if let LogicalPlan::Limit(limit) = without_renaming(subquery)
        && matches!(limit.get_skip_type()?, SkipType::Literal(0))
        && matches!(limit.get_fetch_type()?, FetchType::Literal(Some(1..)))
    {
        return Flat::of_set(&limit.input);
    }
    Flat::of_set(subquery)
}
