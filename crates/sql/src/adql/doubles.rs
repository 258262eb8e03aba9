//! In ADQL every mathematical function gives a double, so `ABS(7) / 2` is 3.5. DataFusion's keep the
//! type of an integer or a 32-bit float, so their arguments are cast. Those that give a whole number
//! for a whole number are left to [`whole`](super::whole).

use std::convert::Infallible;
use std::mem::replace;
use std::ops::ControlFlow::Continue;

use datafusion::sql::sqlparser::ast::{
    CastKind, DataType, ExactNumberInfo, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArguments, Statement, Value,
};
use skyweave_query::walk::visit_expressions_mut;

use crate::tables::find_function;

const OF_NUMBERS: &str = "acos acosh asin asinh atan atan2 atanh cbrt cos cosh cot \
    degrees exp ln log10 log2 power radians signum sin sinh sqrt tan tanh";

/// This must follow [`name_apart`](crate::exact::name_apart), or the casts would show in the
/// columns' names.
pub(crate) fn compute_in_doubles(statement: &mut Statement) {
    let Continue(()) = visit_expressions_mut(statement, |value| {
        if let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = value
            && let Ok((name, _)) = find_function(&name.to_string(), false)
            && OF_NUMBERS.split(' ').any(|listed| listed == name)
        {
            for argument in &mut list.args {
                if let FunctionArg::Unnamed(FunctionArgExpr::Expr(number)) = argument {
                    *number = as_double(replace(number, Expr::value(Value::Null)));
                }
            }
        }
        Continue::<Infallible>(())
    });
}

pub(super) fn as_double(number: Expr) -> Expr {
    Expr::Cast {
        kind: CastKind::Cast,
        expr: Box::new(number),
        data_type: DataType::Double(ExactNumberInfo::None),
        array: false,
        format: None,
    }
}
