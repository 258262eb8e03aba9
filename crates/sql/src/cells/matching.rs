//! Turning a join on distance into a match, with exactly the rows that SQL would give.

use std::num::NonZeroU16;
use std::sync::Arc;

use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, JoinType, NullEquality, Result};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Expr, Join, LogicalPlan, LogicalPlanBuilder, Operator, binary_expr, ident, when,
};
use skyweave_query::{Find, Keep, Side, SkyFunction, carry};
use skyweave_sky::Radius;

use super::feed::{HAS_POSITION, MOST_FED_BYTES, too_much};
use super::nearness::{Nearness, sky_call};
use super::operand::{Operand, Origin, map_columns, substitute};
use super::scan::{Matching, Scan};
use super::{radii, regions};
use crate::{Context, estimate};

/// The sides keep the order in which they were written, unless one is this many times larger.
const MUCH_LARGER: u64 = 4;

/// What became of a join.
pub(crate) enum Planning {
    /// This plan takes its place.
    OnCells(LogicalPlan),
    /// It is on a distance, but cannot be a match, for this reason.
    Hindered(&'static str),
    /// It has nothing to do with the sky.
    Ordinary,
}

/// The match that has the same rows and columns as `join`, if there is one.
///
/// Its `name` must be that of no other match. DataFusion compares tables by their names, and would
/// compute only one of two subqueries that differed in nothing but the radius.
pub(crate) fn onto_cells<'a>(
    join: &'a Join,
    name: &str,
    context: &Arc<Context>,
) -> Result<Planning> {
    let mut terms: Vec<&Expr> = join.filter.iter().flat_map(split_conjunction).collect();
    let inputs = [&*join.left, &*join.right];
    let nearest = (terms.iter().enumerate())
        .filter_map(|(place, term)| Some((place, across(Nearness::of(term)?, inputs)?)))
        .min_by(|(_, one), (_, other)| one.radius.arcsec().total_cmp(&other.radius.arcsec()));
    let by_row = |(place, term): (usize, &&'a Expr)| {
        let (nearness, radii) = radii::of(term, inputs)?;
        Some(((place, across(nearness, inputs)?), radii))
    };
    let is_bounded = nearest.as_ref().is_some_and(|(_, it)| it.radius <= Radius::WIDEST.angle());
    let own_radii = terms.iter().enumerate().filter(|_| !is_bounded).find_map(by_row);
    let found = own_radii.or(nearest.zip(Some([None, None])));
    let Some(((place, nearness), radii)) = found else {
        return Ok(if terms.iter().any(|term| measures_distance(term)) {
            Planning::Hindered(
                "no AND term bounds the distance by a constant, or by a radius of each row; add one, such as 'AND separation_arcsec(...) <= 5'",
            )
        } else {
            Planning::Ordinary
        });
    };
    let Ok(radius) = Radius::from_arcsec(nearness.radius.arcsec()) else {
        return Ok(Planning::Hindered("its radius is over one degree; use a smaller one"));
    };
    let Some((find, keep, kept)) = kind_of_match(join) else {
        return super::full::in_halves(join, name, context);
    };
    if nearness.is_exact {
        terms.remove(place);
    }

    let operand = |input: usize| {
        Operand::new(
            inputs[input],
            nearness.positions[input],
            keep != Keep::Matched && kept == Some(input),
        )
    };
    let operands = [operand(0)?, operand(1)?];
    let left = kept.map_or_else(|| better_left(&operands, context), Ok)?;
    let side_of = |input: usize| if input == left { Side::Left } else { Side::Right };
    let columns_of = |input: usize| -> Result<Vec<Expr>> {
        let prefixed =
            |of| map_columns(of, |column| Ok(ident(format!("{}_{}", side_of(input), column.name))));
        operands[input].columns.iter().map(prefixed).collect()
    };
    let mut columns = [columns_of(0)?, columns_of(1)?];

    let equals = match join.null_equality {
        NullEquality::NullEqualsNothing => Operator::Eq,
        NullEquality::NullEqualsNull => Operator::IsNotDistinctFrom,
    };
    let equalities =
        join.on.iter().map(|(one, other)| binary_expr(one.clone(), equals, other.clone()));
    let (both, definitions) = (join.left.schema().join(join.right.schema())?, columns.concat());
    let tests = terms
        .into_iter()
        .cloned()
        .chain(equalities)
        .map(|term| substitute(&term, &both, &definitions));
    let mut tests = tests.collect::<Result<Vec<_>>>()?;
    if matches!(&operands[left].origin, Origin::Fed(feed) if feed.is_kept) {
        tests.push(ident(format!("{}_{HAS_POSITION}", Side::Left)));
    }

    let origins = [left, 1 - left].map(|input| operands[input].origin.clone()).to_vec();
    let own = |(input, radius): (usize, Option<Expr>)| {
        Some(substitute(&radius?, &both, &definitions).map(|radius| (side_of(input), radius)))
    };
    let radii = radii.into_iter().enumerate().filter_map(own).collect::<Result<Vec<_>>>()?;
    let matching = Matching { radius, radii, find, keep, tests: tests.clone() };
    let scan = Scan::new(context, origins, Some(matching)).map_err(carry)?;
    if scan.test(&tests).is_err() || scan.radii().is_err() {
        return Ok(Planning::Hindered(
            "its condition has a subquery or is too deep for the nodes; simplify it",
        ));
    }
    if scan.feeds().any(|feed| estimate::bytes(&feed.plan) > MOST_FED_BYTES as f64) {
        return Err(carry(too_much()));
    }

    let has_partner = ident("sep_arcsec").is_not_null();
    if keep == Keep::Left {
        // What a subquery computes is null in a row without a partner, even if it is a constant.
        for column in columns[1 - left].iter_mut().filter(|column| column.try_as_col().is_none()) {
            *column = when(has_partner.clone(), column.clone()).end()?;
        }
    }
    let columns = match join.join_type {
        JoinType::Inner | JoinType::Left | JoinType::Right => columns.concat(),
        _ => [&columns[left][..], &[has_partner]].concat(),
    };
    let named = columns.into_iter().zip(join.schema.iter());
    let named =
        named.map(|(column, (table, field))| column.alias_qualified(table.cloned(), field.name()));
    let table = LogicalPlanBuilder::scan(name, provider_as_source(Arc::new(scan)), None)?;
    Ok(Planning::OnCells(table.project(named)?.build()?))
}

