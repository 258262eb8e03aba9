//! Regions, which the engine checks as they are made.

use pyo3::prelude::*;
use skyweave_client::{self as client, Angle, Cell, Key, Position, Result};

use crate::call::{guarded, raise};

/// A checked part of the sky. All angles are in degrees.
#[pyclass(frozen, module = "skyweave._native")]
pub(crate) struct Region(pub(crate) client::Region);

impl Region {
    fn checked(make: impl FnOnce() -> Result<client::Region>) -> PyResult<Self> {
        guarded(make).map(Self).map_err(raise)
    }
}

#[pymethods]
impl Region {
    #[staticmethod]
    fn cone(ra: f64, dec: f64, radius: f64) -> PyResult<Self> {
        Self::checked(|| {
            client::Region::cone(Position::new(ra, dec)?, Angle::up_to_degrees(radius))
        })
    }

    #[staticmethod]
    fn rectangle(ra_min: f64, ra_max: f64, dec_min: f64, dec_max: f64) -> PyResult<Self> {
        Self::checked(|| client::Region::rectangle([ra_min, ra_max], [dec_min, dec_max]))
    }

    #[staticmethod]
    fn polygon(vertices: Vec<(f64, f64)>) -> PyResult<Self> {
        let vertices = vertices.into_iter().map(|(ra, dec)| Position::new(ra, dec));
        Self::checked(|| client::Region::polygon(&vertices.collect::<Result<Vec<_>>>()?))
    }

    #[staticmethod]
    fn moc_of_text(text: &str) -> PyResult<Self> {
        Self::checked(|| client::Region::moc_from_text(text))
    }

    #[staticmethod]
    fn moc_of_ranges(ranges: Vec<(Key, Key)>) -> PyResult<Self> {
        Self::checked(|| client::Region::moc(ranges.into_iter().map(|(start, end)| start..end)))
    }

    #[staticmethod]
    fn ranges_in_file(python: Python<'_>, path: std::path::PathBuf) -> PyResult<Vec<(Key, Key)>> {
        let ranges =
            python.detach(|| guarded(|| skyweave_formats::read_moc(&path))).map_err(raise)?;
        Ok(ranges.into_iter().map(|keys| (keys.start, keys.end)).collect())
    }

    #[staticmethod]
    fn moc_of_cells(order: u8, cells: Vec<u64>) -> PyResult<Self> {
        let ranges = cells.into_iter().map(|index| Ok(Cell::new(order, index)?.keys()));
        Self::checked(|| client::Region::moc(ranges.collect::<Result<Vec<_>>>()?))
    }
}

/// A region to put in a set.
#[derive(FromPyObject)]
pub(crate) enum RegionOrFile<'py> {
    Region(Bound<'py, Region>),
    File(std::path::PathBuf),
}

impl From<RegionOrFile<'_>> for client::NewRegion {
    fn from(given: RegionOrFile<'_>) -> Self {
        match given {
            RegionOrFile::Region(region) => Self::Plain(region.get().0.clone()),
            RegionOrFile::File(path) => Self::File(path),
        }
    }
}

/// The radius in arcseconds that takes in just the distances of at most `degrees`.
#[pyfunction]
pub(crate) fn arcsec_up_to_degrees(degrees: f64) -> f64 {
    Angle::up_to_degrees(degrees).arcsec()
}
