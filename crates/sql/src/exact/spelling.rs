//! Finding the column that a bare name means, when the statement's tables spell it in several ways.
//!
//! DataFusion compares names exactly. If it does not find a name in a subquery's own tables, or finds
//! it twice, it silently takes the column of the query around. So each name is looked up here first,
//! in any case and from the innermost query outwards, and is given the spelling of what it finds.

use std::collections::{HashMap, HashSet};
use std::mem::{replace, take};
use std::ops::ControlFlow::{self, Break, Continue};

use arrow::datatypes::SchemaRef;
use datafusion::sql::sqlparser::ast::{
    ExcludeSelectItem, Expr, Ident, JoinConstraint, JoinOperator, ObjectName, ObjectNamePart,
    OrderBy, OrderByKind, Query, Select, SelectItem, SelectItemQualifiedWildcardKind, SetExpr,
    SetQuantifier, Statement, TableAlias, TableAliasColumnDef, TableFactor, TableWithJoins,
    VisitorMut, WildcardAdditionalOptions,
};
use skyweave_error::{Error, Result, invalid};
use skyweave_query::walk::VisitMut;

use super::repeats::{has_names, mark_repeats, plain_columns};
use super::shared::qualify_with_first_table;
use super::sorts::qualify_arguments;
use super::using::for_bare_names;

/// The size and the forms of `statement` must have been checked.
pub(crate) fn spell_names(statement: &mut Statement, tables: &[(&str, &SchemaRef)]) -> Result<()> {
    let Statement::Query(query) = statement else { return Ok(()) };
    let mut speller =
        Speller { tables, with_tables: Vec::new(), scopes: Vec::new(), twins: Names::default() };
    speller.query(query, FoundBy::Place).map(drop)
}

/// How the columns of a query are found by whoever reads its rows.
#[derive(Clone, Copy, PartialEq)]
enum FoundBy {
    Name,
    Place,
    /// It is a later side of a `UNION` or its like, whose columns take the first side's names.
    OthersNames,
}

/// Some names, as every spelling of each by its lower case.
#[derive(Clone, Default)]
struct Names(HashMap<String, Vec<String>>);

impl Names {
    fn of<'a>(names: impl IntoIterator<Item = &'a String>) -> Self {
        let mut all = Self::default();
        all.extend(names);
        all
    }

    fn extend<'a>(&mut self, names: impl IntoIterator<Item = &'a String>) {
        for name in names {
            let spellings = self.0.entry(name.to_lowercase()).or_default();
            if !spellings.contains(name) {
                spellings.push(name.clone());
            }
        }
    }

    fn iter(&self) -> impl Iterator<Item = &String> {
        self.0.values().flatten()
    }

    fn has(&self, name: &str) -> bool {
        self.in_any_case(name).iter().any(|own| own == name)
    }

    fn in_any_case(&self, name: &str) -> &[String] {
        self.0.get(&name.to_lowercase()).map_or(&[], Vec::as_slice)
    }

    /// The spellings that `name` could mean. One in quotes must be exact.
    fn meant_by(&self, name: &Ident) -> Vec<&String> {
        let spellings = self.in_any_case(&name.value).iter();
        spellings.filter(|&known| name.quote_style.is_none() || *known == name.value).collect()
    }

    /// A name of `other` that these have only in another case, as these and as `other` spell it.
    fn clash<'a>(&'a self, other: &'a Self) -> Option<(&'a String, &'a String)> {
        let clashes = other.iter().filter_map(|theirs| {
            let ours = self.in_any_case(theirs);
            ours.first().filter(|_| !ours.contains(theirs)).map(|ours| (ours, theirs))
        });
        clashes.min()
    }
}

/// A table in a `FROM`.
#[derive(Clone, Default)]
struct Relation {
    name: Option<String>,
    /// Its name with all its parts, as in `TAP_UPLOAD.targets`.
    full_name: Option<ObjectName>,
    /// The table's own name, if an `AS` hides it.
    hidden_name: Option<ObjectName>,
    columns: Names,
    /// The columns that a join has made one with those of an earlier table.
    merged: Names,
    /// It is no table, but the columns that a query selects.
    is_selected: bool,
    /// How the table spells its columns, if a `USING` has given some of them another case.
    own_spellings: Names,
}

impl Relation {
    fn is_called(&self, name: &Ident) -> bool {
        self.name.as_ref() == Some(&name.value)
    }

