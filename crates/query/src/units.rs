//! Following declared units through an expression, and refusing one that would mix them.
//!
//! A constant factor may be a conversion, as in `error / 1000`, or a multiple, as in `3 * error`. So
//! two values may meet if some choice among their factors converts the one unit into the other.
//! Statements and conditions both use this. journal/0712-a-unit-survives-a-product.md has the reasons.

use std::collections::BTreeMap;

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion::Continue};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator};
use skyweave_batch::{DEGREE, HOUR_SECONDS, METRE, SECOND, dimension_of, unit_of};
use skyweave_error::{Error, Result, invalid};

use crate::coercion::is_comparison;
use crate::{SkyFunction, carry, explain};

/// The functions whose results are in the unit of their arguments. `named` only gives one a name.
const KEEPING: &str = "abs avg ceil coalesce first_value floor greatest ifnull lag last_value lead \
    least max median min named nanvl nth_value nullif nvl percentile_cont round round_whole sum trunc \
    stddev stddev_pop truncate_whole exact_double double_below double_above among_integers";

const ARCSECOND: f64 = 1.0 / 3600.0;

/// The units in which a distance or a position may be wanted, in degrees.
const ANGLES: [(f64, &str); 5] = [
    (1.0, "degrees"),
    (1.0 / 60.0, "arcminutes"),
    (ARCSECOND, "arcseconds"),
    (ARCSECOND / 1000.0, "milliarcseconds"),
    (180.0 / std::f64::consts::PI, "radians"),
];

/// People write 365 days for a year, and 0.00028 degrees for an arcsecond.
const TOLERANCE: f64 = 1e-2;

/// Nobody means so many sigma. A factor beyond this is a conversion, perhaps times a small whole number.
const LARGEST_MULTIPLE: f64 = 100.0;

/// These bound the work for a long expression.
const MOST_TERMS: usize = 32;
const MOST_FACTORS: usize = 64;

/// Whether the result of `function` is in the unit of its arguments.
pub fn keeps_unit(function: &str) -> bool {
    KEEPING.split(' ').any(|listed| listed == function)
}

/// What is known of a value's unit.
#[derive(Clone, Default)]
pub struct Units {
    /// The different terms that it is a sum of, or a choice among.
    terms: Vec<Term>,
    /// Its value, if it is a constant.
    constant: Option<f64>,
}

/// A product of columns, distances and constants.
#[derive(Clone, PartialEq)]
struct Term {
    /// Its unit is this size times these powers of bases, if none of its constants is a conversion.
    size: f64,
    powers: BTreeMap<String, f64>,
    /// The product of each choice among its constants.
    factors: Vec<f64>,
    /// A column in it that declares a unit. A distance or a position needs no declaration.
    column: Option<Declared>,
}

#[derive(Clone, PartialEq)]
struct Declared {
    name: String,
    unit: String,
    power: f64,
}

impl Units {
    /// Those of a catalog's own RA or declination, whatever its label says.
    pub fn of_position() -> Self {
        Self::of(Term::angle(1.0))
    }

    /// Those of a separation in arcseconds.
    pub(crate) fn of_separation() -> Self {
        Self::of(Term::angle(ARCSECOND))
    }

    /// Those of any other column.
    pub fn declared_by(field: &Field) -> Self {
        let term = || {
            let (size, powers) =
                dimension_of(field).filter(|_| !field.data_type().is_temporal())?;
            let powers = powers.into_iter().map(|(base, power)| (base, power.into())).collect();
            let (name, unit) = (field.name().clone(), unit_of(field)?.to_owned());
            let column = Some(Declared { name, unit, power: 1.0 });
            Some(Term { size, powers, factors: vec![1.0], column })
        };
        term().map(Self::of).unwrap_or_default()
    }

    fn of(term: Term) -> Self {
        Self { terms: vec![term], constant: None }
    }

    /// Whether there is anything to remember of the value.
    pub fn are_known(&self) -> bool {
        !self.terms.is_empty() || self.constant.is_some()
    }

