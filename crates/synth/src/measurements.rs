//! The many columns of a real detection or a real catalog, each a function of its row's id.
//!
//! So whoever is given a row's id and any of these columns can check them, with no table at hand.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, Float32Array, Float64Array, Int16Array, Int64Array, StringArray,
};

use crate::draws::{Draws, Purpose};
use crate::field::Spot;

/// Exposure 0 was on this day, and 2,300 exposures take 400 days.
const FIRST_MJD: f64 = 61_000.0;
const DAYS_PER_EXPOSURE: f64 = 400.0 / 2300.0;

const BANDS: [&str; 6] = ["u", "g", "r", "i", "z", "y"];

/// One column of one table. With an id, a position and 107 of these, a row has about 400 bytes.
///
/// The numbers are random, and so compress less than real ones. A tenth of the fluxes are null.
#[derive(Clone, Copy, Debug)]
pub struct Measurement {
    /// Tables with different numbers have unrelated values.
    pub table: u64,
    /// Which column, from 0. The first is the time of the row's exposure.
    pub number: usize,
}

enum Kind {
    Time,
    Band,
    Reference,
    Count,
    Flag,
    Flux,
}

impl Measurement {
    /// The time of an exposure, which the first column has.
    pub fn mjd_of_exposure(number: u32) -> f64 {
        FIRST_MJD + f64::from(number) * DAYS_PER_EXPOSURE
    }

    /// The column's name.
    pub fn name(self) -> String {
        let stem = match self.kind() {
            Kind::Time => return "mjd".into(),
            Kind::Band => return "band".into(),
            Kind::Reference => "reference",
            Kind::Count => "count",
            Kind::Flag => "flag",
            Kind::Flux => "flux",
        };
        format!("{stem}_{}", self.number)
    }

    /// Its values in the rows with these ids.
    pub fn of(self, ids: &[i64]) -> ArrayRef {
        let column = Draws::at(self.table, Purpose::Measurements, [self.number as u64, 0]);
        let bits = ids.iter().map(|&id| column.ahead(id as u64));
        match self.kind() {
            Kind::Time => Arc::new(Float64Array::from_iter_values(
                ids.iter().map(|&id| Self::mjd_of_exposure(Spot::exposure_of(id))),
            )),
            Kind::Band => Arc::new(StringArray::from_iter_values(
                ids.iter().map(|&id| BANDS[Spot::exposure_of(id) as usize % BANDS.len()]),
            )),
            Kind::Reference => Arc::new(Int64Array::from_iter_values(bits.map(|bits| bits as i64))),
            Kind::Count => Arc::new(Int16Array::from_iter_values(bits.map(|bits| bits as i16))),
            Kind::Flag => Arc::new(BooleanArray::from_iter(bits.map(|bits| Some(bits % 8 == 0)))),
            Kind::Flux => Arc::new(Float32Array::from_iter(
                bits.map(|bits| (bits % 10 != 0).then_some((bits >> 40) as f32 / 1024.0)),
            )),
        }
    }

    fn kind(self) -> Kind {
        match (self.number, self.number % 21) {
            (0, _) => Kind::Time,
            (1, _) => Kind::Band,
            (_, 10) => Kind::Reference,
            (_, 15) => Kind::Count,
            (_, 7 | 13 | 19) => Kind::Flag,
            _ => Kind::Flux,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_camera_s_row_has_about_400_bytes() {
        let ids: Vec<i64> = (0..8000).collect();
        let bytes = |number| {
            Measurement { table: 0, number }.of(&ids).to_data().get_slice_memory_size().unwrap()
        };
        let row_bytes = 24 + (0..107).map(bytes).sum::<usize>() / ids.len();
        assert!((390..430).contains(&row_bytes), "{row_bytes}");
    }

    #[test]
    fn a_value_depends_on_its_table_column_and_id_and_not_on_its_neighbours() {
        let values = |table, number, ids: &[i64]| Measurement { table, number }.of(ids);
        assert_eq!(&values(0, 10, &[4, 5]).slice(1, 1), &values(0, 10, &[5]));
        for other in [values(1, 10, &[5]), values(0, 31, &[5]), values(0, 10, &[6])] {
            assert_ne!(&values(0, 10, &[5]), &other);
        }
    }
}
