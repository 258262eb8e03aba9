//! What each name in a term of a condition means, and so what the term is tested on.
//!
//! Names are bound before anything is compiled, and a name with two meanings is refused. There is one
//! exception: a term that has only the columns' own names, as `mag < 20` has, is for each side that
//! has them all.

use std::ops::ControlFlow::Continue;

use arrow::datatypes::Field;
use datafusion::sql::sqlparser::ast::{Expr as Sql, Ident};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::Layout;

use crate::task::{SCORES, separation_field};
use crate::walk::{visit_expressions, visit_expressions_mut};
use crate::{Output, Side, Units};

/// It stands before a pair's own numbers, as a side does before its columns.
const PAIR: &str = "pair";

/// All that the names in a condition may mean.
#[derive(Clone)]
pub(crate) struct Scope<'a> {
    pub(crate) sides: Vec<(Side, &'a Layout)>,
    /// How many of the [`SCORES`] each pair has.
    pub(crate) scores: usize,
    pub(crate) is_match: bool,
}

/// What a term is tested on.
pub(crate) enum Place {
    /// The rows of each of these sides.
    Sides(Vec<Side>),
    Pairs,
}

/// One thing that a name may mean.
#[derive(Clone, Copy)]
struct Meaning {
    input: Output,
    /// How many parts of the name say so. Any others are fields of a struct.
    parts: usize,
    /// Whether it is a column's own name, with no side before it.
    is_bare: bool,
}

impl Meaning {
    fn side(&self) -> Option<Side> {
        if let Output::Column(side, _) = self.input { Some(side) } else { None }
    }
}