    /// Those of a value that is any one of these.
    pub fn any_of<'a>(choices: impl IntoIterator<Item = &'a Self>) -> Self {
        let choices = Vec::from_iter(choices);
        let terms = choices.iter().flat_map(|choice| &choice.terms).cloned();
        Self::from_terms(terms, if let [only] = choices[..] { only.constant } else { None })
    }

    fn from_terms(terms: impl Iterator<Item = Term>, constant: Option<f64>) -> Self {
        let mut units = Self { terms: Vec::new(), constant };
        for term in terms {
            if units.terms.len() < MOST_TERMS && !units.terms.iter().any(|it| it.is_like(&term)) {
                units.terms.push(term);
            }
        }
        units
    }

    /// Those of what `operation` gives, unless it mixes the units of its `operands`. The rows of a
    /// subquery are its last operand.
    pub fn after(
        operation: &Expr,
        operands: &[&Self],
        field_of: &dyn Fn(&Expr) -> Option<FieldRef>,
    ) -> Result<Self> {
        use {Expr as E, Operator as O};
        let first = |count: usize| Self::any_of(operands.iter().copied().take(count));
        let all = || first(operands.len());
        let tested = || all().check_compared().map(|()| Self::default());
        Ok(match (operation, operands) {
            (E::Literal(value, _), _) => Self { terms: Vec::new(), constant: number(value) },
            (E::BinaryExpr(BinaryExpr { op, .. }), [left, right]) => match op {
                O::Multiply => left.times(right),
                O::Divide => left.times(&right.power(-1.0)),
                O::Plus | O::Minus => all().check_alike()?,
                _ if is_comparison(*op) => tested()?,
                _ => Self::default(),
            },
            (E::Between(_) | E::InList(_) | E::InSubquery(_) | E::SetComparison(_), _) => tested()?,
            (E::Case(case), _) => {
                let (value, rest) = operands.split_at(usize::from(case.expr.is_some()));
                let (choices, otherwise) = rest.as_chunks();
                let whens = choices.iter().map(|[when, _]| when);
                Self::any_of(value.iter().chain(whens).copied()).check_compared()?;
                Self::any_of(choices.iter().map(|[_, then]| then).chain(otherwise).copied())
            }
            (E::ScalarFunction(call), _) if let Some(function) = SkyFunction::of(&call.func) => {
                let degrees = Term::angle(1.0);
                let given = operands.iter().flat_map(|operand| &operand.terms);
                given.into_iter().try_for_each(|term| term.among_angles().check_meets(&degrees))?;
                match function {
                    SkyFunction::Distance => Self::of(degrees),
                    SkyFunction::SeparationArcsec => Self::of_separation(),
                    _ => Self::default(),
                }
            }
            (E::ScalarFunction(call), _) => match (call.name(), operands) {
                ("pi", _) => Self::constant(std::f64::consts::PI),
                ("radians", [angle]) => angle.times(&Self::constant(1_f64.to_radians())),
                ("degrees", [angle]) => angle.times(&Self::constant(1_f64.to_degrees())),
                ("sqrt", [square]) => square.power(0.5),
                ("power", [base, Self { constant: Some(power), .. }]) => base.power(*power),
                ("get_field", _) => {
                    field_of(operation).map(|it| Self::declared_by(&it)).unwrap_or_default()
                }
                ("greatest" | "least" | "nullif", _) => all().check_alike()?,
                (name, _) if keeps_unit(name) => all(),
                _ => Self::default(),
            },
            (E::AggregateFunction(call), _) if keeps_unit(call.func.name()) => first(1),
            (E::WindowFunction(call), _) if keeps_unit(call.fun.name()) => first(1),
            (
                E::Alias(_) | E::Cast(_) | E::TryCast(_) | E::Negative(_) | E::ScalarSubquery(_),
                _,
            ) => all(),
            _ => Self::default(),
        })
    }

    /// Those of a `value` that has no subquery, and whose `columns` are those of `schema`.
    pub(crate) fn trace(value: &Expr, schema: &DFSchema, columns: &[Self]) -> Result<Self> {
        if let Expr::Column(column) = value {
            return Ok(columns[schema.index_of_column(column).map_err(explain)?].clone());
        }
        let mut operands = Vec::new();
        let trace = |operand: &Expr| {
            operands.push(Self::trace(operand, schema, columns).map_err(carry)?);
            Ok(Continue)
        };
        value.apply_children(trace).map_err(explain)?;
        let field_of = |part: &Expr| Some(part.to_field(schema).ok()?.1);
        Self::after(value, &Vec::from_iter(&operands), &field_of)
    }

    fn constant(value: f64) -> Self {
        Self { terms: Vec::new(), constant: Some(value) }
    }

    fn times(&self, other: &Self) -> Self {
        let constant = self.constant.zip(other.constant).map(|(one, other)| one * other);
        match (&self.terms[..], &other.terms[..]) {
            ([], [_, ..]) => other.times(self),
            (terms, []) => {
                let factor = other.constant.map_or(1.0, f64::abs);
                let terms = terms.iter().filter(|_| factor.is_normal());
                Self::from_terms(terms.map(|term| term.scaled(factor)), constant)
            }
            (ours, theirs) => Self::from_terms(
                ours.iter().flat_map(|one| theirs.iter().map(|other| one.times(other))),
                constant,
            ),
        }
    }

    fn power(&self, power: f64) -> Self {
        let terms = self.terms.iter().filter(|_| power.is_normal()).map(|term| term.power(power));
        Self::from_terms(terms, self.constant.map(|constant| constant.powf(power)))
    }

    /// Refuses terms that measure the same thing in different units.
    fn check_alike(mut self) -> Result<Self> {
        if self.terms.iter().any(|term| term.measures(DEGREE)) {
            self.terms = Vec::from_iter(self.terms.iter().map(Term::among_angles));
        }
        let terms = Vec::from_iter(self.terms.iter().map(Term::among_lengths));
        for term in &terms {
            let alike = terms.iter().filter(|other| other.powers == term.powers);
            let wanted = alike.min_by_key(|other| other.column.is_some());
            wanted.map_or(Ok(()), |wanted| term.check_meets(wanted))?;
        }
        Ok(self)
    }

    /// A ratio that is compared, as in `flux / error > 5`, must also be a pure number.
    fn check_compared(self) -> Result<()> {
        let pure = Term { powers: BTreeMap::new(), ..Term::angle(1.0) };
        self.check_alike()?.terms.iter().try_for_each(|term| term.check_meets(&pure))
    }
}

