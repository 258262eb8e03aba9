//! Writes a HATS collection, a catalog and its margin, in a folder that is whole or absent.

use std::path::Path;

use arrow::datatypes::SchemaRef;
use skyweave_error::Result;
use skyweave_sky::{Cell, Tiling, TilingPolicy};

use super::dataset::{Dataset, write_synced};
use super::margin::Margins;
use super::sorted::Sorter;
use super::{COLLECTION_PROPERTIES, INDEX, OWN_INDEX_PROPERTY, ROLE_PROPERTIES, properties};
use crate::batch::Batches;
use crate::destination::Destination;

const CATALOG: &str = "catalog";
const MARGIN: &str = "margin";

const MOST_SORTED_BYTES: usize = 256 << 20;

/// Rows that stay the same, and can be asked for by where they are.
pub trait RowsByCell {
    /// How many have their home in `cell`.
    fn count(&self, cell: Cell) -> Result<u64>;

    /// Those rows, in any order.
    fn read(&self, cell: Cell) -> Result<Batches>;

    /// Hears that so many more have been written, and may fail to stop the writing.
    fn written(&self, rows: u64) -> Result<()>;
}

/// A HATS collection that is to be written.
pub struct HatsCollection<'a> {
    /// What it is called.
    pub name: &'a str,
    /// The version that its rows are from.
    pub version: u64,
    /// Their columns.
    pub schema: SchemaRef,
    /// Which of those are id, RA and declination.
    pub roles: [&'a str; 3],
    /// The size of its partitions, and the width of their margins.
    pub policy: TilingPolicy,
}

impl HatsCollection<'_> {
    /// Writes it as `folder`, which must be new or empty, and returns the number of rows.
    pub fn write(&self, folder: &Path, rows: &impl RowsByCell) -> Result<u64> {
        let destination = Destination::new(folder)?;
        let mut partial = destination.draft_folder()?;
        let written = self.fill(partial.path(), rows)?;
        destination.replace_with(partial.path())?;
        partial.disable_cleanup(true);
        Ok(written)
    }

    fn fill(&self, folder: &Path, rows: &impl RowsByCell) -> Result<u64> {
        let (tiling, occupied) = self.partition(rows)?;
        let sorter = Sorter::new(&self.schema, [self.roles[1], self.roles[2]], MOST_SORTED_BYTES);
        let [mut catalog, mut margin] =
            [CATALOG, MARGIN].map(|name| Dataset::new(folder.join(name), sorter.schema.clone()));
        let mut margins = Margins::new(&tiling, self.policy.margin, folder)?;
        for cell in occupied {
            let batches = sorter.rows(cell, |cell| rows.read(cell)).map(|batch| {
                let batch = batch?;
                margins.note(&batch)?;
                rows.written(batch.num_rows() as u64).map(|()| batch)
            });
            catalog.add(cell, batches)?;
        }
        for (cell, batches) in margins.by_cell() {
            margin.add(cell, batches.map(|batch| rows.written(0).and(batch)))?;
        }
        self.describe(folder, catalog, margin)
    }

    /// The tiling, and those of its cells that have rows, in order.
    fn partition(&self, rows: &impl RowsByCell) -> Result<(Tiling, Vec<Cell>)> {
        let (mut tiling, mut occupied) = (Tiling::default(), Vec::new());
        let mut pending: Vec<Cell> = Cell::faces().rev().collect();
        while let Some(cell) = pending.pop() {
            tiling.refine_to(cell);
            match rows.count(cell)? {
                0 => {}
                count if self.policy.splits(cell, count, || 0) => {
                    pending.extend(cell.children().rev())
                }
                _ => occupied.push(cell),
            }
        }
        Ok((tiling, occupied))
    }

    /// This comes last, so that nothing opens what a killed process leaves.
    fn describe(&self, folder: &Path, catalog: Dataset, margin: Dataset) -> Result<u64> {
        let version = self.version.to_string();
        let maker = [
            ("hats_version", "v1.0"),
            ("hats_builder", concat!("skyweave v", env!("CARGO_PKG_VERSION"))),
            ("skyweave_version", &version),
        ];
        let mut roles: Vec<_> = ROLE_PROPERTIES.into_iter().zip(self.roles).collect();
        roles.extend(self.schema.index_of(INDEX).map(|_| (OWN_INDEX_PROPERTY, "true")));
        let of_margin = [
            ("obs_collection", &*format!("{}_{MARGIN}", self.name)),
            ("dataproduct_type", "margin"),
            ("hats_primary_table_url", CATALOG),
            ("hats_margin_threshold", &self.policy.margin.angle().arcsec().to_string()),
        ];
        margin.finish(&[&of_margin[..], &roles, &maker].concat())?;
        let of_catalog = [("obs_collection", self.name), ("dataproduct_type", "object")];
        let rows = catalog.finish(&[&of_catalog[..], &roles, &maker].concat())?;
        let of_collection = [
            ("obs_collection", self.name),
            ("hats_primary_table_url", CATALOG),
            ("all_margins", MARGIN),
            ("default_margin", MARGIN),
        ];
        let text = properties::to_text(&[&of_collection[..], &maker].concat());
        write_synced(&folder.join(COLLECTION_PROPERTIES), text.as_bytes())?;
        Ok(rows)
    }
}
