//! Finds the partitions of a catalog on a web server, whose folders cannot be listed.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use arrow::array::{Array, AsArray};
use arrow::datatypes::Int64Type;
use skyweave_error::{Result, invalid};
use skyweave_sky::Cell;

use super::dataset::partition;
use super::properties::Properties;
use crate::Table;

/// The addresses that the `partition_info.csv` in `folder` names, sorted as those on a disk are.
pub(super) fn partitions(folder: &Path, properties: &Properties) -> Result<Vec<PathBuf>> {
    let suffix = properties.get("hats_npix_suffix").map_or(".parquet", String::as_str);
    if suffix.ends_with('/') {
        return Err(invalid!(
            "each partition of {} is a folder, which cannot be listed over HTTP; \
             read the catalog from its bucket, or download it",
            folder.display()
        ));
    }
    let address = |cell| {
        let stem = Path::new(&partition(cell)).with_extension("");
        folder.join(format!("dataset/{}{suffix}", stem.display()))
    };
    Ok(Vec::from_iter(BTreeSet::from_iter(cells(folder)?.into_iter().map(address))))
}

/// The cells that it names.
pub(super) fn cells(folder: &Path) -> Result<BTreeSet<Cell>> {
    let (list, mut cells) = (folder.join("partition_info.csv"), BTreeSet::new());
    for batch in Table::open(&list)?.select(&["Norder", "Npix"])?.read()? {
        let batch = batch?;
        let numbers =
            |at| batch.column(at).as_primitive_opt::<Int64Type>().filter(|of| of.null_count() == 0);
        let odd = || invalid!("{} is not a list of partitions; check the catalog", list.display());
        let (orders, pixels) = numbers(0).zip(numbers(1)).ok_or_else(odd)?;
        for (&order, &pixel) in orders.values().iter().zip(pixels.values()) {
            let cell = order.try_into().ok().zip(pixel.try_into().ok());
            cells.insert(
                cell.and_then(|(order, pixel)| Cell::new(order, pixel).ok()).ok_or_else(odd)?,
            );
        }
    }
    Ok(cells)
}