impl Scope<'_> {
    /// The scope of a condition that is for only one `side`.
    pub(crate) fn only(&self, side: Side) -> Self {
        Self { sides: self.sides.iter().copied().filter(|(it, _)| *it == side).collect(), ..*self }
    }

    /// What `term` is tested on, unless one of its names has no meaning or two.
    pub(crate) fn place(&self, term: &Sql) -> Result<Place> {
        let mut names = Vec::new();
        let _ = visit_expressions(term, |part| {
            names.extend(path_of(part).map(|path| (written(path), self.meanings(path))));
            Continue::<()>(())
        });
        if let Some((name, _)) = names.iter().find(|(_, meanings)| meanings.is_empty()) {
            return Err(self.unknown(term, name));
        }
        let has_all = |side: &Side| {
            names.iter().all(|(_, meanings)| meanings.iter().any(|it| it.side() == Some(*side)))
        };
        let sides = Vec::from_iter(self.sides.iter().map(|(side, _)| *side).filter(has_all));
        let is_bare = names.iter().flat_map(|(_, meanings)| meanings).all(|it| it.is_bare);
        if is_bare && !sides.is_empty() {
            return Ok(Place::Sides(sides));
        }
        for (name, meanings) in &names {
            match meanings[..] {
                [one, other, ..] => {
                    let is_repeated = names.iter().any(|(_, it)| {
                        matches!(it[..], [only] if [one.input, other.input].contains(&only.input))
                    });
                    let doubt = match (one.is_bare, is_repeated) {
                        (false, _) => "could mean two columns",
                        (true, false) => "needs its side, for it is a name that both have",
                        (true, true) => "needs its side, or there may be two names for one column",
                    };
                    let [one, other] = [one, other].map(|it| self.full_name(it.input));
                    return Err(invalid!(
                        "in a condition, '{name:.80}' {doubt}; write '{one:.90}' or '{other:.90}'"
                    ));
                }
                [Meaning { input: Output::Score(_), .. }] => {
                    return Err(invalid!(
                        "a condition cannot use '{name:.80}', which is worked out after it; filter the answer instead"
                    ));
                }
                _ => {}
            }
        }
        Ok(if sides.is_empty() { Place::Pairs } else { Place::Sides(sides) })
    }

    /// What `term` reads, and the term with the names of those fields. None unless each of its names
    /// has one meaning.
    pub(crate) fn bind(&self, term: &Sql) -> Option<(Vec<(Output, Field)>, Sql)> {
        let (mut inputs, mut term, mut is_bound) =
            (Vec::<(Output, Field)>::new(), term.clone(), true);
        let mut bound = |path: &[Ident]| {
            let [Meaning { input, parts, .. }] = self.meanings(path)[..] else { return None };
            if inputs.iter().all(|(known, _)| *known != input) {
                let mut field = self.field(input)?;
                while inputs.iter().any(|(_, other)| other.name() == field.name()) {
                    field.set_name(format!("{}.{}", owner_of(input), field.name()));
                }
                inputs.push((input, field));
            }
            let (_, field) = inputs.iter().find(|(known, _)| *known == input)?;
            let name = Ident::with_quote('"', field.name());
            Some(match &path[parts..] {
                [] => Sql::Identifier(name),
                members => Sql::CompoundIdentifier([&[name], members].concat()),
            })
        };
        let _ = visit_expressions_mut(&mut term, |part| {
            match path_of(part).map(&mut bound) {
                Some(Some(name)) => *part = name,
                Some(None) => is_bound = false,
                None => {}
            }
            Continue::<()>(())
        });
        is_bound.then_some((inputs, term))
    }

    /// In a match's answer, `right_mag` is the right side's `mag`, `right_id` is its id by any name, and
    /// `sep_arcsec` is the pair's. But a table may have columns of its own that are called so, as an
    /// earlier match's answer has. If there is only one side, those come first.
    fn meanings(&self, path: &[Ident]) -> Vec<Meaning> {
        let column = |layout: &Layout, name: &str| Some(layout.schema.fields().find(name)?.0);
        let (first, second) = (path[0].value.as_str(), path.get(1).map(|it| it.value.as_str()));
        let (mut prefixed, mut bare) = (Vec::new(), Vec::new());
        for &(side, layout) in &self.sides {
            let meaning = |parts, is_bare| {
                move |column| Meaning { input: Output::Column(side, column), parts, is_bare }
            };
            let rest = first.strip_prefix(&side.to_string());
            // `right.mag` is the right side's, even if the left has a struct called `right`.
            if let Some(found) =
                second.filter(|_| rest == Some("")).and_then(|it| column(layout, it))
            {
                return vec![meaning(2, false)(found)];
            }
            if let Some(name) = rest.and_then(|rest| rest.strip_prefix('_')) {
                let id = (name == "id" && self.is_match).then_some(layout.id);
                let named = column(layout, name).filter(|&named| Some(named) != id);
                prefixed.extend(id.into_iter().chain(named).map(meaning(1, false)));
            }
            bare.extend(column(layout, first).map(meaning(1, true)));
        }
        if self.sides.len() < 2 {
            return if bare.is_empty() { prefixed } else { bare };
        }
        let of_pair = |name: &str, parts| {
            let score = SCORES[..self.scores].iter().position(|(score, _)| *score == name);
            let separation = (name == separation_field().name()).then_some(Output::Separation);
            Some(Meaning { input: separation.or(score.map(Output::Score))?, parts, is_bare: false })
        };
        if let Some(found) = second.filter(|_| first == PAIR).and_then(|name| of_pair(name, 2)) {
            return vec![found];
        }
        let mut all = Vec::<Meaning>::new();
        for meaning in of_pair(first, 1).into_iter().chain(prefixed).chain(bare) {
            if all.iter().all(|other| other.input != meaning.input) {
                all.push(meaning);
            }
        }
        all
    }

    fn field(&self, input: Output) -> Option<Field> {
        match input {
            Output::Column(side, column) => {
                let (_, layout) = self.sides.iter().find(|(it, _)| *it == side)?;
                Some(layout.schema.field(column).clone())
            }
            Output::Separation => Some(separation_field()),
            Output::Score(number) => Some(separation_field().with_name(SCORES[number].0)),
        }
    }

    /// What is known of the unit of `input`, which has this `field`.
    pub(crate) fn units(&self, input: Output, field: &Field) -> Units {
        let is_position = |&(side, layout): &(Side, &Layout)| {
            [layout.ra, layout.dec].map(|column| Output::Column(side, column)).contains(&input)
        };
        match input {
            Output::Separation => Units::of_separation(),
            _ if self.sides.iter().any(is_position) => Units::of_position(),
            _ => Units::declared_by(field),
        }
    }

    /// The name that can mean only `input`.
    fn full_name(&self, input: Output) -> String {
        format!("{}.{}", owner_of(input), self.field(input).as_ref().map_or("", |it| it.name()))
    }

    fn unknown(&self, term: &Sql, name: &str) -> Error {
        let columns = self.sides.iter().map(|(side, it)| format!("{side}: {}", it.column_names()));
        let columns = Vec::from_iter(columns).join("; ");
        if self.sides.len() > 1 {
            return invalid!(
                "the condition '{term}' names a column '{name:.80}' that neither side has; use theirs, as in 'left.mag' ({columns})"
            );
        }
        invalid!(
            "the condition '{term}' needs columns that its side does not have, such as '{name:.80}'; use those of a single side ({columns})"
        )
    }
}

fn owner_of(input: Output) -> String {
    if let Output::Column(side, _) = input { side.to_string() } else { PAIR.into() }
}

/// The parts of a name, if `part` is one.
fn path_of(part: &Sql) -> Option<&[Ident]> {
    match part {
        Sql::Identifier(name) => Some(std::slice::from_ref(name)),
        Sql::CompoundIdentifier(path) => Some(path),
        _ => None,
    }
}

fn written(path: &[Ident]) -> String {
    Vec::from_iter(path.iter().map(|part| part.value.as_str())).join(".")
}
