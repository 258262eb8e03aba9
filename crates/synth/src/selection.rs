//! A catalog or a patch of it, as a numbered list of rows that can be cut anywhere.

use std::ops::Range;

use arrow::array::RecordBatch;
use skyweave_error::{Result, invalid};

use crate::row::{Row, batch};
use crate::sky::{Catalog, Sky};
use crate::sphere::Cone;
use crate::tiles::{Outline, Tile};

/// The most rows in a batch of a catalog.
pub const BATCH_ROWS: usize = 65_536;

/// Rows that have not been made yet. Threads may share one, and each make a part.
pub struct Selection {
    sky: Sky,
    catalog: Catalog,
    cone: Option<Cone>,
    /// Each tile, with the numbers that its rows have in the list.
    tiles: Vec<(&'static Tile, Range<u64>)>,
}

impl Selection {
    pub(crate) fn new(
        sky: Sky,
        catalog: Catalog,
        cone: Option<Cone>,
        tiles: impl Iterator<Item = &'static Tile>,
    ) -> Self {
        let mut end = 0;
        let numbered = tiles.map(|tile| {
            let start = end;
            end += sky.rows_in(catalog, tile);
            (tile, start..end)
        });
        Self { sky, catalog, cone, tiles: numbered.collect() }
    }

    /// How many rows must be made: exactly a whole catalog's, and more than a patch keeps.
    pub fn candidates(&self) -> u64 {
        self.tiles.last().map_or(0, |(_, numbers)| numbers.end)
    }

    /// The tiles that the rows come from.
    pub fn outlines(&self) -> impl Iterator<Item = Outline> {
        self.tiles.iter().map(|(tile, _)| tile.outline(self.catalog))
    }

    /// All the rows, in the order of their ids. No batch is empty.
    pub fn batches(&self) -> impl Iterator<Item = RecordBatch> {
        self.batches_of(0..self.candidates())
    }

    /// Part `index` of `count`, from zero. The parts in turn are the rows of [`Self::batches`].
    ///
    /// They have equal numbers of candidates, to within one.
    pub fn part(&self, index: u32, count: u32) -> Result<impl Iterator<Item = RecordBatch>> {
        if index >= count {
            return Err(invalid!("there is no part {index} of {count}; number the parts from 0"));
        }
        let start = |index: u32| self.candidates() * u64::from(index) / u64::from(count);
        Ok(self.batches_of(start(index)..start(index + 1)))
    }

    /// Candidate `number`, if the patch keeps it.
    pub(crate) fn row(&self, number: u64) -> Option<Row> {
        self.rows(number..number + 1).next()
    }

    fn batches_of(&self, numbers: Range<u64>) -> impl Iterator<Item = RecordBatch> {
        let (mut rows, mut buffer) = (self.rows(numbers), Vec::new());
        std::iter::from_fn(move || {
            buffer.clear();
            buffer.extend(rows.by_ref().take(BATCH_ROWS));
            (!buffer.is_empty()).then(|| batch(&buffer))
        })
    }

    fn rows(&self, Range { start, end }: Range<u64>) -> impl Iterator<Item = Row> {
        let first = self.tiles.partition_point(|(_, numbers)| numbers.end <= start);
        self.tiles[first..]
            .iter()
            .take_while(move |(_, numbers)| numbers.start < end)
            .flat_map(move |(tile, numbers)| {
                (start.max(numbers.start)..end.min(numbers.end))
                    .map(|number| self.sky.row(self.catalog, tile, number - numbers.start))
            })
            .filter(|row| self.cone.as_ref().is_none_or(|cone| cone.contains(row.position)))
    }
}
