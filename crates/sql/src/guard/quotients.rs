//! Refusing a quotient of integers where its author must have meant a fraction.
//!
//! Whoever writes a radius of `1/3600` means an arcsecond, and would get an empty table. The
//! same walk through a statement has its [`Units`] checked, and follows its columns' [`Marks`].

use std::cell::LazyCell;
use std::collections::HashMap;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion::Continue};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    BinaryExpr, Distinct, DistinctOn, Expr, ExprSchemable, LogicalPlan, Operator, cast,
};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use skyweave_batch::{Marks, Topic, with_doubt_of_survey};
use skyweave_error::{Error, invalid};
use skyweave_query::{Language, SkyFunction, Units, carry};

use super::frames::marks_after;
use crate::exact::NAMED;
use crate::lineage::{columns_of, stored_motions, stored_position};

/// Gives the marks of the columns of `plan`, whose types must have been settled.
pub(crate) fn check_quotients(plan: &LogicalPlan, language: Language) -> Result<Vec<Marks>> {
    let known = by_place(plan, check(plan, &[], language)?);
    Ok(Vec::from_iter(
        known.into_iter().map(|origin| origin.marks.with(origin.units.other_units())),
    ))
}

/// The origin of each of the columns of `plan`, of which so much is `known`.
fn by_place(plan: &LogicalPlan, known: Known) -> Vec<Origin> {
    let mut known = HashMap::<_, _>::from_iter(known);
    let columns = plan.schema().columns().into_iter();
    Vec::from_iter(columns.map(|column| known.remove(&column).unwrap_or_default()))
}

/// What is known of how a value was computed. It stays with the value when that is given a name.
#[derive(Clone, Default)]
struct Origin {
    /// It is a distance on the sky, perhaps with some arithmetic done to it.
    is_distance: bool,
    /// Why it cannot be an angle.
    objection: Option<Error>,
    units: Units,
    marks: Marks,
}

/// The columns of which anything is known.
type Known = Vec<(Column, Origin)>;

/// Checks `plan`, which is a subquery if columns are known `around` it.
fn check(plan: &LogicalPlan, around: &[(Column, Origin)], language: Language) -> Result<Known> {
    let inputs = plan.inputs();
    let each = inputs.iter().map(|input| check(input, around, language));
    let each = each.collect::<Result<Vec<_>>>()?;
    let mut known = each.concat();
    let schema = LazyCell::new(|| merge_schema(&inputs));
    let field_of = |value: &Expr| Some(value.to_field(&*schema).ok()?.1);
    let scope = Scope { known: &known, around, field_of: &field_of, language };
    let mut origins = Vec::new();
    plan.apply_expressions(|whole| {
        origins.push(scope.trace(whole)?);
        Ok(Continue)
    })?;

    // The keys of USING, INTERSECT and EXCEPT are compared without a word.
    if let LogicalPlan::Join(join) = plan {
        for (left, right) in &join.on {
            scope.trace(&left.clone().eq(right.clone()))?;
        }
    }

    let (made, width) = (plan.schema(), plan.schema().fields().len());
    let column = |place: usize| Column::from(made.qualified_field(place));
    let computed = match plan {
        LogicalPlan::Aggregate(groups) => {
            known.clear();
            (0..width)
                .map(column)
                .zip(columns_of(groups).map(|(at, _)| origins[at].clone()))
                .collect()
        }
        LogicalPlan::Projection(_) | LogicalPlan::Values(_) => {
            known.clear();
            origins.into_iter().enumerate().map(|(place, it)| (column(place % width), it)).collect()
        }
        LogicalPlan::Window(_) => (width - origins.len()..).map(column).zip(origins).collect(),
        LogicalPlan::Distinct(Distinct::On(DistinctOn { on_expr, .. })) => {
            known.clear();
            (0..width).map(column).zip(origins.into_iter().skip(on_expr.len())).collect()
        }
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            known.clear();
            let each = inputs.iter().zip(each).map(|(input, known)| by_place(input, known));
            let each = Vec::from_iter(each);
            let at = |place| each.iter().filter_map(move |origins| origins.get(place));
            for place in (0..width).filter(|_| each.len() > 1) {
                Units::met(&Vec::from_iter(at(place).map(|it| &it.units))).map_err(carry)?;
            }
            (0..width).map(|place| (column(place), merge(at(place)))).collect()
        }
        LogicalPlan::Unnest(lists) => {
            let given = by_place(&lists.input, std::mem::take(&mut known));
            let from = lists.dependency_indices.iter().map(|&place| given[place].clone());
            (0..width).map(column).zip(from).collect()
        }
        LogicalPlan::TableScan(table) => {
            let (position, motions) = (stored_position(table), stored_motions(table));
            let origins = made.fields().iter().map(|field| {
                let field = &with_doubt_of_survey(field, made.as_arrow());
                let (units, marks) = match position.contains(field.name()) {
                    true => (Units::of_position(), Marks::of_position(field)),
                    false => (Units::declared_by(field), Marks::of(field)),
                };
                let marks = marks.with(motions.contains(field.name()).then_some(Topic::Motions));
                Origin { units, marks, ..Origin::default() }
            });
            (0..width).map(column).zip(origins).collect()
        }
        _ => Known::new(),
    };
    let is_known = |it: &Origin| {
        it.is_distance || it.objection.is_some() || it.units.are_known() || it.marks.are_any()
    };
    known.extend(computed.into_iter().filter(|(_, origin)| is_known(origin)));
    Ok(known)
}