impl Term {
    fn angle(degrees: f64) -> Self {
        let powers = [(DEGREE.to_owned(), 1.0)].into();
        Self { size: degrees, powers, factors: vec![1.0], column: None }
    }

    fn measures(&self, base: &str) -> bool {
        self.powers.len() == 1 && self.powers.get(base) == Some(&1.0)
    }

    /// Hours that stand for an angle are those of an RA. With a factor, they may be a time at some rate.
    fn among_angles(&self) -> Self {
        match self.measures(SECOND) && self.size == HOUR_SECONDS && self.factors == [1.0] {
            true => Self { column: self.column.clone(), ..Self::angle(15.0) },
            false => self.clone(),
        }
    }

    /// A parsec is counted as a length for each angle, and beside any other length that angle is a radian.
    fn among_lengths(&self) -> Self {
        let in_metres = self.times(&Self::angle(1_f64.to_degrees()));
        if in_metres.measures(METRE) { in_metres } else { self.clone() }
    }

    /// Whether it may meet just the terms that `other` may.
    fn is_like(&self, other: &Self) -> bool {
        let [ours, theirs] =
            [self, other].map(|it| (it.size, &it.powers, &it.factors, it.column.is_some()));
        ours == theirs
    }

    /// The usual unit of angle that it would be in after a conversion by `factor`.
    fn angle_after(&self, factor: f64) -> Option<(f64, &'static str)> {
        let is_angle = self.measures(DEGREE);
        ANGLES.into_iter().find(|(size, _)| is_angle && are_close(self.size / factor, *size))
    }

