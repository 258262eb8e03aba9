//! How many terms a statement has, once DataFusion has put each thing in place of its name.
//!
//! It copies what is selected into every `GROUP BY`, `HAVING` and so on that names it, a window into
//! every `OVER`, and a `WITH` into every use. That happens in a step that cannot be interrupted, and
//! before there is a plan to weigh. So the copies are counted from the syntax.

use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, Function, GroupByExpr, OrderByKind, Query, Select, SelectItem, SetExpr,
    Statement, TableFactor, UnaryOperator, Value, Visitor, WindowType,
};
use skyweave_error::{Error, Result, invalid};
use skyweave_query::walk::{Visit, visit_expressions};

/// The longest list that a statement has room for may be there four times.
const MOST_TERMS: usize = 530_000;

/// So much of a name or a string takes as much memory as one term.
const BYTES_PER_TERM: usize = 100;

/// A column that has no `AS` is named by its expression, and each term adds about ten bytes to that.
const TERMS_PER_TERM_OF_A_NAME: usize = 10;

/// The number of terms with all their copies, unless that is too large.
pub(crate) fn count_terms(statement: &Statement) -> Result<usize> {
    let mut walk = Walk::default();
    statement.visit(&mut walk).break_value().map_or_else(|| Ok(walk.terms_in(statement)), Err)
}

#[derive(Default)]
struct Walk {
    names: HashMap<*const Query, String>,
    /// The terms of each `WITH`. Of two with one name, the larger counts.
    tables: HashMap<String, usize>,
    /// The terms that each query copies, without those that its subqueries do.
    copies: HashMap<*const Query, usize>,
    /// The names of all that has been selected so far, any of which a `*` may stand for.
    name_terms: usize,
}

impl Walk {
    /// The queries inside `part` must have been visited.
    fn terms_in(&self, part: &impl Visit) -> usize {
        let mut sum = Sum { walk: self, terms: 0 };
        let Continue(()) = part.visit(&mut sum);
        sum.terms
    }

    fn copies_in(&mut self, body: &SetExpr, order: &[&Expr]) -> usize {
        match body {
            SetExpr::Select(select) => self.copies_in_select(select, order),
            SetExpr::SetOperation { left, right, .. } => {
                let sides = self.copies_in(left, &[]) + self.copies_in(right, &[]);
                sides + order.len() * self.name_terms
            }
            _ => order.len() * self.name_terms,
        }
    }

    fn copies_in_select(&mut self, select: &Select, order: &[&Expr]) -> usize {
        let window = select.named_window.iter().map(|of| self.terms_in(of)).max().unwrap_or(0);
        let (mut copies, mut items, mut aliases) = (0, Vec::new(), HashMap::new());
        let (names_below, mut has_star) = (self.name_terms, false);
        for item in &select.projection {
            let mut copied = sum_over(item, |part| if has_named_window(part) { window } else { 0 });
            let own = self.terms_in(item);
            match item {
                SelectItem::ExprWithAlias { alias, .. } => {
                    *aliases.entry(alias.value.to_lowercase()).or_default() += own + copied;
                    self.name_terms += alias.value.len() / BYTES_PER_TERM;
                }
                SelectItem::UnnamedExpr(_) => {
                    self.name_terms += (own + copied) / TERMS_PER_TERM_OF_A_NAME;
                }
                _ => (copied, has_star) = (names_below, true),
            }
            copies += copied;
            items.push(own + copied);
        }

        let mut keys = order.to_vec();
        if let GroupByExpr::Expressions(groups, _) = &select.group_by {
            keys.extend(groups);
        }
        if let Some(Distinct::On(distinct)) = &select.distinct {
            keys.extend(distinct);
        }
        // After a `*`, it takes the tables' columns to tell which item has which number.
        let numbered = |number: usize| match has_star {
            true => items.iter().max(),
            false => items.get(number.wrapping_sub(1)),
        };
        copies += keys.iter().filter_map(|key| numbered(number_in(key)?)).sum::<usize>();
        let named = |part: &Expr| match part {
            Expr::Identifier(name) => aliases.get(&name.value.to_lowercase()).copied().unwrap_or(0),
            _ => 0,
        };
        let clauses = keys.into_iter().chain(&select.having).chain(&select.qualify);
        copies + clauses.map(|clause| sum_over(clause, named)).sum::<usize>()
    }
}

impl Visitor for Walk {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        for table in query.with.iter().flat_map(|with| &with.cte_tables) {
            self.names.insert(&raw const *table.query, table.alias.name.value.to_lowercase());
        }
        Continue(())
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        let order: Vec<_> = match query.order_by.as_ref().map(|order| &order.kind) {
            Some(OrderByKind::Expressions(keys)) => keys.iter().map(|key| &key.expr).collect(),
            _ => Vec::new(),
        };
        let copies = self.copies_in(&query.body, &order);
        self.copies.insert(query, copies);
        let terms = self.terms_in(query);
        if terms > MOST_TERMS {
            return Break(invalid!(
                "the statement repeats a subquery or a long list too often when written out; simplify it, or upload the list as a table"
            ));
        }
        if let Some(name) = self.names.remove(&std::ptr::from_ref(query)) {
            let most = self.tables.entry(name).or_default();
            *most = terms.max(*most);
        }
        Continue(())
    }
}

/// Adds up the terms in a part of a statement, and the copies that are made there.
struct Sum<'a> {
    walk: &'a Walk,
    terms: usize,
}

impl Visitor for Sum<'_> {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Infallible> {
        self.terms += self.walk.copies.get(&std::ptr::from_ref(query)).unwrap_or(&0);
        Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Table { name, .. } = table
            && let Some(name) = name.0.last().and_then(|part| part.as_ident())
        {
            self.terms += self.walk.tables.get(&name.value.to_lowercase()).unwrap_or(&0);
        }
        Continue(())
    }

    fn pre_visit_expr(&mut self, term: &Expr) -> ControlFlow<Infallible> {
        let text_bytes = match term {
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Value(_) => {
                term.to_string().len()
            }
            _ => 0,
        };
        self.terms += 1 + text_bytes / BYTES_PER_TERM;
        Continue(())
    }
}

fn sum_over(part: &impl Visit, count: impl Fn(&Expr) -> usize) -> usize {
    let mut sum = 0;
    let Continue(()) = visit_expressions(part, |term| {
        sum += count(term);
        Continue::<Infallible>(())
    });
    sum
}

fn has_named_window(term: &Expr) -> bool {
    matches!(term, Expr::Function(Function { over: Some(WindowType::NamedWindow(_)), .. }))
}

/// The 2 of `GROUP BY 2`, which may also be written `(2)` or `+2`.
fn number_in(key: &Expr) -> Option<usize> {
    match key {
        Expr::Nested(inner) | Expr::UnaryOp { op: UnaryOperator::Plus, expr: inner } => {
            number_in(inner)
        }
        Expr::Value(constant) => match &constant.value {
            Value::Number(digits, _) => digits.parse().ok(),
            _ => None,
        },
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use skyweave_query::Language;

    use super::*;
    use crate::guard::parse;

    #[test]
    fn the_number_of_an_item_counts_for_a_copy_however_it_is_written() {
        let terms = |key: &str| {
            let text = format!("SELECT id IN ({}) FROM a GROUP BY {key}", ["7"; 1000].join(","));
            count_terms(&parse(&text, Language::Sql, &[]).unwrap().0).unwrap()
        };
        let keys = ["id", "1", "(1)", "+1", "+(+1)"];
        assert_eq!(keys.map(|key| terms(key) / 1000), [1, 2, 2, 2, 2]);
    }
}
