//! A catalog's exact density, counted on the nodes, in cells that are as fine as its rows can fill.

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use axum::response::Response;
use futures::TryStreamExt;
use skyweave_error::Error;
use skyweave_gateway::Density;
use skyweave_query::Statement;
use skyweave_sky::Cell;

use super::json;
use crate::{Caller, Parameters, Refusal};

/// Cells of 14 arcminutes, which are smaller than a pixel of the whole sky.
const DEEPEST_ORDER: u8 = 8;

/// A cell with fewer rows is not divided, for its children would show only noise.
const LEAST_ROWS_TO_DIVIDE: u64 = 100;

/// Nor is one with less than such a part of all rows, which keeps the map small.
const MOST_PARTS: u64 = 40_000;

pub(super) async fn page(caller: Caller, asked: Parameters) -> Result<Response, Refusal> {
    let name: String = asked.require("catalog")?;
    let overview = caller.guarded.overview().await?;
    let catalog = overview.catalogs.iter().find(|catalog| catalog.name == name);
    let catalog = catalog
        .ok_or_else(|| Error::NotFound(format!("there is no catalog '{name}'; choose another")))?;
    let [ra, dec] = &catalog.position_columns;
    let [ra, dec, table] = [ra, dec, &name].map(|name| name.replace('"', r#""""#));
    let index = format!(r#"healpix({DEEPEST_ORDER}, "{ra}", "{dec}")"#);
    let text = format!(r#"SELECT {index}, count(*) FROM "{table}" GROUP BY 1"#);
    let statement = Statement { at: Some(overview.version), ..Statement::new(text) };

    let (mut batches, mut counts) = (caller.ask(statement, Vec::new()).await?.batches, Vec::new());
    while let Some(batch) = batches.try_next().await? {
        let [indices, rows] =
            [0, 1].map(|at| batch.column(at).as_primitive::<Int64Type>().values());
        counts.extend(indices.iter().zip(rows).map(|(&index, &rows)| (index as u64, rows as u64)));
    }
    counts.sort_unstable();
    let least_rows = LEAST_ROWS_TO_DIVIDE.max(catalog.rows / MOST_PARTS);
    let total_rows = counts.iter().map(|(_, rows)| rows).sum();
    let mut density =
        Density { version: overview.version, total_rows, orders: Vec::new(), rows: Vec::new() };
    Cell::faces().for_each(|face| divide(face, &counts, least_rows, &mut density));
    json(&density)
}

/// Adds `cell` or its descendants to `density`, given the rows of the deepest cells by their index.
fn divide(cell: Cell, counts: &[(u64, u64)], least_rows: u64, density: &mut Density) {
    let place = |index: u64| {
        counts.partition_point(|&(deepest, _)| {
            deepest >> (2 * (DEEPEST_ORDER - cell.order())) < index
        })
    };
    let within = &counts[place(cell.index())..place(cell.index() + 1)];
    let rows: u64 = within.iter().map(|(_, rows)| rows).sum();
    // However few, rows that are all in one child are not to be smeared over the others.
    let is_bunched = || {
        let child = |&(index, _): &(u64, u64)| index >> (2 * (DEEPEST_ORDER - cell.order() - 1));
        rows > 0 && within.first().map(child) == within.last().map(child)
    };
    if cell.order() < DEEPEST_ORDER && (rows >= least_rows || is_bunched()) {
        cell.children().for_each(|child| divide(child, within, least_rows, density));
    } else {
        density.orders.push(cell.order());
        density.rows.push(rows as f32);
    }
}
