//! Following declared units through an expression, and refusing one that would mix them.
//!
//! Every operation gives its result a unit, and values that are compared, added or chosen among must
//! be [able to meet](term). Statements and conditions both use this.
//! journal/0712-a-unit-survives-a-product.md and 0900-marks-and-units-pass-by-default.md have the reasons.

mod doubt;
mod term;

use std::f64::consts::{E, PI};

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion::Continue};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator};
use skyweave_batch::Topic;
use skyweave_error::Result;

use self::doubt::Doubt;
use self::term::{ARCSECOND, Term};
use crate::coercion::is_comparison;
use crate::{SkyFunction, carry, explain};

/// The functions whose results are in the unit of their arguments. `named` only gives one a name.
const KEEPING: &str = "abs array_agg avg ceil coalesce first_value floor greatest ifnull lag last_value lead \
    least max median min named nanvl nth_value nullif nvl percentile_cont round round_whole sum trunc \
    stddev stddev_pop truncate_whole exact_double double_below double_above among_integers \
    canonical ordinal from_ordinal widen narrow nearest";

/// The functions whose results are the same in any unit.
const UNITLESS: &str = "corr count cume_dist dense_rank isnan iszero ntile percent_rank rank regr_r2 \
    row_number signum";

/// This bounds the work for a long expression.
const MOST_TERMS: usize = 32;

/// The operator that `operation` is, even if a function has been put in its place.
pub fn operator_of(operation: &Expr) -> Option<Operator> {
    let call = match operation {
        Expr::BinaryExpr(BinaryExpr { op, .. }) => return Some(*op),
        Expr::ScalarFunction(call) => call,
        _ => return None,
    };
    match call.name() {
        "add" => Some(Operator::Plus),
        "subtract" => Some(Operator::Minus),
        "multiply" => Some(Operator::Multiply),
        "mod" => Some(Operator::Modulo),
        _ => None,
    }
}

/// Whether the result of `function` is the same whatever unit or frame its arguments are in.
pub fn is_unitless(function: &str) -> bool {
    UNITLESS.split(' ').any(|listed| listed == function)
}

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
    doubt: Doubt,
}

impl Units {
    /// Those of a catalog's own RA or declination, whatever its label says.
    pub fn of_position() -> Self {
        Self::of(Term::angle(1.0))
    }

    /// Those of a separation in arcseconds.
    pub(crate) fn of_separation() -> Self {
        Self { doubt: Doubt::of_separation(false), ..Self::of(Term::angle(ARCSECOND)) }
    }

    /// Those of any other column.
    pub fn declared_by(field: &Field) -> Self {
        let declared = Term::declared_by(field).map(Self::of).unwrap_or_default();
        Self { doubt: Doubt::about(field), ..declared }
    }

    /// The kinds of unit that it is in, if it would not be right as an error, a radius or a motion with no unit.
    pub fn other_units(&self) -> impl Iterator<Item = Topic> {
        let of_distance = self.doubt.has_distance().then_some(Topic::ErrorsInDegrees);
        let is_angle = self.terms.iter().any(Term::is_angle);
        self.terms.iter().filter_map(Term::other_unit).chain(of_distance.filter(|_| is_angle))
    }

    /// Its value, if it is a constant.
    pub fn value(&self) -> Option<f64> {
        self.constant
    }

    fn of(term: Term) -> Self {
        Self { terms: vec![term], ..Self::default() }
    }

    /// Whether there is anything to remember of the value.
    pub fn are_known(&self) -> bool {
        !self.terms.is_empty() || self.constant.is_some() || self.doubt.is_any()
    }