    /// DataFusion would take `TAP_UPLOAD.stars.ra` for a column of the catalog `stars`.
    fn check_is_in(&self, schema: &[Ident]) -> Result<()> {
        let has_schema = self.full_name.as_ref().is_some_and(|name| name.0.len() > 1);
        match (schema, &self.name) {
            ([schema], Some(name))
                if !has_schema && schema.value.eq_ignore_ascii_case("TAP_UPLOAD") =>
            {
                Err(invalid!(
                    "'{name:.80}' is not in TAP_UPLOAD here; call an upload by the name that AS gives it"
                ))
            }
            _ => Ok(()),
        }
    }

    /// DataFusion takes `stars` and `TAP_UPLOAD.stars` for one table, wherever it looks for a column.
    fn check_apart_from<'a>(&self, mut others: impl Iterator<Item = &'a Self>) -> Result<()> {
        let parts = |it: &Self| it.full_name.as_ref().map(|name| name.0.len());
        let is_namesake = |other: &Self| other.name == self.name && parts(other) != parts(self);
        match &self.name {
            Some(name) if others.any(is_namesake) => {
                Err(invalid!("two tables are called '{name:.80}'; give one another name with AS"))
            }
            _ => Ok(()),
        }
    }

    /// Beside `stars AS s`, a leftover `stars.ra` is more likely a slip than `TAP_UPLOAD.stars.ra`.
    fn check_short_name<'a>(&self, others: impl Iterator<Item = &'a Self>) -> Result<()> {
        let (Some(name), Some(whole)) = (&self.name, self.full_name.as_ref()) else {
            return Ok(());
        };
        let is_namesake = |hidden: &ObjectName| matches!(&hidden.0[..], [ObjectNamePart::Identifier(own)] if own.value.eq_ignore_ascii_case(name));
        if whole.0.len() > 1 && others.filter_map(|it| it.hidden_name.as_ref()).any(is_namesake) {
            return Err(invalid!(
                "'{name:.80}' could mean two tables; write '{:.100}' for the one, and call the other by the name that AS gives it",
                whole.to_string()
            ));
        }
        Ok(())
    }
}

/// The tables that the names in one clause can see.
#[derive(Clone, Default)]
pub(super) struct Scope {
    relations: Vec<Relation>,
    /// The columns that a `USING` or a `NATURAL` join makes one of.
    shared: Names,
}

impl Scope {
    fn of(columns: Names) -> Self {
        Self {
            relations: vec![Relation { columns, is_selected: true, ..Relation::default() }],
            shared: Names::default(),
        }
    }

    fn append(&mut self, other: Self) {
        self.relations.extend(other.relations);
        self.shared.extend(other.shared.iter());
    }

    fn columns(&self) -> Names {
        Names::of(self.relations.iter().flat_map(|relation| relation.columns.iter()))
    }

    /// Those of the subqueries with no name, which DataFusion lets keep their own tables' names.
    fn unnamed_columns(&self) -> impl Iterator<Item = &String> {
        self.relations.iter().filter(|it| it.name.is_none()).flat_map(|it| it.columns.iter())
    }

    fn meant_by(&self, name: &Ident) -> Vec<&String> {
        self.relations.iter().flat_map(|relation| relation.columns.meant_by(name)).collect()
    }

    /// The table and the column that `name` means, if there is only one, or a join makes them one.
    fn in_full(&self, name: &Ident) -> Option<Vec<Ident>> {
        let own = self.relations.iter().filter(|it| it.merged.meant_by(name).is_empty());
        let found =
            own.flat_map(|it| it.columns.meant_by(name).into_iter().map(move |of| (it, of)));
        let [(relation, column)] = Vec::from_iter(found)[..] else { return None };
        Some(vec![Ident::new(relation.name.as_deref()?), Ident::new(column)])
    }

    /// The same, but only if a join shares it. It is then the first table's.
    fn shared_in_full(&self, name: &Ident) -> Option<Vec<Ident>> {
        self.shared.meant_by(name).first().and_then(|_| self.in_full(name))
    }

    /// A later table's column that shares `name`, if it is among the `selected` columns and the
    /// first table's is not. Each of those is the place of its table and its name.
    fn selected_instead(
        &self,
        name: &Ident,
        selected: &HashSet<(usize, String)>,
    ) -> Option<Vec<Ident>> {
        let [first, column] = <[Ident; 2]>::try_from(self.shared_in_full(name)?).ok()?;
        let places = selected.iter().filter(|(_, own)| *own == column.value);
        let table = self.relations[places.map(|(place, _)| *place).min()?].name.as_deref()?;
        (table != first.value).then(|| vec![Ident::new(table), column])
    }

