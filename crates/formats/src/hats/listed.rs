//! Finds the partitions of a catalog on a web server, whose folders cannot be listed.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use arrow::array::{Array, AsArray};
use arrow::datatypes::Int64Type;
use skyweave_error::{Result, invalid};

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
    let (list, mut addresses) = (folder.join("partition_info.csv"), BTreeSet::new());
    for batch in Table::open(&list)?.select(&["Norder", "Npix"])?.read()? {
        let batch = batch?;
        let numbers =
            |at| batch.column(at).as_primitive_opt::<Int64Type>().filter(|of| of.null_count() == 0);
        let (orders, pixels) = numbers(0).zip(numbers(1)).ok_or_else(|| {
            invalid!("{} is not a list of partitions; check the catalog", list.display())
        })?;
        for (order, pixel) in orders.values().iter().zip(pixels.values()) {
            let group = pixel - pixel % 10_000;
            addresses.insert(
                folder.join(format!("dataset/Norder={order}/Dir={group}/Npix={pixel}{suffix}")),
            );
        }
    }
    Ok(Vec::from_iter(addresses))
}
