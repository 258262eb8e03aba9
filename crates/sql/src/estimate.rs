//! Guessing how many rows a plan has. The ledger knows how many each cell has, and nothing of values.

use std::collections::BTreeSet;
use std::f64::consts::PI;

use datafusion::common::JoinType;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, FetchType, LogicalPlan, Operator};
use skyweave_ledger::Catalog;
use skyweave_query::{Find, Keep, Side};
use skyweave_sky::{Cell, Overlap, Region};

use crate::cells::{Origin, Scan};
use crate::kept::KeptTable;
use crate::upload::UploadTable;

/// Guesses lean low. One too low costs a refusal at run time; one too high refuses what would work.
const SHARE_THAT_PASSES: f64 = 0.1;
const SHARE_THAT_IS_EQUAL: f64 = 0.001;

const BYTES_OF_TEXT: usize = 24;

/// About how many rows `plan` has.
pub(crate) fn rows(plan: &LogicalPlan) -> f64 {
    // A product of guesses below one would make a cross join look smaller than either side.
    let inputs: Vec<_> = plan.inputs().into_iter().map(|input| rows(input).max(1.0)).collect();
    let all: f64 = inputs.iter().sum();
    match plan {
        LogicalPlan::TableScan(table) => match Scan::of(table) {
            Some(scan) => Survey::of(&scan.filtered(&table.filters)).rows,
            None => {
                let Ok(table) = source_as_provider(&table.source) else { return 1.0 };
                let uploaded = table.downcast_ref::<UploadTable>().map(|of| of.0.rows() as f64);
                let kept = table.downcast_ref::<KeptTable>().map(|kept| rows(&kept.plan));
                uploaded.or(kept).unwrap_or(1.0)
            }
        },
        LogicalPlan::Values(values) => values.values.len() as f64,
        LogicalPlan::EmptyRelation(_) => 1.0,
        LogicalPlan::Filter(filter) => all * share(split_conjunction(&filter.predicate)),
        LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty() => 1.0,
        LogicalPlan::Aggregate(_) => all.sqrt(),
        LogicalPlan::Sort(sort) => sort.fetch.map_or(all, |most| all.min(most as f64)),
        LogicalPlan::Limit(limit) => match limit.get_fetch_type() {
            Ok(FetchType::Literal(Some(most))) => all.min(most as f64),
            _ => all,
        },
        LogicalPlan::Join(join) => match (join.join_type, inputs[0], inputs[1]) {
            (JoinType::Inner, left, right) if join.on.is_empty() => {
                left * right * share(join.filter.iter().flat_map(split_conjunction))
            }
            (JoinType::Inner | JoinType::LeftSemi | JoinType::RightSemi, left, right) => {
                left.min(right)
            }
            (JoinType::Left | JoinType::LeftAnti | JoinType::LeftMark, left, _) => left,
            (JoinType::Right | JoinType::RightAnti | JoinType::RightMark, _, right) => right,
            (JoinType::Full, ..) => all,
        },
        _ => all,
    }
}

/// About how large all the rows of `plan` are.
pub(crate) fn bytes(plan: &LogicalPlan) -> f64 {
    let widths = plan.schema().fields().iter().map(|of| of.data_type().primitive_width());
    rows(plan) * widths.map(|bytes| bytes.unwrap_or(BYTES_OF_TEXT)).sum::<usize>() as f64
}

/// The share of rows that pass all of `conditions`.
fn share<'a>(conditions: impl IntoIterator<Item = &'a Expr>) -> f64 {
    let of_one = |condition: &Expr| match condition {
        Expr::BinaryExpr(BinaryExpr { op: Operator::Eq, .. }) => SHARE_THAT_IS_EQUAL,
        Expr::InList(list) if !list.negated => SHARE_THAT_IS_EQUAL,
        Expr::BinaryExpr(BinaryExpr { op: Operator::NotEq, .. }) | Expr::IsNotNull(_) => 1.0,
        _ => SHARE_THAT_PASSES,
    };
    conditions.into_iter().map(of_one).product()
}

/// What a scan will touch and give.
pub(crate) struct Survey {
    pub(crate) cells: usize,
    pub(crate) nodes: usize,
    pub(crate) rows: f64,
}