    /// Those of a value that is any one of these.
    pub fn any_of<'a>(choices: impl IntoIterator<Item = &'a Self>) -> Self {
        let choices = Vec::from_iter(choices);
        let terms = choices.iter().flat_map(|choice| &choice.terms).cloned();
        let constant = if let [only] = choices[..] { only.constant } else { None };
        let doubt = Doubt::of_all(choices.iter().map(|choice| &choice.doubt));
        Self { doubt, ..Self::from_terms(terms, constant) }
    }

    fn from_terms(terms: impl Iterator<Item = Term>, constant: Option<f64>) -> Self {
        let mut units = Self { constant, ..Self::default() };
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
        let units = Self::declared_after(operation, operands, field_of)?;
        if matches!(operation, Expr::ScalarFunction(call) if call.name() == "get_field") {
            return Ok(units);
        }
        let doubts = Vec::from_iter(operands.iter().map(|it| (&it.doubt, it.constant)));
        Ok(Self { doubt: Doubt::after(operation, &doubts)?, ..units })
    }

    fn declared_after(
        operation: &Expr,
        operands: &[&Self],
        field_of: &dyn Fn(&Expr) -> Option<FieldRef>,
    ) -> Result<Self> {
        use {Expr as X, Operator as O};
        let all = || Self::any_of(operands.iter().copied());
        let tested = |operands: &[&Self]| Self::met(operands)?.check_compared();
        Ok(match (operation, operands) {
            (X::Literal(value, _), _) => Self { constant: number(value), ..Self::default() },
            (_, [left, right]) if let Some(op) = operator_of(operation) => match op {
                O::Multiply => left.times(right),
                // The 1 of a reciprocal vouches for nothing.
                O::Divide if left.constant == Some(1.0) => right.power(-1.0),
                O::Divide => left.times(&right.power(-1.0)),
                O::Plus => left.plus(right)?,
                O::Minus => left.plus(&right.negated())?,
                O::Modulo => Self::met(operands)?,
                _ if is_comparison(op) => tested(operands)?,
                _ => Self::default(),
            },
            (X::Between(_) | X::InList(_) | X::InSubquery(_) | X::SetComparison(_), _) => {
                tested(operands)?
            }
            (X::Case(case), _) => {
                let (value, rest) = operands.split_at(usize::from(case.expr.is_some()));
                let (choices, otherwise) = rest.as_chunks();
                let whens = choices.iter().map(|[when, _]| when);
                tested(&Vec::from_iter(value.iter().chain(whens).copied()))?;
                let thens = choices.iter().map(|[_, then]| then);
                Self::any_of(thens.chain(otherwise).copied()).check_alike()?
            }
            (X::ScalarFunction(call), _) if let Some(function) = SkyFunction::of(&call.func) => {
                let given = operands.iter().flat_map(|operand| &operand.terms);
                given.into_iter().try_for_each(Term::check_is_in_degrees)?;
                match function {
                    SkyFunction::Distance => Self::of_position(),
                    SkyFunction::SeparationArcsec => Self::of_separation(),
                    _ => Self::default(),
                }
            }
            (X::ScalarFunction(call), _) if call.name() == "get_field" => {
                field_of(operation).map(|it| Self::declared_by(&it)).unwrap_or_default()
            }
            (X::ScalarFunction(call), _) => Self::of_function(call.name(), operands)?,
            (X::AggregateFunction(call), _) => {
                Self::of_many(call.func.name(), &operands[..call.params.args.len()])?
            }
            (X::WindowFunction(call), _) => {
                Self::of_many(call.fun.name(), &operands[..call.params.args.len()])?
            }
            (X::Negative(_), [value]) => value.negated(),
            (X::Alias(_) | X::Cast(_) | X::TryCast(_) | X::ScalarSubquery(_) | X::Unnest(_), _) => {
                all()
            }
            _ => Self::default(),
        })
    }

    fn of_function(name: &str, operands: &[&Self]) -> Result<Self> {
        let logarithm = |value: &Self, base: f64| value.each(|term| term.logarithm(base));
        Ok(match (name, operands) {
            ("pi", _) => Self::constant(PI),
            ("radians", [angle]) => angle.times(&Self::constant(1_f64.to_radians())),
            ("degrees", [angle]) => angle.times(&Self::constant(1_f64.to_degrees())),
            ("sqrt", [square]) => square.power(0.5),
            ("cbrt", [cube]) => cube.power(1.0 / 3.0),
            ("power", [base, Self { constant: Some(power), .. }]) => base.power(*power),
            ("power", [Self { constant: Some(base), .. }, power]) => power.raising(*base),
            ("exp", [power]) => power.raising(E),
            ("log" | "log10", [value]) => logarithm(value, 10.0),
            ("log", [Self { constant: Some(base), .. }, value]) => logarithm(value, *base),
            ("log2", [value]) => logarithm(value, 2.0),
            ("ln", [value]) => logarithm(value, E),
            ("atan2", _) => Self::met(operands).map(|_| Self::default())?,
            _ if keeps_unit(name) => Self::met(operands)?,
            (_, [value, ..]) if !is_unitless(name) => value.each(|term| term.inside(name)),
            _ => Self::default(),
        })
    }

    /// Those of an aggregate or a window.
    fn of_many(name: &str, arguments: &[&Self]) -> Result<Self> {
        let many = match (name, arguments) {
            ("var" | "var_pop", [value]) => value.power(2.0),
            ("covar_pop" | "covar_samp", [one, other]) => one.times(other),
            ("regr_slope", [rise, run]) => rise.times(&run.power(-1.0)),
            (_, [value, ..]) if !is_unitless(name) => Self::clone(value),
            _ => Self::default(),
        };
        many.check_alike()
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
        Self { constant: Some(value), ..Self::default() }
    }

    /// What `change` makes of its terms.
    fn each(&self, change: impl Fn(&Term) -> Option<Term>) -> Self {
        Self::from_terms(self.terms.iter().filter_map(change), None)
    }

    fn times(&self, other: &Self) -> Self {
        let [ours, theirs] = [self, other].map(|it| it.each(Term::if_plain));
        match (self.constant, other.constant) {
            (Some(one), Some(other)) => Self::constant(one * other),
            (Some(_), None) => other.times(self),
            (None, Some(factor)) => self.each(|term| term.scaled(factor)),
            _ if theirs.terms.is_empty() => ours.each(|term| Some(term.freed())),
            _ if ours.terms.is_empty() => other.times(self),
            _ => {
                let each = ours.terms.iter();
                Self::from_terms(
                    each.flat_map(|one| theirs.terms.iter().map(|it| one.times(it))),
                    None,
                )
            }
        }
    }

    fn negated(&self) -> Self {
        Self { constant: self.constant.map(|value| -value), ..self.each(|it| Some(it.negated())) }
    }

    fn plus(&self, other: &Self) -> Result<Self> {
        match (self.constant, other.constant) {
            (Some(one), Some(other)) => Ok(Self::constant(one + other)),
            (Some(_), None) => other.plus(self),
            (None, Some(offset)) => self.each(|term| Some(term.shifted(offset))).check_alike(),
            (None, None) => Self::met(&[self, other]),
        }
    }

    fn power(&self, power: f64) -> Self {
        let raised =
            self.each(|term| Some(term.if_plain().filter(|_| power.is_normal())?.power(power)));
        Self { constant: self.constant.map(|constant| constant.powf(power)), ..raised }
    }

    /// Those of `base` to the power of this value.
    fn raising(&self, base: f64) -> Self {
        match &self.terms[..] {
            [only] if let Some(undone) = only.without_logarithm(base) => Self::of(undone),
            _ => self.each(|term| term.inside("power")),
        }
    }

    /// Those of any one of these `operands`, unless two of them cannot meet.
    pub fn met(operands: &[&Self]) -> Result<Self> {
        let all = Self::any_of(operands.iter().copied()).check_alike()?;
        let mut earlier = Self::default();
        for operand in operands.iter().filter(|operand| !operand.terms.is_empty()) {
            for term in &operand.terms {
                earlier.terms.iter().try_for_each(|other| term.check_is_of_a_kind_with(other))?;
            }
            earlier = Self::any_of([&earlier, operand]);
        }
        Ok(all)
    }

    /// Refuses terms that measure the same thing in different units.
    fn check_alike(mut self) -> Result<Self> {
        if self.terms.iter().any(Term::is_angle) {
            self.terms = Vec::from_iter(self.terms.iter().map(Term::among_angles));
        }
        for term in &self.terms {
            let alike = self.terms.iter().filter(|other| term.beside(other).is_some());
            let wanted = alike.min_by_key(|other| other.is_declared());
            wanted.map_or(Ok(()), |wanted| term.check_meets(wanted))?;
        }
        Ok(self)
    }

    /// Those of a comparison of these terms.
    fn check_compared(self) -> Result<Self> {
        self.terms.iter().try_for_each(Term::check_ratio).map(|()| Self::default())
    }
}

fn number(constant: &ScalarValue) -> Option<f64> {
    match *constant {
        ScalarValue::Float64(number) => number,
        ScalarValue::Int64(whole) => whole.map(|whole| whole as f64),
        _ => number(&constant.cast_to(&DataType::Float64).ok()?),
    }
}