    /// A `*` as `a.*, b.* EXCLUDE (id)`, if a join shares columns. DataFusion would keep the `id` of
    /// whichever table comes first in the alphabet, so the sides of a `UNION` might not line up.
    fn star_by_tables(&self, item: &mut SelectItem) -> Option<Vec<SelectItem>> {
        let SelectItem::Wildcard(options) = item else { return None };
        self.shared.iter().next()?;
        // DataFusion refuses `EXCLUDE (b.mag)`, which must not be read as every table's `mag`.
        if excluded(options).iter().any(|name| name.0.len() > 1) {
            return None;
        }
        let excluded = excluded(options).iter_mut().filter_map(last_part);
        let excluded = Names::of(excluded.map(|name| &name.value));
        let has = |relation: &Relation, name: &String| relation.columns.iter().any(|it| it == name);
        if !excluded.iter().all(|name| self.relations.iter().any(|it| has(it, name))) {
            return None;
        }
        let star = |relation: &Relation| {
            let mut left_out = relation.merged.clone();
            left_out.extend(excluded.iter().filter(|name| has(relation, name)));
            let mut names = Vec::from_iter(left_out.iter());
            names.sort();
            let names = Vec::from_iter(names.into_iter().map(|name| Ident::new(name).into()));
            let opt_exclude = (!names.is_empty()).then_some(ExcludeSelectItem::Multiple(names));
            let table = SelectItemQualifiedWildcardKind::ObjectName(relation.full_name.clone()?);
            let options = WildcardAdditionalOptions { opt_exclude, ..Default::default() };
            Some(SelectItem::QualifiedWildcard(table, options))
        };
        self.relations.iter().map(star).collect()
    }

    /// What a `*` or a `table.*` selects, as the place of each column's table, and its name.
    pub(super) fn columns_of(
        &self,
        table: Option<&Ident>,
    ) -> impl Iterator<Item = (usize, &String)> {
        let is_meant = move |it: &Relation| table.is_none_or(|name| it.is_called(name));
        let tables = self.relations.iter().enumerate().filter(move |(_, it)| is_meant(it));
        tables.flat_map(move |(place, it)| {
            let is_shown = move |name: &&String| table.is_some() || !it.merged.has(name);
            it.columns.iter().filter(is_shown).map(move |name| (place, name))
        })
    }

    /// Likewise for `value`, if it is just a column, and is spelled rightly.
    pub(super) fn column(&self, value: &Expr) -> Option<(usize, String)> {
        let (table, name) = match value {
            Expr::Nested(inner) => return self.column(inner),
            Expr::Identifier(name) => (None, &name.value),
            Expr::CompoundIdentifier(parts) => {
                let [.., table, name] = &parts[..] else { return None };
                (Some(table), &name.value)
            }
            _ => return None,
        };
        let is_meant = |it: &Relation| table.is_none_or(|table| it.is_called(table));
        let place = self.relations.iter().position(|it| is_meant(it) && it.columns.has(name))?;
        Some((place, name.clone()))
    }

    /// Whether `name` is what DataFusion calls a column, as `a.id`, and is no column's own name.
    pub(super) fn is_full_name(&self, name: &str) -> bool {
        let has_it = |it: &Relation| {
            let column = it.name.as_deref().and_then(|table| name.strip_prefix(table));
            column.and_then(|rest| rest.strip_prefix('.')).is_some_and(|rest| it.columns.has(rest))
        };
        self.relations.iter().any(has_it) && !self.relations.iter().any(|it| it.columns.has(name))
    }

    /// The table that `name` stands for. The very same spelling comes first.
    fn relation(&self, name: &Ident) -> Option<&Relation> {
        let find = |fits: &dyn Fn(&String) -> bool| {
            self.relations.iter().find(|relation| relation.name.as_ref().is_some_and(fits))
        };
        find(&|own| *own == name.value).or_else(|| find(&|own| means(name, own)))
    }
}

pub(super) fn means(name: &Ident, known: &str) -> bool {
    name.value == known
        || name.quote_style.is_none() && name.value.to_lowercase() == known.to_lowercase()
}

struct Speller<'a> {
    tables: &'a [(&'a str, &'a SchemaRef)],
    /// The `WITH` tables that can be seen, with the innermost last.
    with_tables: Vec<(String, Names)>,
    /// With the innermost last.
    scopes: Vec<Scope>,
    /// Names that one table has in two cases, as it may have `b` and `B`. Their case matters.
    twins: Names,
}