/// What the expressions of one operator can see.
struct Scope<'a> {
    known: &'a [(Column, Origin)],
    around: &'a [(Column, Origin)],
    field_of: &'a dyn Fn(&Expr) -> Option<FieldRef>,
    language: Language,
}

impl Scope<'_> {
    /// The origin of `value`, unless it has a quotient where there must be none.
    fn trace(&self, value: &Expr) -> Result<Origin> {
        let mut operands = Vec::new();
        value.apply_children(|operand| {
            operands.push(self.trace(operand)?);
            Ok(Continue)
        })?;
        match value {
            Expr::Column(column) => return Ok(look_up(column, self.known)),
            Expr::OuterReferenceColumn(_, column) => return Ok(look_up(column, self.around)),
            Expr::ScalarSubquery(subquery)
            | Expr::Exists(Exists { subquery, .. })
            | Expr::InSubquery(InSubquery { subquery, .. })
            | Expr::SetComparison(SetComparison { subquery, .. }) => {
                let known = check(&subquery.subquery, self.known, self.language)?;
                operands.push(merge(&by_place(&subquery.subquery, known)));
            }
            _ => {}
        }
        let has_distance = operands.iter().any(|operand| operand.is_distance);
        let angles = merge(angles(value, &operands, has_distance));
        angles.objection.map_or(Ok(()), Err).map_err(carry)?;
        let units = Vec::from_iter(operands.iter().map(|operand| &operand.units));
        let units = Units::after(value, &units, self.field_of).map_err(carry)?;
        let marks = Vec::from_iter(operands.iter().map(|operand| &operand.marks));
        let constants = Vec::from_iter(operands.iter().map(|operand| operand.units.value()));
        let marks = match value {
            Expr::ScalarFunction(call) if call.name() == "get_field" => {
                let own = (self.field_of)(value).map(|it| Marks::of(&it)).unwrap_or_default();
                own.within(marks[0])
            }
            _ => marks_after(value, &marks, &constants).map_err(carry)?,
        };
        let Origin { is_distance, mut objection, .. } = match value {
            // What follows the CASE itself or a WHEN only chooses one of the results.
            Expr::Case(case) => {
                let (choices, otherwise) = operands[usize::from(case.expr.is_some())..].as_chunks();
                merge(choices.iter().map(|[_, then]| then).chain(otherwise))
            }
            _ => merge(ingredients(value, &operands)),
        };
        if let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right }) = value {
            let divisor =
                (self.field_of)(right).map_or(DataType::Null, |it| it.data_type().clone());
            if divisor.is_integer() {
                problem(left, right, false, self.language).map_or(Ok(()), |it| Err(carry(it)))?;
                objection = objection.or_else(|| problem(left, right, true, self.language));
            } else if divisor.is_decimal() {
                objection = objection.or_else(|| Some(cuts_its_fraction()));
            }
        }
        Ok(Origin { is_distance: gives_distance(value, is_distance), objection, units, marks })
    }
}

fn look_up(column: &Column, known: &[(Column, Origin)]) -> Origin {
    let is_it = |other: &Column| {
        other.name == column.name
            && (column.relation.is_none() || other.relation == column.relation)
    };
    merge(known.iter().filter(|(other, _)| is_it(other)).map(|(_, origin)| origin))
}

