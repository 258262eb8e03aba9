//! ADQL's shapes are not values here. Each is taken apart by the function that it is given to,
//! which becomes one of the sky's functions of plain numbers.

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CastKind, DataType, Expr, UnaryOperator, Value,
};
use skyweave_error::{Result, invalid};

use super::{as_double, called, number, take_arguments};
use crate::exact::call;

const SHAPES: [&str; 5] = ["point", "circle", "box", "polygon", "moc"];

/// No position is converted, and these frames are within 0.1" of each other.
const FRAMES: [&str; 5] = ["ICRS", "FK5", "J2000", "UNKNOWN", "UNKNOWNFRAME"];

/// What may follow a frame and moves no star. An equinox, such as B1950, would.
const ASIDES: [&str; 7] = [
    "BARYCENTER",
    "GEOCENTER",
    "HELIOCENTER",
    "TOPOCENTER",
    "RELOCATABLE",
    "UNKNOWNREFPOS",
    "SPHERICAL2",
];

/// Rewrites `value` if it is geometry. What is inside its arguments is left for later.
pub(super) fn rewrite(value: &mut Expr) -> Result<()> {
    if let Some((relation, holds)) = compared_relation(value) {
        let test = containment(relation)?;
        let op = UnaryOperator::Not;
        *value = if holds { test } else { Expr::UnaryOp { op, expr: Box::new(test) } };
        return Ok(());
    }
    let Some(name) = called(value) else { return Ok(()) };
    *value = match &*name {
        "contains" | "intersects" => Expr::Cast {
            kind: CastKind::Cast,
            expr: Box::new(containment(value)?),
            data_type: DataType::Integer(None),
            array: false,
            format: None,
        },
        "distance" => call("distance", numbers(take_arguments(value)?)?),
        "coord1" | "coord2" => match <[Expr; 2]>::try_from(numbers(take_arguments(value)?)?) {
            Ok([ra, dec]) => as_double(if name == "coord1" { ra } else { dec }),
            Err(_) => return Err(invalid!("write COORD1(POINT(ra, dec)), or COORD2")),
        },
        name if SHAPES.contains(&name) => {
            return Err(invalid!(
                "a {} is not a value by itself; write it inside CONTAINS, INTERSECTS or DISTANCE",
                name.to_uppercase()
            ));
        }
        _ => return Ok(()),
    };
    Ok(())
}

/// The `CONTAINS` in `1 = CONTAINS(...)` and its like, and whether the comparison says that it holds.
fn compared_relation(value: &mut Expr) -> Option<(&mut Expr, bool)> {
    use BinaryOperator::{Eq, NotEq};
    let Expr::BinaryOp { left, op: op @ (Eq | NotEq), right } = value else { return None };
    let (relation, truth) = match constant(left) {
        Some(truth) => (unbracketed(right), truth),
        None => (unbracketed(left), constant(right)?),
    };
    let is_relation = matches!(&*called(relation)?, "contains" | "intersects");
    (is_relation && [0.0, 1.0].contains(&truth)).then(|| (relation, (truth == 1.0) == (*op == Eq)))
}

/// `CONTAINS` or `INTERSECTS`, as a condition.
fn containment(relation: &mut Expr) -> Result<Expr> {
    let usage = || {
        invalid!(
            "CONTAINS and INTERSECTS take a POINT and a CIRCLE, POLYGON, BOX or MOC; write CONTAINS(POINT(ra, dec), CIRCLE(10, 20, 0.1))"
        )
    };
    let is_symmetric = called(relation).is_some_and(|name| name == "intersects");
    let [mut point, mut region] = take_arguments(relation)?.try_into().map_err(|_| usage())?;
    if is_symmetric && is_point(&mut region) {
        std::mem::swap(&mut point, &mut region);
    }
    if !is_point(&mut point) {
        return Err(usage());
    }
    let region = unbracketed(&mut region);
    let (test, shape) = match &*called(region).unwrap_or_default() {
        "circle" => ("in_cone", numbers(coordinates(region)?)?),
        "polygon" => ("in_polygon", numbers(coordinates(region)?)?),
        "box" => ("in_polygon", corners(&numbers(coordinates(region)?)?)?),
        "moc" => ("in_moc", take_arguments(region)?),
        _ => return Err(usage()),
    };
    Ok(call(test, numbers(vec![point])?.into_iter().chain(shape)))
}