impl Speller<'_> {
    /// Spells the names in `query`, and gives those of its columns.
    fn query(&mut self, query: &mut Query, found_by: FoundBy) -> Result<Names> {
        let with_tables_around = self.with_tables.len();
        for table in query.with.iter_mut().flat_map(|with| &mut with.cte_tables) {
            let columns = renamed(self.query(&mut table.query, FoundBy::Name)?, Some(&table.alias));
            self.with_tables.push((table.alias.name.value.clone(), columns));
        }
        let columns = self.body(&mut query.body, &mut query.order_by, found_by)?;
        self.clause(&mut query.limit_clause)?;
        self.with_tables.truncate(with_tables_around);
        Ok(columns)
    }

    fn body(
        &mut self,
        body: &mut SetExpr,
        order: &mut Option<OrderBy>,
        found_by: FoundBy,
    ) -> Result<Names> {
        let inner = if has_names(order) { FoundBy::Name } else { found_by };
        let columns = match body {
            SetExpr::Select(select) => return self.select(select, order, found_by),
            SetExpr::Query(query) => self.query(query, inner)?,
            SetExpr::SetOperation { left, right, set_quantifier, .. } => {
                use SetQuantifier::{AllByName, ByName, DistinctByName};
                let is_by_name = matches!(set_quantifier, ByName | AllByName | DistinctByName);
                let [of_left, of_right] =
                    if is_by_name { [FoundBy::Name; 2] } else { [inner, FoundBy::OthersNames] };
                let mut columns = self.body(left, &mut None, of_left)?;
                let others = self.body(right, &mut None, of_right)?;
                if is_by_name {
                    check_same_case(columns.clash(&others), "give them one name with AS")?;
                    columns.extend(others.iter());
                }
                columns
            }
            other => self.clause(other).map(|()| Names::default())?,
        };
        self.within(Scope::of(columns.clone()), |speller| speller.clause(order))?;
        Ok(columns)
    }

    fn select(
        &mut self,
        select: &mut Select,
        order: &mut Option<OrderBy>,
        found_by: FoundBy,
    ) -> Result<Names> {
        let mut from = Scope::default();
        for tables in &mut select.from {
            from.append(self.joined(tables)?);
        }
        from.relations.iter().try_for_each(|it| it.check_apart_from(from.relations.iter()))?;
        let columns = self.within(from.clone(), |speller| {
            speller.clause(&mut select.selection)?;
            speller.clause(&mut select.named_window)?;
            speller.clause(&mut select.projection)?;
            speller.selected(&mut select.projection, &from)
        })?;
        let items = take(&mut select.projection).into_iter();
        select.projection.extend(
            items.flat_map(|mut item| from.star_by_tables(&mut item).unwrap_or_else(|| vec![item])),
        );
        // In these clauses a name is that of a table's column, or else of something selected.
        let selected = columns_under_own_names(&mut select.projection, &from);
        qualify_with_first_table(select, order, &|name| from.shared_in_full(name), &|name| {
            from.selected_instead(name, &selected)
        });
        self.within(Scope::of(columns.clone()), |speller| {
            speller.within(from.clone(), |speller| {
                speller.clause(&mut select.group_by)?;
                speller.clause(&mut select.having)?;
                speller.clause(&mut select.qualify)
            })
        })?;
        // In these it is the other way round. But a column that is only selected does not hide
        // another of the tables' columns that has its name in another case.
        let aliases = Names::of(named_by_as(&select.projection));
        qualify_arguments(order, &|name| {
            from.in_full(name).filter(|_| !aliases.meant_by(name).is_empty())
        });
        for_bare_names(order, &mut |name| {
            from.shared_in_full(name).filter(|_| columns.meant_by(name).is_empty())
        });
        qualify_selected_columns(order, &mut select.projection, &from, &aliases);
        let mut hiding = columns.clone();
        for (name, spellings) in &from.columns().0 {
            if spellings.len() > 1 && columns.0.contains_key(name) && !aliases.0.contains_key(name)
            {
                hiding.extend(spellings);
            }
        }
        self.within(from.clone(), |speller| {
            speller.within(Scope::of(hiding), |speller| {
                speller.clause(&mut select.distinct)?;
                speller.clause(order)
            })
        })?;
        if found_by != FoundBy::Name {
            mark_repeats(select, order, &from, found_by == FoundBy::OthersNames);
        }
        Ok(columns)
    }

    /// The names of the selected columns, apart from those that are computed and have no `AS`.
    fn selected(&self, items: &mut [SelectItem], from: &Scope) -> Result<Names> {
        let mut columns = Names::default();
        for item in items {
            let (mut all, options) = match item {
                SelectItem::Wildcard(options) => (from.columns(), options),
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(table),
                    options,
                ) => {
                    let Some(name) = last_part(table) else { continue };
                    let Some(relation) = from.relation(name) else {
                        columns.extend(from.unnamed_columns());
                        continue;
                    };
                    name.value = relation.name.clone().unwrap_or_default();
                    if table.0.len() == 1 {
                        relation.check_short_name(self.relations())?;
                    }
                    // DataFusion does not find `TAP_UPLOAD.stars` by `stars.*`.
                    if let Some(whole) =
                        relation.full_name.as_ref().filter(|it| it.0.len() > table.0.len())
                    {
                        table.clone_from(whole);
                    }
                    (relation.columns.clone(), options)
                }
                SelectItem::ExprWithAlias { alias, .. } => {
                    columns.extend([&alias.value]);
                    continue;
                }
                SelectItem::UnnamedExpr(value) => {
                    columns.extend(column_name(value, from));
                    continue;
                }
                _ => continue,
            };
            for name in excluded(options).iter_mut().filter_map(last_part) {
                self.spell(name, &all.meant_by(name))?;
                if let Some(spellings) = all.0.get_mut(&name.value.to_lowercase()) {
                    spellings.retain(|spelling| *spelling != name.value);
                }
            }
            columns.extend(all.iter());
        }
        Ok(columns)
    }

    fn joined(&mut self, tables: &mut TableWithJoins) -> Result<Scope> {
        use JoinOperator as J;
        let mut left = self.table(&mut tables.relation)?;
        for join in &mut tables.joins {
            let mut right = self.table(&mut join.relation)?;
            let is_left_join = matches!(join.join_operator, J::Left(_) | J::LeftOuter(_));
            let (constraint, keeps_left, keeps_right) = match &mut join.join_operator {
                J::LeftSemi(it) | J::LeftAnti(it) => (it, true, false),
                J::RightSemi(it) | J::RightAnti(it) => (it, false, true),
                J::Join(it) | J::Inner(it) | J::FullOuter(it) | J::CrossJoin(it) => {
                    (it, true, true)
                }
                J::Left(it) | J::LeftOuter(it) | J::Right(it) | J::RightOuter(it) => {
                    (it, true, true)
                }
                _ => return Err(Error::internal("a join was allowed, but its names are unknown")),
            };
            if let JoinConstraint::On(condition) = constraint {
                let mut both = left.clone();
                both.append(right.clone());
                self.within(both, |speller| speller.clause(condition))?;
            } else {
                let shared = self.shared(constraint, &left, &right)?;
                // DataFusion would make a cross join of it.
                if is_left_join && shared.iter().next().is_none() {
                    return Err(invalid!(
                        "the tables of a NATURAL LEFT JOIN share no column; write 'ON a.id = b.id'"
                    ));
                }
                self.rename_to_share(&shared, &mut join.relation, &mut right)?;
                left.shared.extend(shared.iter());
                let is_alone = right.relations.len() == 1;
                for Relation { columns, merged, .. } in
                    right.relations.iter_mut().filter(|_| keeps_left)
                {
                    let has = |name: &&String| is_alone || columns.iter().any(|own| own == *name);
                    merged.extend(shared.iter().filter(has));
                }
            }
            if !keeps_left {
                left = Scope::default();
            }
            if keeps_right {
                left.append(right);
            }
        }
        Ok(left)
    }

    /// The columns that a `USING` or a `NATURAL` join compares, as its left side spells them.
    fn shared(&self, how: &mut JoinConstraint, left: &Scope, right: &Scope) -> Result<Names> {
        let mut shared = Names::default();
        match how {
            JoinConstraint::Using(names) => {
                for name in names.iter_mut().filter_map(last_part) {
                    self.spell(name, &left.meant_by(name))?;
                    shared.extend([&name.value]);
                }
            }
            JoinConstraint::Natural => {
                let (left, right) = (left.columns(), right.columns());
                shared.extend(left.iter().filter(|name| !right.in_any_case(name).is_empty()));
            }
            _ => {}
        }
        Ok(shared)
    }

    /// Gives the `shared` columns of a join's right `table` the spelling of its left side.
    fn rename_to_share(
        &self,
        shared: &Names,
        table: &mut TableFactor,
        scope: &mut Scope,
    ) -> Result<()> {
        let own = scope.columns();
        let clash = own.clash(shared);
        let has_twin = |name: &String| !self.twins.in_any_case(name).is_empty();
        if let TableFactor::Table { name, alias, .. } = table
            && let (Some(schema), [relation]) = (self.stored(name), &mut scope.relations[..])
            && alias.as_ref().is_none_or(|alias| alias.columns.is_empty())
            && clash.is_some()
            && !shared.iter().any(has_twin)
            && shared.0.values().all(|spellings| spellings.len() == 1)
        {
            let names = schema.fields().iter().map(|field| field.name());
            let names = names.map(|name| shared.in_any_case(name).first().unwrap_or(name));
            relation.own_spellings = replace(&mut relation.columns, Names::of(names.clone()));
            let columns = names.map(TableAliasColumnDef::from_name).collect();
            let name = Ident::new(relation.name.clone().unwrap_or_default());
            relation.full_name = Some(name.clone().into());
            *alias = Some(TableAlias { explicit: true, name, columns, at: None });
            return Ok(());
        }
        check_same_case(clash, "write the join's condition in ON")
    }

    fn table(&mut self, table: &mut TableFactor) -> Result<Scope> {
        let (name, columns, alias) = match table {
            TableFactor::NestedJoin { table_with_joins, .. } => {
                return self.joined(table_with_joins);
            }
            TableFactor::Derived { subquery, alias, .. } => {
                (None, self.query(subquery, FoundBy::Name)?, alias)
            }
            TableFactor::Table { name, alias, .. } => {
                let columns = self.columns_of(name)?;
                (Some(name.clone()), columns, alias)
            }
            _ => return Ok(Scope::default()),
        };
        let hidden_name = alias.as_ref().and(name.clone());
        let mut full_name = alias.as_ref().map(|alias| alias.name.clone().into()).or(name);
        let name = full_name.as_mut().and_then(last_part).map(|name| name.value.clone());
        let columns = renamed(columns, alias.as_ref());
        let relation = Relation { name, full_name, hidden_name, columns, ..Relation::default() };
        Ok(Scope { relations: vec![relation], shared: Names::default() })
    }

    fn columns_of(&mut self, table: &ObjectName) -> Result<Names> {
        if let Some((name, (known, columns))) = self.with_table(table) {
            let clash = Some((known, &name.value)).filter(|(known, name)| known != name);
            return check_same_case(clash, "spell them alike").map(|()| columns.clone());
        }
        let fields = self.stored(table).into_iter().flat_map(|schema| schema.fields());
        let columns = Names::of(fields.map(|field| field.name()));
        self.twins.extend(columns.0.values().filter(|spellings| spellings.len() > 1).flatten());
        Ok(columns)
    }

    fn with_table<'a>(&'a self, table: &'a ObjectName) -> Option<(&'a Ident, &'a (String, Names))> {
        let [ObjectNamePart::Identifier(name)] = &table.0[..] else { return None };
        let known = self.with_tables.iter().rev();
        let exact = known.clone().find(|(known, _)| *known == name.value);
        Some((name, exact.or_else(|| known.clone().find(|(known, _)| means(name, known)))?))
    }

    /// The columns of the catalog or the upload that `table` names.
    fn stored(&self, table: &ObjectName) -> Option<&SchemaRef> {
        let parts = table.0.iter().filter_map(|part| Some(&*part.as_ident()?.value));
        let name = Vec::from_iter(parts).join(".");
        let found = self.tables.iter().find(|(known, _)| *known == name);
        found.filter(|_| self.with_table(table).is_none()).map(|(_, schema)| *schema)
    }

    /// Every table that is in sight.
    fn relations(&self) -> impl Iterator<Item = &Relation> {
        self.scopes.iter().flat_map(|scope| &scope.relations)
    }

    fn within<T>(&mut self, scope: Scope, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.scopes.push(scope);
        let outcome = work(self);
        self.scopes.pop();
        outcome
    }

    fn clause(&mut self, clause: &mut impl VisitMut) -> Result<()> {
        let mut visitor = Clause { speller: self, open_queries: 0 };
        clause.visit(&mut visitor).break_value().map_or(Ok(()), Err)
    }

    /// DataFusion would take `o.fit.id`, a struct's field, for the `id` of a table that is called `fit`.
    fn check_field_is_no_column(&self, path: &[Ident]) -> Result<()> {
        let [column, field, ..] = path else { return Ok(()) };
        let mut namesakes = self.scopes.iter().filter_map(|scope| scope.relation(column));
        if namesakes.any(|table| !table.columns.meant_by(field).is_empty()) {
            return Err(invalid!(
                "'{:.80}' is both a struct and a table; give the table another name with AS",
                column.value
            ));
        }
        Ok(())
    }

    /// Spells `column`, `table.column` or `schema.table.column`. A struct's fields may follow.
    fn path(&self, parts: &mut [Ident]) -> Result<()> {
        for (depth, scope) in self.scopes.iter().enumerate().rev() {
            for place in 0..(parts.len() - 1).min(2) {
                if let Some(relation) = scope.relation(&parts[place]) {
                    relation.check_apart_from(self.relations())?;
                    let column = &mut parts[place + 1];
                    if !relation.own_spellings.meant_by(column).is_empty() {
                        column.quote_style = None;
                    }
                    let found = relation.columns.meant_by(column);
                    if !found.is_empty() {
                        relation.check_is_in(&parts[..place])?;
                        if place == 0 {
                            relation.check_short_name(self.relations())?;
                        }
                        self.check_field_is_no_column(&parts[place + 1..])?;
                        parts[place].value = relation.name.clone().unwrap_or_default();
                        return self.spell(&mut parts[place + 1], &found);
                    }
                }
            }
            let found = scope.meant_by(&parts[0]);
            if found.is_empty() {
                continue;
            }
            let is_bare = parts.len() == 1;
            let name = &mut parts[0];
            let mut around = self.scopes[..depth].iter().flat_map(|scope| &scope.relations);
            // In `t.id`, `t` is more likely a table of the query around than a struct of this one.
            if !is_bare
                && around.clone().any(|it| it.name.as_ref().is_some_and(|it| means(name, it)))
            {
                continue;
            }
            // A name in quotes would pass over a subquery's own column, which has another case.
            let mut within = self.scopes[depth + 1..].iter().flat_map(|scope| &scope.relations);
            if scope.relations.iter().any(|it| !it.is_selected)
                && within
                    .any(|it| !it.is_selected && !it.columns.in_any_case(&name.value).is_empty())
                && is_bare
            {
                return Err(in_doubt(name));
            }
            self.spell(name, &found)?;
            let is_twice = found.iter().filter(|&&known| *known == name.value).count() > 1
                && scope.shared.in_any_case(&name.value).is_empty();
            let is_around =
                around.any(|it| !it.is_selected && !it.columns.meant_by(name).is_empty());
            return if is_twice && is_around { Err(in_doubt(name)) } else { Ok(()) };
        }
        Ok(())
    }

    /// The table and the column that `name` means, if a join of a query around this one shares it.
    /// DataFusion would find it twice there, and so not at all.
    fn shared_around(&self, name: &Ident) -> Option<Vec<Ident>> {
        let depth = self.scopes.iter().rposition(|scope| !scope.meant_by(name).is_empty())?;
        let scope = &self.scopes[depth];
        // The columns of `information_schema` are not known here, and might have the name.
        let mut within = self.scopes[depth + 1..].iter().flat_map(|scope| &scope.relations);
        let is_around = depth + 1 < self.scopes.len()
            && within.all(|it| it.is_selected || it.columns.iter().next().is_some());
        scope.in_full(name).filter(|_| is_around && !scope.shared.meant_by(name).is_empty())
    }

    /// What to put before `g.ra`, if `g` is a table of a query around this one and a column nearer by.
    /// DataFusion would look for a field of that column, but lets a plain table be in any schema.
    fn schema_to_pass_columns(&self, path: &[Ident]) -> Option<Ident> {
        let [table, column, ..] = path else { return None };
        let (depth, relation) =
            self.scopes.iter().enumerate().rev().find_map(|(depth, scope)| {
                Some((depth, scope.relation(table).filter(|it| it.columns.has(&column.value))?))
            })?;
        let mut nearer = self.scopes[depth + 1..].iter().flat_map(|scope| &scope.relations);
        let own =
            relation.full_name.as_ref().and_then(|name| name.0.iter().nth_back(1)?.as_ident());
        let schema = || own.cloned().unwrap_or_else(|| Ident::new("outer query"));
        nearer.any(|it| !it.is_selected && it.columns.has(&table.value)).then(schema)
    }

    /// Gives `name` the spelling of the columns that it has `found`, unless one is spelled as it is.
    fn spell(&self, name: &mut Ident, found: &[&String]) -> Result<()> {
        let Some(&first) = found.first().filter(|_| !found.contains(&&name.value)) else {
            return Ok(());
        };
        if found.iter().any(|&other| other != first) || !self.twins.in_any_case(first).is_empty() {
            return Err(in_doubt(name));
        }
        name.value.clone_from(first);
        Ok(())
    }
}

