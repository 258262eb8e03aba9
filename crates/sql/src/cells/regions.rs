//! Finding a region in the conditions on a catalog's rows, so that only its cells are read.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use skyweave_ledger::Layout;
use skyweave_query::{SkyFunction, as_written};
use skyweave_sky::{Cell, Position, Region};

use super::nearness::{Nearness, number, sky_call};

/// A region that holds every row that passes `conditions`, and those of them that still need testing.
pub(super) fn split(conditions: &[Expr], layout: &Layout) -> (Option<Region>, Vec<Expr>) {
    let mut rest = conditions.to_vec();
    let exact =
        |(place, condition)| Some((place, exact_region(condition, &|of| is_position(of, layout))?));
    match conditions.iter().enumerate().find_map(exact) {
        Some((place, region)) => {
            rest.remove(place);
            (Some(region), rest)
        }
        None => (bounding_box(conditions, layout), rest),
    }
}

/// Whether `arguments` are the columns by which the catalog is cut into cells.
pub(super) fn is_position(arguments: &[Expr], layout: &Layout) -> bool {
    matches!(arguments, [ra, dec] if is_column(ra, layout.ra, layout) && is_column(dec, layout.dec, layout))
}

/// No column has a role in a saved result.
fn is_column(expression: &Expr, role: usize, layout: &Layout) -> bool {
    let column =
        expression.try_as_col().and_then(|column| layout.schema.index_of(&column.name).ok());
    column == Some(role)
}

/// The region whose rows are exactly those that pass `condition`. `is_position` tells the
/// arguments that are a row's own position.
pub(crate) fn exact_region(
    condition: &Expr,
    is_position: &dyn Fn(&[Expr]) -> bool,
) -> Option<Region> {
    if let Some(Nearness { positions: [one, other], radius, is_exact: true }) =
        Nearness::of(condition)
    {
        let (_, centre) =
            [(one, other), (other, one)].into_iter().find(|(own, _)| is_position(own))?;
        return Region::cone(Position::new(number(&centre[0])?, number(&centre[1])?).ok()?, radius)
            .ok();
    }
    if let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition {
        let Some((SkyFunction::Healpix, [order, position @ ..])) = sky_call(left) else {
            return None;
        };
        let whole = |constant: &Expr| match constant.as_literal()? {
            ScalarValue::Int64(whole) => u64::try_from((*whole)?).ok(),
            _ => None,
        };
        let cell = Cell::new(whole(order)?.try_into().ok()?, whole(right)?).ok()?;
        return Region::moc([cell.keys()]).ok().filter(|_| is_position(position));
    }
    let (function, arguments) = sky_call(condition)?;
    let shape: Option<Vec<_>> = arguments[2..].iter().map(|of| of.as_literal().cloned()).collect();
    function.region(&shape?).ok()?.filter(|_| is_position(&arguments[..2]))
}

/// A box around plain comparisons of RA and declination. A stored RA is from 0 up to 360.
fn bounding_box(conditions: &[Expr], layout: &Layout) -> Option<Region> {
    let whole_sky = [[0.0, 360.0], [-90.0, 90.0_f64]];
    let mut ranges = whole_sky;
    for condition in conditions {
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { continue };
        let (column, op, limit) = match (number(left), number(right)) {
            (_, Some(limit)) => (left, Some(*op), limit),
            (Some(limit), _) => (right, op.swap(), limit),
            _ => continue,
        };
        let Some(axis) = [layout.ra, layout.dec]
            .iter()
            .position(|&role| is_column(as_written(column), role, layout))
        else {
            continue;
        };
        let [least, most] = &mut ranges[axis];
        if matches!(op, Some(Operator::Gt | Operator::GtEq | Operator::Eq)) {
            *least = limit.clamp(*least, *most);
        }
        if matches!(op, Some(Operator::Lt | Operator::LtEq | Operator::Eq)) {
            *most = limit.clamp(*least, *most);
        }
    }
    Region::rectangle(ranges[0], ranges[1]).ok().filter(|_| ranges != whole_sky)
}