impl Survey {
    pub(crate) fn of(scan: &Scan) -> Self {
        let (left, right) = (catalog(scan, Side::Left), catalog(scan, Side::Right));
        let (region, conditions) = scan.conditions(Side::Left);
        let cells: Vec<_> = cells(scan).collect();
        let segments = cells.iter().flat_map(|&cell| {
            left.or(right).into_iter().flat_map(move |of| of.segments.overlapping(cell))
        });
        let nodes: BTreeSet<_> =
            segments.flat_map(|of| &of.holders).map(|holder| holder.node).collect();

        // The fewer the cells, the more their edges matter.
        let closer_orders = if cells.len() <= 16 { 8 } else { 1 };
        let of_cell = |left: &Catalog, cell: Cell| {
            let inside =
                region.as_ref().map_or(1.0, |region| share_inside(region, cell, closer_orders));
            let rows = left.segments.estimate_rows(cell) as f64;
            rows * inside * partners(scan, cell, rows, right)
        };
        let rows = match (left, &scan.origins[0]) {
            (_, Origin::Fed(feed)) => rows(&feed.plan),
            (Some(left), _) if region.is_none() && scan.matching.is_none() => {
                share(&conditions) * scan.context.rows(left) as f64
            }
            (Some(left), _) => {
                // Ranges of RA and declination made the region, and are not counted twice.
                let is_position = |name: &str| {
                    [left.layout.ra, left.layout.dec]
                        .map(Some)
                        .contains(&left.layout.schema.index_of(name).ok())
                };
                let others = conditions.iter().filter(|of| {
                    region.is_none()
                        || !of.column_refs().iter().all(|column| is_position(&column.name))
                });
                share(others) * cells.iter().map(|&cell| of_cell(left, cell)).sum::<f64>()
            }
            (None, _) => 0.0,
        };
        Self { cells: cells.len(), nodes: nodes.len(), rows }
    }
}

fn catalog(scan: &Scan, side: Side) -> Option<&Catalog> {
    match scan.origins.get(side as usize)? {
        Origin::Catalog(name, _) => scan.context.catalog(name).ok(),
        Origin::Fed(_) => None,
    }
}

/// The cells that a scan reads or, if its left rows are fed, that they could reach.
fn cells(scan: &Scan) -> impl Iterator<Item = Cell> {
    let catalog = catalog(scan, Side::Left).or(catalog(scan, Side::Right));
    let (region, _) = scan.conditions(Side::Left);
    let roughly = region.clone();
    let is_wanted = move |cell| {
        roughly.as_ref().is_none_or(|region| region.overlap(cell) != Overlap::None)
            && catalog.is_some_and(|catalog| catalog.segments.overlaps(cell))
    };
    let cells = scan.context.state.tiling.cells(is_wanted);
    cells.filter(move |&cell| region.as_ref().is_none_or(|region| region.may_touch(cell)))
}

fn share_inside(region: &Region, cell: Cell, closer_orders: u8) -> f64 {
    match region.overlap(cell) {
        Overlap::None => 0.0,
        Overlap::Whole => 1.0,
        Overlap::Unsure if closer_orders == 0 || cell.order() == Cell::DEEPEST_ORDER => 0.5,
        Overlap::Unsure => {
            cell.children().map(|child| share_inside(region, child, closer_orders - 1) / 4.0).sum()
        }
    }
}

/// How many rows each left row in `cell` gives, if the smaller side has counterparts and the rest is chance.
fn partners(scan: &Scan, cell: Cell, left_rows: f64, right: Option<&Catalog>) -> f64 {
    let Some((matching, right)) = scan.matching.as_ref().zip(right) else { return 1.0 };
    let right_rows = right.segments.estimate_rows(cell) as f64;
    let cell_steradians = PI / 3.0 / 4_f64.powi(cell.order().into());
    let by_chance = right_rows * PI * matching.radius.angle().radians().powi(2) / cell_steradians;
    let passing = share(scan.conditions(Side::Right).1.iter().chain(&matching.tests));
    let partners = ((right_rows / left_rows.max(1.0)).min(1.0) + by_chance) * passing;
    match (matching.find, matching.keep) {
        (Find::All, Keep::Matched) => partners,
        (Find::All, Keep::Left) => partners.max(1.0),
        (_, Keep::Matched) => partners.min(1.0),
        (_, Keep::Unmatched | Keep::Exchanged) => (-partners).exp(),
        (_, Keep::Left | Keep::Both) => 1.0,
    }
}
