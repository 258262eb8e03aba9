//! The adaptive tiling that all catalogs share, and the decision of when a cell splits.

use std::hash::{BuildHasherDefault, Hasher};

use imbl::GenericHashSet;
use imbl::shared_ptr::DefaultSharedPtr;
use serde::{Deserialize, Serialize};

use crate::{Angle, Cell, Key, Radius};

/// A cell splits only while its children's edges stay this many margins long. A square of that
/// size with even rows copies a fifth of them; below it, work is divided by left rows instead.
const SHORTEST_EDGE_IN_MARGINS: f64 = 20.0;

/// A new catalog's margin is narrowed until the smallest cells that there are already are this many
/// margins long. Even they then copy each row only about once.
const SHORTEST_OLD_EDGE_IN_MARGINS: f64 = 4.0;

/// Keys are rounded, so even a margin of 0 reaches about this far.
const THINNEST_MARGIN_ARCSEC: f64 = 0.002;

/// With fewer cells than this for each node, they cannot be spread evenly.
const CELLS_PER_NODE: usize = 32;

/// The side of a square with the area of a face: `sqrt(π/3)` radians.
const FACE_EDGE: Angle = Angle::from_degrees(58.632);

/// Disjoint cells that cover the sphere.
///
/// A tiling is only ever refined. Two batches that refine it at once therefore never conflict, and
/// whatever cell a segment was cut for contains the cells that tile it later. Cloning is cheap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tiling {
    split: GenericHashSet<Cell, BuildHasherDefault<CellHasher>, DefaultSharedPtr>,
}

/// Finding a row's home takes a look-up for each order, and the usual hasher would be most of that.
#[derive(Default)]
struct CellHasher(u64);

impl Hasher for CellHasher {
    fn write(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|&byte| self.write_u64(byte.into()));
    }

    fn write_u64(&mut self, word: u64) {
        let product = u128::from(self.0 ^ word) * 0x9e37_79b9_7f4a_7c15;
        self.0 = (product >> 64) as u64 ^ product as u64;
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

impl Tiling {
    /// Splits whatever contains `cell`, so that the tiling is at least that fine there.
    pub fn refine_to(&mut self, cell: Cell) {
        for ancestor in cell.ancestors().rev() {
            if self.split.contains(&ancestor) {
                break;
            }
            self.split.insert(ancestor);
        }
    }

    /// Splits whatever must split for a cell to begin at `key`.
    pub fn cut_at(&mut self, key: Key) {
        let order = Cell::DEEPEST_ORDER.saturating_sub((key.trailing_zeros() / 2) as u8);
        self.refine_to(Cell::containing(key, order));
    }

    /// How many cells have given way to their children.
    pub fn splits(&self) -> usize {
        self.split.len()
    }

    /// The cells that have given way to their children since this was the `earlier` tiling.
    pub fn split_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = Cell> + 'a {
        let all = (self.splits() > earlier.splits()).then(|| self.split.iter().copied());
        all.into_iter().flatten().filter(|&cell| !earlier.is_split(cell))
    }

    /// Whether `cell` has given way to its children.
    pub fn is_split(&self, cell: Cell) -> bool {
        self.split.contains(&cell)
    }

    /// The margin for a new catalog: the one that is `wanted`, unless cells that split under a
    /// narrower one would copy each row many times. A margin changes no answer.
    pub fn fitting_margin(&self, wanted: Radius) -> Radius {
        let Some(order) = self.split.iter().map(|cell| cell.order() + 1).max() else {
            return wanted;
        };
        let widest = FACE_EDGE.arcsec() / f64::from(1_u32 << order) / SHORTEST_OLD_EDGE_IN_MARGINS;
        Radius::from_arcsec(widest)
            .ok()
            .filter(|_| widest < wanted.angle().arcsec())
            .unwrap_or(wanted)
    }

    /// The cell that is the home of `key`.
    pub fn home(&self, key: Key) -> Cell {
        let mut cell = Cell::containing(key, 0);
        while self.split.contains(&cell) {
            cell = Cell::containing(key, cell.order() + 1);
        }
        cell
    }

    /// The tiling's cells that share any key with `cell`, in order.
    pub fn cells_in(&self, cell: Cell) -> impl Iterator<Item = Cell> + use<> {
        self.cells(move |other| other.contains(cell) || cell.contains(other))
    }

    /// The tiling's cells in order of key, leaving out all under any cell that is not `wanted`.
    pub fn cells<W: FnMut(Cell) -> bool>(
        &self,
        mut wanted: W,
    ) -> impl Iterator<Item = Cell> + use<W> {
        let split = self.split.clone();
        let mut pending: Vec<Cell> = Cell::faces().rev().collect();
        std::iter::from_fn(move || {
            loop {
                match pending.pop()? {
                    cell if !wanted(cell) => {}
                    cell if split.contains(&cell) => pending.extend(cell.children().rev()),
                    cell => return Some(cell),
                }
            }
        })
    }
}

