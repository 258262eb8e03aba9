//! HATS, the layout that LSDB reads: a Parquet file for each cell, sorted by key.

mod coverage;
mod dataset;
mod distant;
mod listed;
mod margin;
mod properties;
mod read;
mod sorted;
mod write;

pub use read::HatsCatalog;
pub(crate) use read::{cell_of_partition, describes_copies};
pub use write::{HatsCollection, RowsByCell};

/// The column of keys.
const INDEX: &str = "_healpix_29";

pub(crate) const CATALOG_PROPERTIES: [&str; 2] = ["hats.properties", "properties"];
const COLLECTION_PROPERTIES: &str = "collection.properties";

/// The names of the folders in which rows are filed. Some writers repeat them as columns.
pub(crate) const FILING: [&str; 3] = ["Norder", "Dir", "Npix"];

/// Says that the column of keys was one of the catalog's own before it was exported.
const OWN_INDEX_PROPERTY: &str = "skyweave_own_index";

/// The properties that name the columns of id, RA and declination. HATS has none for ids.
const ROLE_PROPERTIES: [&str; 3] = ["skyweave_col_id", "hats_col_ra", "hats_col_dec"];
