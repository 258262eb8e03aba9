//! HATS, the layout that LSDB reads: a Parquet file for each cell, sorted by key.

mod dataset;
mod margin;
mod properties;
mod read;
mod sorted;
mod write;

pub use read::HatsCatalog;
pub use write::{HatsCollection, RowsByCell};

/// The column of keys.
const INDEX: &str = "_healpix_29";

const CATALOG_PROPERTIES: [&str; 2] = ["hats.properties", "properties"];
const COLLECTION_PROPERTIES: &str = "collection.properties";

/// The properties that name the columns of id, RA and declination. HATS has none for ids.
const ROLE_PROPERTIES: [&str; 3] = ["skyweave_col_id", "hats_col_ra", "hats_col_dec"];
