//! DataFusion drops the `ORDER BY` of a subquery that has no limit, though one around it may have.

use std::collections::HashSet;
use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::sql::sqlparser::ast::{
    Distinct, GroupByExpr, Query, SetExpr, Statement, TableFactor, TableWithJoins, Visitor,
};
use skyweave_error::{Error, Result, invalid};
use skyweave_query::walk::Visit;

/// Refuses a limit that would take any rows, where the first of such an order were meant.
pub(super) fn check_limits_keep_their_order(statement: &Statement) -> Result<()> {
    statement.visit(&mut Orders::default()).break_value().map_or(Ok(()), Err)
}

#[derive(Default)]
struct Orders {
    /// The tables of a `WITH` whose order is dropped.
    names: HashSet<String>,
}

impl Orders {
    fn note_names(&mut self, query: &Query) {
        for table in query.with.iter().flat_map(|with| &with.cte_tables) {
            if self.loses_order(&table.query) {
                self.names.insert(table.alias.name.value.clone());
            }
        }
    }

    /// Whether `query` is written with an order that it does not have as a table.
    fn loses_order(&mut self, query: &Query) -> bool {
        self.note_names(query);
        !is_limited(query)
            && match &*query.body {
                _ if query.order_by.is_some() => true,
                SetExpr::Query(inner) => self.loses_order(inner),
                body => self.reads_lost_order(body),
            }
    }

    /// Nobody expects an order to outlast a join, a group or a set operation.
    fn reads_lost_order(&mut self, body: &SetExpr) -> bool {
        let select = match body {
            SetExpr::Select(select) => select,
            SetExpr::Query(inner) => return inner.order_by.is_none() && self.loses_order(inner),
            _ => return false,
        };
        let [TableWithJoins { relation, joins }] = &select.from[..] else { return false };
        joins.is_empty()
            && matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty())
            && match relation {
                TableFactor::Derived { subquery, .. } => self.loses_order(subquery),
                TableFactor::Table { name, .. } => {
                    self.names.contains(name.to_string().trim_matches('"'))
                }
                _ => false,
            }
    }
}

impl Visitor for Orders {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        self.note_names(query);
        let picks_rows = is_limited(query)
            || matches!(*query.body, SetExpr::Select(_)) && has_distinct_on(&query.body);
        if picks_rows && query.order_by.is_none() && self.reads_lost_order(&query.body) {
            return Break(invalid!(
                "a subquery's ORDER BY does not count for a LIMIT, OFFSET, TOP or DISTINCT ON outside it; put the two in the same query"
            ));
        }
        Continue(())
    }
}

fn is_limited(query: &Query) -> bool {
    query.limit_clause.is_some()
}

pub(super) fn has_distinct_on(body: &SetExpr) -> bool {
    match body {
        SetExpr::Query(inner) => has_distinct_on(&inner.body),
        SetExpr::Select(select) => matches!(select.distinct, Some(Distinct::On(_))),
        _ => false,
    }
}