fn merge<'a>(origins: impl IntoIterator<Item = &'a Origin>) -> Origin {
    let origins = Vec::from_iter(origins);
    if let [only] = origins[..] {
        return only.clone();
    }
    Origin {
        is_distance: origins.iter().any(|origin| origin.is_distance),
        objection: origins.iter().find_map(|origin| origin.objection.clone()),
        units: Units::any_of(origins.iter().map(|origin| &origin.units)),
        marks: Marks::any_of(origins.iter().map(|origin| &origin.marks)),
    }
}

fn problem(left: &Expr, right: &Expr, is_in_angle: bool, language: Language) -> Option<Error> {
    let Some((dividend, divisor)) = constant(right).and_then(|by| Some((constant(left)?, by)))
    else {
        return is_in_angle.then(cuts_its_fraction);
    };
    let (quotient, rest) = (dividend.checked_div(divisor)?, dividend.checked_rem(divisor)?);
    // Minutes and seconds are turned into degrees elsewhere too, as in a WITH table of settings.
    let is_mistake = quotient == 0 && (divisor % 60 == 0 || language == Language::Adql);
    (rest != 0 && (is_in_angle || is_mistake)).then(|| {
        invalid!(
            "{dividend} / {divisor} is {quotient}, because both are integers; write {dividend}.0 / {divisor}"
        )
    })
}

fn cuts_its_fraction() -> Error {
    invalid!(
        "an angle is computed by dividing two integers, which drops the fraction or cuts it short; write one of them with a point, as in 'radius / 3600.0', or CAST it to DOUBLE"
    )
}

/// The value of an integer that is computed from constants alone.
fn constant(value: &Expr) -> Option<i64> {
    if value.any_column_refs() {
        return None;
    }
    let simplifier = ExprSimplifier::new(SimplifyContext::builder().build());
    match simplifier.simplify(cast(value.clone(), DataType::Int64)).ok()? {
        Expr::Literal(ScalarValue::Int64(number), _) => number,
        _ => None,
    }
}

/// The `operands` of `operation`, if it is one of the sky's functions or compares a distance.
fn angles<'a>(operation: &Expr, operands: &'a [Origin], has_distance: bool) -> &'a [Origin] {
    match operation {
        Expr::ScalarFunction(call) => match SkyFunction::of(&call.func) {
            // Its first argument is an order.
            Some(SkyFunction::Healpix) => &operands[1..],
            Some(_) => operands,
            None => &[],
        },
        Expr::BinaryExpr(BinaryExpr { op, .. }) if op.negate().is_some() && has_distance => {
            operands
        }
        Expr::Between(_) | Expr::SetComparison(_) if has_distance => operands,
        _ => &[],
    }
}

/// The `operands` that `operation` computes a number from, and does not just test, count or sort by.
fn ingredients<'a>(operation: &Expr, operands: &'a [Origin]) -> &'a [Origin] {
    use Expr as E;
    match operation {
        E::AggregateFunction(call) if call.func.name() != "count" => {
            &operands[..call.params.args.len()]
        }
        E::WindowFunction(call) if call.fun.name() != "count" => {
            &operands[..call.params.args.len()]
        }
        E::BinaryExpr(BinaryExpr { op, .. }) if op.is_numerical_operators() => operands,
        E::Alias(_) | E::Cast(_) | E::TryCast(_) | E::Negative(_) => operands,
        E::ScalarFunction(_) | E::ScalarSubquery(_) => operands,
        _ => &[],
    }
}

/// Whether `operation` gives a distance, knowing whether any of its operands is one.
fn gives_distance(operation: &Expr, has_distance: bool) -> bool {
    use SkyFunction::{Distance, SeparationArcsec};
    const KEEPING: [&str; 10] =
        [NAMED, "abs", "round", "coalesce", "greatest", "least", "min", "max", "avg", "median"];
    let keeps_it = match operation {
        Expr::ScalarFunction(call) => match SkyFunction::of(&call.func) {
            Some(Distance | SeparationArcsec) => return true,
            _ => KEEPING.contains(&call.name()),
        },
        Expr::AggregateFunction(call) => KEEPING.contains(&call.func.name()),
        Expr::WindowFunction(call) => KEEPING.contains(&call.fun.name()),
        Expr::BinaryExpr(BinaryExpr { op, .. }) => op.is_numerical_operators(),
        Expr::Cast(cast) => cast.field.data_type().is_floating(),
        Expr::Alias(_) | Expr::Case(_) | Expr::ScalarSubquery(_) => true,
        _ => false,
    };
    keeps_it && has_distance
}
