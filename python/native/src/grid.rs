//! Which cell is under each pixel of a picture.

use pyo3::prelude::*;
use pyo3::types::PyBytes;
use skyweave_client::{Cell, Position};

use crate::call::raise;

/// The NESTED index at `order` of every RA at each declination in turn, as native 64-bit words.
#[pyfunction]
pub(crate) fn cells_of_grid(
    python: Python<'_>,
    order: u8,
    ras_deg: Vec<f64>,
    decs_deg: Vec<f64>,
) -> PyResult<Bound<'_, PyBytes>> {
    Cell::new(order, 0).map_err(raise)?;
    let mut words = Vec::new();
    for &dec in &decs_deg {
        for &ra in &ras_deg {
            let key = Position::new(ra, dec).map_err(raise)?.key();
            words.extend(Cell::containing(key, order).index().to_ne_bytes());
        }
    }
    Ok(PyBytes::new(python, &words))
}
