//! A side of a match: a catalog that is read where it lies, or rows that the gateway feeds in.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::unnormalize_cols;
use datafusion::logical_expr::{Expr, LogicalPlan, ident};
use skyweave_query::carry;

use super::Scan;
use super::feed::Feed;
use super::regions::is_position;

/// Where a side's rows come from.
#[derive(Clone, Debug)]
pub(crate) enum Origin {
    /// The rows of a catalog that pass some conditions on its own columns.
    Catalog(String, Vec<Expr>),
    /// The rows of a plan of their own.
    Fed(Arc<Feed>),
}

/// An input of a join, in terms of its origin.
pub(super) struct Operand {
    pub(super) origin: Origin,
    /// Each column of the input, as computed from those of the origin.
    pub(super) columns: Vec<Expr>,
}

impl Operand {
    /// `input`, to be matched by `position`. If it `is_kept`, rows without a position count too.
    pub(super) fn new(input: &LogicalPlan, position: &[Expr], is_kept: bool) -> Result<Self> {
        if let Some((scan, plain)) = Self::plain(input)? {
            let stored = position.iter().map(|of| substitute(of, input.schema(), &plain.columns));
            if is_position(&stored.collect::<Result<Vec<_>>>()?, &scan.layouts[0]) {
                return Ok(plain);
            }
        }
        let feed = Feed::new(input, position, is_kept).map_err(carry)?;
        Ok(Self { columns: feed.columns(input.schema())?, origin: Origin::Fed(Arc::new(feed)) })
    }

    /// `input` as a filtered catalog with its columns renamed or computed, if it is no more than that.
    fn plain(input: &LogicalPlan) -> Result<Option<(Scan, Self)>> {
        match input {
            LogicalPlan::TableScan(table) => {
                let Some(scan) = Scan::of(table).filter(|scan| scan.matching.is_none()) else {
                    return Ok(None);
                };
                let scan = scan.filtered(&unnormalize_cols(table.filters.clone()));
                let columns = table.projected_schema.fields().iter().map(|of| ident(of.name()));
                let plain = Self { origin: scan.origins[0].clone(), columns: columns.collect() };
                Ok(Some((scan, plain)))
            }
            LogicalPlan::SubqueryAlias(alias) => Self::plain(&alias.input),
            LogicalPlan::Projection(projection) => {
                let Some((scan, plain)) = Self::plain(&projection.input)? else { return Ok(None) };
                let own = |of| substitute(of, projection.input.schema(), &plain.columns);
                let columns = projection.expr.iter().map(own).collect::<Result<_>>()?;
                Ok(Some((scan, Self { columns, ..plain })))
            }
            _ => Ok(None),
        }
    }
}

/// `expression` with each column of `schema` replaced by its definition.
pub(crate) fn substitute(
    expression: &Expr,
    schema: &DFSchema,
    definitions: &[Expr],
) -> Result<Expr> {
    map_columns(expression, |column| Ok(definitions[schema.index_of_column(column)?].clone()))
}

pub(super) fn map_columns(
    expression: &Expr,
    map: impl Fn(&Column) -> Result<Expr>,
) -> Result<Expr> {
    let replace = |part| match part {
        Expr::Column(column) => map(&column).map(Transformed::yes),
        Expr::Alias(alias) => Ok(Transformed::yes(*alias.expr)),
        other => Ok(Transformed::no(other)),
    };
    expression.clone().transform_up(replace).data()
}