/// The same arguments, with each point as its two numbers.
fn numbers(arguments: Vec<Expr>) -> Result<Vec<Expr>> {
    let mut numbers = Vec::new();
    for mut argument in arguments {
        if is_point(&mut argument) {
            let pair = <[Expr; 2]>::try_from(coordinates(unbracketed(&mut argument))?);
            numbers.extend(pair.map_err(|_| invalid!("write POINT(ra, dec)"))?);
        } else {
            numbers.push(argument);
        }
    }
    Ok(numbers)
}

/// A shape's arguments, without the frame that ADQL 2.0 puts first.
fn coordinates(shape: &mut Expr) -> Result<Vec<Expr>> {
    let mut arguments = take_arguments(shape)?;
    let Some(Expr::Value(first)) = arguments.first() else { return Ok(arguments) };
    let frame = match &first.value {
        Value::SingleQuotedString(system) => Some(system),
        Value::Null => None,
        _ => return Ok(arguments),
    };
    let is_harmless =
        |word: &str| FRAMES.iter().chain(&ASIDES).any(|of| of.eq_ignore_ascii_case(word));
    if let Some(frame) = frame.filter(|frame| !frame.split_whitespace().all(is_harmless)) {
        return Err(invalid!(
            "positions are never converted from the frame '{frame:.40}'; give them in ICRS, or leave the frame out"
        ));
    }
    arguments.remove(0);
    Ok(arguments)
}

/// A box's sides are great circles, at right angles to a cross on its centre. So it is a rectangle
/// on the plane that touches the sky there.
fn corners(arguments: &[Expr]) -> Result<Vec<Expr>> {
    let radians = arguments.iter().map(|argument| constant(argument).map(f64::to_radians));
    let is_side = |side: f64| side > 0.0 && side < std::f64::consts::PI;
    let (ra, dec, width, height) = match radians.collect::<Option<Vec<_>>>().as_deref() {
        Some(&[ra, dec, width, height])
            if is_side(width) && is_side(height) && dec.abs() <= 90_f64.to_radians() =>
        {
            (ra, dec, width, height)
        }
        _ => {
            return Err(invalid!(
                "write BOX(ra, dec, width, height) with plain numbers, and sides under 180 degrees"
            ));
        }
    };
    let corner = |(east, north): (f64, f64)| {
        let (east, north) = (east * (width / 2.0).tan(), north * (height / 2.0).tan());
        let (outward, upward) = (dec.cos() - north * dec.sin(), dec.sin() + north * dec.cos());
        [ra + east.atan2(outward), upward.atan2(east.hypot(outward))]
    };
    let corners = [(-1.0, -1.0), (1.0, -1.0), (1.0, 1.0), (-1.0, 1.0)].map(corner);
    Ok(corners.as_flattened().iter().map(|radians| number(radians.to_degrees())).collect())
}

fn is_point(value: &mut Expr) -> bool {
    called(unbracketed(value)).is_some_and(|name| name == "point")
}

fn unbracketed(value: &mut Expr) -> &mut Expr {
    match value {
        Expr::Nested(inner) => unbracketed(inner),
        _ => value,
    }
}

fn constant(value: &Expr) -> Option<f64> {
    match value {
        Expr::Value(value) => match &value.value {
            Value::Number(digits, _) => digits.parse().ok().filter(|of: &f64| of.is_finite()),
            _ => None,
        },
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => constant(expr).map(|of| -of),
        Expr::UnaryOp { op: UnaryOperator::Plus, expr } | Expr::Nested(expr) => constant(expr),
        _ => None,
    }
}
