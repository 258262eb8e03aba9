//! Long chains of `OR` or of `AND`, such as a list of cones.
//!
//! The parser nests each term inside the next, and planning recurses that deep. The same terms in the
//! same order mean the same as a balanced tree, which is shallow.

use std::convert::Infallible;
use std::mem::replace;
use std::ops::ControlFlow::{self, Continue};

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Statement, Value, VisitorMut};
use skyweave_query::walk::VisitMut;

/// A shorter chain is left as it was written.
const LONGEST_CHAIN: usize = 32;

pub(super) fn balance_chains(statement: &mut Statement) {
    let Continue(()) = statement.visit(&mut Balancer);
}

struct Balancer;

impl VisitorMut for Balancer {
    type Break = Infallible;

    fn pre_visit_expr(&mut self, chain: &mut Expr) -> ControlFlow<Infallible> {
        let Expr::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } = chain
        else {
            return Continue(());
        };
        let joiner = op.clone();
        let links = std::iter::successors(Some(&*chain), |link| match link {
            Expr::BinaryOp { left, op, .. } if *op == joiner => Some(left),
            _ => None,
        });
        if links.count() <= LONGEST_CHAIN {
            return Continue(());
        }
        let (mut rest, mut terms) = (replace(chain, Expr::value(Value::Null)), Vec::new());
        loop {
            match rest {
                Expr::BinaryOp { left, op, right } if op == joiner => {
                    terms.push(*right);
                    rest = *left;
                }
                first => break terms.push(first),
            }
        }
        terms.reverse();
        *chain = balanced(terms, &joiner);
        Continue(())
    }
}

fn balanced(mut terms: Vec<Expr>, joiner: &BinaryOperator) -> Expr {
    if terms.len() == 1 {
        return terms.swap_remove(0);
    }
    let later = terms.split_off(terms.len() / 2);
    let [left, right] = [terms, later].map(|half| Box::new(balanced(half, joiner)));
    Expr::BinaryOp { left, op: joiner.clone(), right }
}
