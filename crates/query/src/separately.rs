//! Dividing an `IN`, a `BETWEEN` or a `CASE` whose comparisons need different types.

use std::mem::take;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::expr::{Exists, InList, InSubquery, SetComparison};
use datafusion::logical_expr::{Between, Case, Expr, ExprSchemable};

use crate::coercion::{settle, unpacked};
use crate::constants::{stored_type, untyped_constant};
use crate::narrow_floats::is_marked;
use crate::precision::would_round_an_id;

/// An `IN` or a `BETWEEN` as two tests, if one float in it would round a long number for all of its
/// comparisons.
pub(crate) fn exact_apart_from_floats(test: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    Ok(match test {
        Expr::InList(InList { expr, list, negated }) if would_round(expr, list.iter(), schema) => {
            check_repeatable(expr, 1)?;
            let (floats, exact) = list.iter().cloned().partition(|item| is_float(item, schema));
            let [one, other] = [exact, floats].map(|list| expr.clone().in_list(list, *negated));
            Some(if *negated { one.and(other) } else { one.or(other) })
        }
        Expr::Between(Between { expr, negated, low, high })
            if would_round(expr, [&**low, high].into_iter(), schema)
                || is_marked(expr, schema)
                || needs_two_precisions([expr, low, high], schema) =>
        {
            check_repeatable(expr, 1)?;
            let [value, low, high] = [expr, low, high].map(|it| Expr::clone(it));
            Some(match negated {
                true => value.clone().lt(low).or(value.gt(high)),
                false => value.clone().gt_eq(low).and(value.lt_eq(high)),
            })
        }
        _ => None,
    })
}

/// Whether the value of a `BETWEEN` must be rounded in one way for each of its bounds.
fn needs_two_precisions(all @ [value, low, high]: [&Expr; 3], schema: &DFSchema) -> bool {
    would_round_an_id(all.into_iter().map(|it| (it, schema)))
        || untyped_constant(value).is_some()
            && stored_type(low, schema).ok() != stored_type(high, schema).ok()
}

/// Likewise, `CASE id WHEN 1 ... WHEN 2.5` becomes `CASE WHEN id = 1 ... WHEN id = 2.5`.
pub(crate) fn compare_one_by_one(case: &mut Case, schema: &DFSchema) -> Result<()> {
    let whens = case.when_then_expr.iter().map(|(when, _)| &**when);
    let differs =
        |value: &mut Box<Expr>| would_round(value, whens, schema) || is_marked(value, schema);
    if let Some(value) = case.expr.take_if(differs) {
        check_repeatable(&value, case.when_then_expr.len() - 1)?;
        for (when, _) in &mut case.when_then_expr {
            **when = settle(Expr::clone(&value).eq(take(&mut **when)), schema)?;
        }
    }
    Ok(())
}

pub(crate) fn is_float(value: &Expr, schema: &DFSchema) -> bool {
    value.get_type(schema).is_ok_and(|of| unpacked(&of).is_floating())
}

/// Whether the floats among `items` could change how `value` compares with the others.
fn would_round<'a>(
    value: &Expr,
    items: impl Iterator<Item = &'a Expr> + Clone,
    schema: &DFSchema,
) -> bool {
    if !items.clone().any(|item| is_float(item, schema)) {
        return false;
    }
    // An integer compares with one that a double holds in the same way, even if it is rounded.
    let is_short = |item: &Expr| match item.as_literal() {
        Some(ScalarValue::Int64(Some(number))) => number.unsigned_abs() < 1 << f64::MANTISSA_DIGITS,
        _ => false,
    };
    let mut exact = items.filter(|item| !is_float(item, schema));
    value.get_type(schema).is_ok_and(|of| match unpacked(&of) {
        DataType::Int64 | DataType::UInt64 => !exact.all(is_short),
        other => other.is_decimal() && exact.next().is_some(),
    })
}

/// Refuses to make `copies` of a value that changes each time, or that is so long that copies of
/// copies could fill the memory.
pub(crate) fn check_repeatable(value: &Expr, copies: usize) -> Result<()> {
    const MOST_COPIED_TERMS: usize = 300;
    let terms_beyond_one = count_terms(value)? - 1;
    if value.is_volatile() || terms_beyond_one.saturating_mul(copies) > MOST_COPIED_TERMS {
        return plan_err!(
            "a long or random expression is compared with both floats and exact numbers; select it in a subquery first"
        );
    }
    Ok(())
}

/// With those of its subqueries.
fn count_terms(value: &Expr) -> Result<usize> {
    let mut terms = 0;
    value.apply(|term| {
        terms += 1;
        if let Expr::ScalarSubquery(subquery)
        | Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. }) = term
        {
            subquery.subquery.apply(|operator| {
                operator.apply_expressions(|part| {
                    terms += count_terms(part)?;
                    Ok(TreeNodeRecursion::Continue)
                })
            })?;
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(terms)
}