/// Visits the names of one clause, and hands each of its subqueries back.
struct Clause<'a, 'b> {
    speller: &'a mut Speller<'b>,
    open_queries: usize,
}

impl VisitorMut for Clause<'_, '_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        self.open_queries += 1;
        if self.open_queries > 1 {
            return Continue(());
        }
        self.speller.query(query, FoundBy::Name).map(drop).map_or_else(Break, Continue)
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.open_queries -= 1;
        Continue(())
    }

    fn post_visit_expr(&mut self, value: &mut Expr) -> ControlFlow<Error> {
        if let (0, Expr::Identifier(name)) = (self.open_queries, &*value)
            && let Some(in_full) = self.speller.shared_around(name)
        {
            *value = Expr::CompoundIdentifier(in_full);
        }
        let parts = match value {
            _ if self.open_queries > 0 => return Continue(()),
            Expr::Identifier(name) => std::slice::from_mut(name),
            Expr::CompoundIdentifier(parts) => parts,
            _ => return Continue(()),
        };
        self.speller.path(parts).map_or_else(Break, Continue)?;
        if let Expr::CompoundIdentifier(parts) = value
            && let Some(schema) = self.speller.schema_to_pass_columns(parts)
        {
            parts.insert(0, schema);
        }
        Continue(())
    }
}

