//! Which sky the partitions of a catalog cover, and what their names alone cannot vouch for.
//!
//! A partition has every row of its cell, so those that are found answer for their own sky. But where
//! there is none, one may have been lost, and a cell with several files may have another edition's too.

use std::collections::BTreeMap;
use std::path::Path;

use skyweave_error::{Result, invalid};
use skyweave_sky::Cell;

use super::cell_of_partition;

/// The cells that do not have exactly one of the files at `paths`. Partitions that overlap are refused.
pub(super) fn doubtful_cells<'a>(paths: impl Iterator<Item = &'a Path>) -> Result<Vec<Cell>> {
    let (mut found, mut doubtful) = (BTreeMap::new(), Vec::new());
    for (cell, path) in paths.filter_map(|path| Some((cell_of_partition(path)?, path))) {
        doubtful
            .extend(found.insert((cell.keys().start, cell.order()), (cell, path)).and(Some(cell)));
    }
    let mut pairs = found.values().zip(found.values().skip(1));
    if let Some(((_, outer), (_, inner))) = pairs.find(|(one, next)| one.0.contains(next.0)) {
        return Err(invalid!(
            "the partitions {} and {} overlap; delete those of the catalog's earlier edition",
            outer.display(),
            inner.display()
        ));
    }
    let mut pending = Vec::from_iter(Cell::faces());
    while let Some(cell) = pending.pop() {
        match found.range((cell.keys().start, 0)..(cell.keys().end, 0)).next() {
            None => doubtful.push(cell),
            Some((_, (inside, _))) if *inside != cell => pending.extend(cell.children()),
            Some(_) => {}
        }
    }
    Ok(doubtful)
}