/// The same nearness with its positions in the order of `inputs`, if each has one of them.
fn across<'a>(nearness: Nearness<'a>, inputs: [&LogicalPlan; 2]) -> Option<Nearness<'a>> {
    let is_in = |position: &[Expr], schema: &DFSchema| {
        let columns: Vec<_> = position.iter().flat_map(Expr::column_refs).collect();
        !columns.is_empty() && columns.iter().all(|column| schema.has_column(column))
    };
    let fits = |[one, other]: &[&[Expr]; 2]| {
        is_in(one, inputs[0].schema()) && is_in(other, inputs[1].schema())
    };
    let [one, other] = nearness.positions;
    Some(Nearness { positions: [[one, other], [other, one]].into_iter().find(fits)?, ..nearness })
}

pub(super) fn measures_distance(term: &Expr) -> bool {
    use SkyFunction::{Distance, InCone, SeparationArcsec};
    let is_distance =
        |part: &Expr| Ok(matches!(sky_call(part), Some((SeparationArcsec | Distance | InCone, _))));
    term.exists(is_distance).unwrap_or(false)
}

/// Which pairs and rows a join wants, and which input must be on the left for that, if one must.
fn kind_of_match(join: &Join) -> Option<(Find, Keep, Option<usize>)> {
    use JoinType as J;
    let any = Find::Nearest(NonZeroU16::MIN);
    let (find, keep) = match join.join_type {
        J::Full => return None,
        J::Inner => return Some((Find::All, Keep::Matched, None)),
        J::Left | J::Right => (Find::All, Keep::Left),
        J::LeftSemi | J::RightSemi => (any, Keep::Matched),
        J::LeftAnti | J::RightAnti => (any, Keep::Unmatched),
        J::LeftMark | J::RightMark => (any, Keep::Left),
    };
    let is_right = matches!(join.join_type, J::Right | J::RightSemi | J::RightAnti | J::RightMark);
    Some((find, keep, Some(is_right.into())))
}

/// Only the cells of the left side are visited, so it should be the one that has fewer.
///
/// Every gateway chooses alike, for the cells that a partial answer lacks are those of left rows.
fn better_left(operands: &[Operand; 2], context: &Context) -> Result<usize> {
    let rank = |input: usize| match &operands[input].origin {
        Origin::Fed(_) => Ok((0, 0)),
        Origin::Catalog(name, conditions) => {
            let catalog = context.catalog(name).map_err(carry)?;
            let has_region = regions::split(conditions, &catalog.layout).0.is_some();
            let handicap = if input == 0 { 1 } else { MUCH_LARGER };
            Ok::<_, datafusion::error::DataFusionError>((
                if has_region { 1 } else { 2 },
                context.rows(catalog) * handicap,
            ))
        }
    };
    Ok((rank(1)? < rank(0)?).into())
}