pub(super) fn excluded(options: &mut WildcardAdditionalOptions) -> &mut [ObjectName] {
    match &mut options.opt_exclude {
        Some(ExcludeSelectItem::Single(name)) => std::slice::from_mut(name),
        Some(ExcludeSelectItem::Multiple(names)) => names,
        None => &mut [],
    }
}

/// If several tables have an `n` and just one of those is selected, `ORDER BY n` means that one.
/// So does `ORDER BY -n`, which DataFusion would call ambiguous.
fn qualify_selected_columns(
    order: &mut Option<OrderBy>,
    items: &mut [SelectItem],
    from: &Scope,
    aliases: &Names,
) {
    let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = order else { return };
    let selected = plain_columns(items, from);
    for key in keys.iter_mut().filter(|key| !matches!(key.expr, Expr::Identifier(_))) {
        for_bare_names(&mut key.expr, &mut |name| {
            let tables = from.relations.iter().enumerate();
            let mut tables = Vec::from_iter(tables.filter(|(_, it)| it.columns.has(&name.value)));
            if tables.len() < 2 || !aliases.meant_by(name).is_empty() {
                return None;
            }
            tables.retain(|(place, _)| selected.contains(&(*place, name.value.clone())));
            let [(_, table)] = tables[..] else { return None };
            Some(vec![Ident::new(table.name.as_deref()?), name.clone()])
        });
    }
}

