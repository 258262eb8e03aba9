//! Testing rows so that a term cannot fail on one whose fate the other terms decide.
//!
//! In `n > 0 AND 10 / n > 2` the first term guards the second. Planners reorder terms, and blocks are
//! skipped by any of them, so the order in which they were written cannot matter.

use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use datafusion::common::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, NotExpr};

type Term = Arc<dyn PhysicalExpr>;

/// Applies each of some `terms`. Those that fail are tried again once any other has succeeded.
pub(crate) fn in_any_order<T: Copy, E>(
    terms: impl IntoIterator<Item = T>,
    mut apply: impl FnMut(T) -> Result<(), E>,
) -> Result<(), E> {
    let mut pending = Vec::from_iter(terms);
    loop {
        let (before, mut failure) = (pending.len(), None);
        pending.retain(|&term| apply(term).map_err(|it| drop(failure.replace(it))).is_err());
        match failure {
            Some(_) if pending.len() < before => {}
            failure => return failure.map_or(Ok(()), Err),
        }
    }
}

/// Some rows, and how to learn that nobody waits for their test any more.
pub(crate) struct Tested<'a> {
    pub(crate) rows: &'a RecordBatch,
    pub(crate) check_wanted: &'a dyn Fn() -> Result<()>,
}

impl Tested<'_> {
    /// For which rows `test` is true. That is sure only of those that `matter`.
    pub(crate) fn passing(
        &self,
        test: &Term,
        matter: impl FnOnce() -> BooleanBuffer,
    ) -> Result<BooleanBuffer> {
        self.evaluated(test, true, None).or_else(|_| self.guarded(test, true, matter()))
    }

    /// Those of the rows that `matter` for which `test` has this `value`.
    pub(crate) fn guarded(
        &self,
        test: &Term,
        value: bool,
        matter: BooleanBuffer,
    ) -> Result<BooleanBuffer> {
        (self.check_wanted)()?;
        if matter.count_set_bits() == 0 {
            return Ok(matter);
        }
        if let Some(negation) = test.downcast_ref::<NotExpr>() {
            return self.guarded(negation.arg(), !value, matter);
        }
        let operator = test.downcast_ref::<BinaryExpr>().map(|it| *it.op());
        let Some(operator @ (Operator::And | Operator::Or)) = operator else {
            return Ok(&self.evaluated(test, value, Some(&matter))? & &matter);
        };
        // An AND is true, and an OR is false, only if all its terms are. For the opposite, one will do.
        let (needs_all, mut open) = ((operator == Operator::And) == value, matter.clone());
        in_any_order(joined_by(operator, test), |term| {
            let having = self.guarded(term, value, open.clone());
            having.map(|having| open = if needs_all { having } else { &open ^ &having })
        })?;
        Ok(if needs_all { open } else { &matter ^ &open })
    }

    fn evaluated(
        &self,
        test: &Term,
        value: bool,
        only: Option<&BooleanBuffer>,
    ) -> Result<BooleanBuffer> {
        let verdicts = match only {
            Some(only) => {
                test.evaluate_selection(self.rows, &BooleanArray::new(only.clone(), None))
            }
            None => test.evaluate(self.rows),
        };
        let verdicts = verdicts?.into_array(self.rows.num_rows())?;
        let flags = verdicts.as_boolean().values();
        let flags = if value { flags.clone() } else { !flags };
        Ok(verdicts.nulls().map(|nulls| &flags & nulls.inner()).unwrap_or(flags))
    }
}

pub(crate) fn joined_by(operator: Operator, test: &Term) -> Vec<&Term> {
    let (mut pending, mut terms) = (vec![test], Vec::new());
    while let Some(term) = pending.pop() {
        match term.downcast_ref::<BinaryExpr>().filter(|it| *it.op() == operator) {
            Some(both) => pending.extend([both.right(), both.left()]),
            None => terms.push(term),
        }
    }
    terms
}