/// When cells split, and how wide their margins are. These tune speed and never change an answer.
#[derive(Clone, Copy, Debug)]
pub struct TilingPolicy {
    /// A cell with more rows than this, over all catalogs, [may split](Self::splits).
    pub rows_per_cell: u64,
    /// A cell of a lower order splits as soon as it has any rows, so that the sparse sky, where a
    /// telescope may well be busy, is shared by many nodes.
    pub shallowest_order: u8,
    /// The margin of a new catalog.
    pub margin: Radius,
}

impl Default for TilingPolicy {
    fn default() -> Self {
        Self { rows_per_cell: 500_000, shallowest_order: 0, margin: Radius::USUAL_MARGIN }
    }
}

impl TilingPolicy {
    /// Cells of a lower order are wider than a telescope's field, so a visit lies in only a few.
    pub const ORDER_OF_A_FIELD: u8 = 5;

    /// A batch that brings a cell less than this part of `rows_per_cell` is thin there.
    pub const THIN: u64 = 32;

    /// The policy for cells that hold catalogs with these `margins`, which each keeps for ever.
    #[must_use]
    pub fn beside(self, margins: impl Iterator<Item = Radius>) -> Self {
        let wider = |a: Radius, b: Radius| if a.angle() < b.angle() { b } else { a };
        Self { margin: margins.fold(self.margin, wider), ..self }
    }

    /// The policy for a cluster of so many `nodes`, which needs enough cells to share out. It gets none
    /// smaller than a field for that, or each visit would cost more the more nodes there were.
    #[must_use]
    pub fn on_nodes(self, nodes: usize) -> Self {
        let is_enough = |order: &u8| nodes <= 1 || 12 << (2 * order) >= CELLS_PER_NODE * nodes;
        let order = (0..Self::ORDER_OF_A_FIELD).find(is_enough).unwrap_or(Self::ORDER_OF_A_FIELD);
        Self { shallowest_order: self.shallowest_order.max(order), ..self }
    }

    /// The order at which cells stop splitting, however dense a crowd is.
    pub fn deepest_order(&self) -> u8 {
        let margin_arcsec = self.margin.angle().arcsec().max(THINNEST_MARGIN_ARCSEC);
        let shortest_arcsec = SHORTEST_EDGE_IN_MARGINS * margin_arcsec;
        let fits = |order: &u8| FACE_EDGE.arcsec() / f64::from(1_u32 << order) >= shortest_arcsec;
        (1..=Cell::DEEPEST_ORDER).take_while(fits).last().unwrap_or(0)
    }

    /// Whether `cell` should give way to its children, now that a batch brings it `new_rows`.
    ///
    /// Each later visit pays for a split with three more segments, for ever. So a batch that is thin in
    /// a cell within a field leaves it whole, however many like it have come before. A visit's cells
    /// then depend on its own size, and not on the age of the store. See journal/0860.
    pub fn splits(&self, cell: Cell, new_rows: u64, stored_rows: impl FnOnce() -> u64) -> bool {
        let is_thin =
            cell.order() >= Self::ORDER_OF_A_FIELD && new_rows < self.rows_per_cell / Self::THIN;
        cell.order() < self.deepest_order()
            && (cell.order() < self.shallowest_order
                || (!is_thin && new_rows + stored_rows() > self.rows_per_cell))
    }

    /// The tiling to cut a batch by, given its rows and the rows already stored in any cell.
    pub fn refine(
        &self,
        tiling: &Tiling,
        new_rows: impl Fn(Cell) -> u64,
        stored_rows: impl Fn(Cell) -> u64,
    ) -> Tiling {
        let mut refined = tiling.clone();
        let mut pending: Vec<Cell> = tiling.cells(|cell| new_rows(cell) > 0).collect();
        while let Some(cell) = pending.pop() {
            if self.splits(cell, new_rows(cell), || stored_rows(cell)) {
                refined.split.insert(cell);
                pending.extend(cell.children().filter(|&child| new_rows(child) > 0));
            }
        }
        refined
    }
}