/// The columns of `from` that `items` select with no `AS`, or with one that changes nothing.
fn columns_under_own_names(items: &mut [SelectItem], from: &Scope) -> HashSet<(usize, String)> {
    let mut columns = plain_columns(items, from);
    columns.extend(items.iter().filter_map(|item| {
        let SelectItem::ExprWithAlias { expr, alias } = item else { return None };
        from.column(expr).filter(|(_, name)| *name == alias.value)
    }));
    columns
}

fn named_by_as(items: &[SelectItem]) -> impl Iterator<Item = &String> {
    items.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(&alias.value),
        _ => None,
    })
}

/// The name that `value` has when it is selected, if it is just a column.
fn column_name<'a>(value: &'a Expr, from: &Scope) -> Option<&'a String> {
    match value {
        Expr::Nested(inner) => column_name(inner, from),
        Expr::Identifier(name) => Some(&name.value),
        Expr::CompoundIdentifier(parts) => {
            let [.., table, name] = &parts[..] else { return None };
            let is_from_unnamed = from.meant_by(table).is_empty()
                && from.unnamed_columns().any(|own| *own == name.value);
            (from.relation(table).is_some() || is_from_unnamed).then_some(&name.value)
        }
        _ => None,
    }
}

fn renamed(columns: Names, alias: Option<&TableAlias>) -> Names {
    match alias.filter(|alias| !alias.columns.is_empty()) {
        Some(alias) => Names::of(alias.columns.iter().map(|column| &column.name.value)),
        None => columns,
    }
}

pub(super) fn last_part(name: &mut ObjectName) -> Option<&mut Ident> {
    match name.0.last_mut()? {
        ObjectNamePart::Identifier(part) => Some(part),
        ObjectNamePart::Function(_) => None,
    }
}

fn check_same_case(clash: Option<(&String, &String)>, remedy: &str) -> Result<()> {
    clash.map_or(Ok(()), |(one, other)| {
        Err(invalid!("the names '{one:.80}' and '{other:.80}' differ only in case; {remedy}"))
    })
}

fn in_doubt(name: &Ident) -> Error {
    invalid!(
        "the name '{:.80}' is ambiguous; put its table's name in front, and spell it as that table does",
        name.value
    )
}