    fn scaled(&self, factor: f64) -> Self {
        match self.angle_after(factor) {
            // `distance(...) * 3600` is in arcseconds, and nothing else.
            Some((size, _)) if self.column.is_none() => Self { size, ..self.clone() },
            _ => Self { factors: products(&self.factors, &[1.0, factor]), ..self.clone() },
        }
    }

    fn times(&self, other: &Self) -> Self {
        let mut powers = self.powers.clone();
        for (base, power) in &other.powers {
            *powers.entry(base.clone()).or_default() += power;
        }
        powers.retain(|_, power| *power != 0.0);
        let column = match (&self.column, &other.column) {
            (Some(one), Some(other)) if one.unit == other.unit => {
                Some(Declared { power: one.power + other.power, ..one.clone() })
                    .filter(|both| both.power != 0.0)
            }
            (one, other) => one.as_ref().or(other.as_ref()).cloned(),
        };
        let factors = products(&self.factors, &other.factors);
        Self { size: self.size * other.size, powers, factors, column }
    }

    fn power(&self, power: f64) -> Self {
        Self {
            size: self.size.powf(power),
            powers: self.powers.iter().map(|(base, own)| (base.clone(), own * power)).collect(),
            factors: self.factors.iter().map(|factor| factor.powf(power)).collect(),
            column: self.column.clone().map(|it| Declared { power: it.power * power, ..it }),
        }
    }

    /// Refuses a column that measures what is `wanted` in another unit, and has not been converted.
    fn check_meets(&self, wanted: &Self) -> Result<()> {
        let Some(column) = self.column.as_ref().filter(|_| self.powers == wanted.powers) else {
            return Ok(());
        };
        let needed = self.size / wanted.size;
        let converts = |factor: f64| {
            let multiple = away_from_one(factor / needed);
            let is_small = multiple.round() <= 10.0 && are_close(multiple, multiple.round());
            are_close(multiple, 1.0) || is_small && away_from_one(factor) > LARGEST_MULTIPLE
        };
        let has_conversion =
            |ours: &f64| wanted.factors.iter().any(|theirs| converts(ours / theirs));
        match self.factors.iter().any(has_conversion) || !needed.is_normal() {
            true => Ok(()),
            false => Err(refusal(column, needed.powf(1.0 / column.power), wanted)),
        }
    }
}

fn refusal(Declared { name, unit, .. }: &Declared, conversion: f64, wanted: &Term) -> Error {
    let place = match (&wanted.column, wanted.angle_after(1.0)) {
        (Some(other), _) => format!("meets '{:.80}', which is in '{:.40}'", other.name, other.unit),
        (None, Some((_, angles))) => format!("stands where {angles} are wanted"),
        (None, None) => "meets a value in another unit".into(),
    };
    let sign = if conversion > 1.0 { '*' } else { '/' };
    let factor: f64 = format!("{:.9e}", away_from_one(conversion)).parse().unwrap_or(conversion);
    invalid!(
        "column '{name:.80}' is in '{unit:.40}', but {place}; convert it, as in '{name:.80} {sign} {factor:?}'"
    )
}

fn products(ours: &[f64], theirs: &[f64]) -> Vec<f64> {
    let mut all = Vec::new();
    for product in theirs.iter().flat_map(|one| ours.iter().map(move |other| one * other)) {
        if all.len() == MOST_FACTORS {
            break;
        } else if !all.contains(&product) {
            all.push(product);
        }
    }
    all
}

fn away_from_one(ratio: f64) -> f64 {
    ratio.max(1.0 / ratio)
}

fn are_close(one: f64, other: f64) -> bool {
    (one / other - 1.0).abs() < TOLERANCE
}

fn number(constant: &ScalarValue) -> Option<f64> {
    match *constant {
        ScalarValue::Float64(number) => number,
        ScalarValue::Int64(whole) => whole.map(|whole| whole as f64),
        _ => number(&constant.cast_to(&DataType::Float64).ok()?),
    }
}
