//! The parts of a statement that are planned onto cells.

mod absorb;
mod feed;
mod full;
mod leaf;
mod matching;
mod nearness;
mod operand;
mod radii;
mod regions;
mod scan;

pub(crate) use absorb::physical_plan;
pub(crate) use full::reads_inputs_twice;
pub(crate) use leaf::CellsExec;
pub(crate) use matching::{Planning, onto_cells};
pub(crate) use operand::{Origin, substitute};
pub(crate) use regions::exact_region;
pub(crate) use scan::Scan;
