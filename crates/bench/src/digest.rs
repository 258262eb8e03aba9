//! A few numbers that stand for an answer of any size, whatever the order of its rows.

use std::ops::AddAssign;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{ArrowPrimitiveType, Float64Type, Int64Type};
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_reference::TOLERANCE_ARCSEC;
use xxhash_rust::xxh3::xxh3_64;

/// Rounding errors with random signs add up to this many times the root of their count less than
/// once in 1e21 answers, by Hoeffding's inequality.
const SIGMAS: f64 = 10.0;

/// What the engine said of an answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Claim {
    /// Only how many rows it has.
    Count(u64),
    /// Its rows.
    Rows(Digest),
}

impl Claim {
    pub(crate) fn rows_read(&self) -> u64 {
        match self {
            Self::Count(_) => 0,
            Self::Rows(digest) => digest.rows,
        }
    }
}

/// Stands for the rows of an answer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Digest {
    pub(crate) rows: u64,
    /// The sum of the hashes of the rows' ids.
    ids: u64,
    /// The sum of the separations, each signed by its hash so that errors cannot cancel by design.
    separations_arcsec: f64,
}

impl Digest {
    pub(crate) fn of_pair(left_id: i64, right_id: i64, sep_arcsec: f64) -> Self {
        let ids = xxh3_64([left_id.to_le_bytes(), right_id.to_le_bytes()].as_flattened());
        Self {
            rows: 1,
            ids,
            separations_arcsec: if ids & 1 == 0 { sep_arcsec } else { -sep_arcsec },
        }
    }

    /// A row of a search, whose position must come back to the bit.
    pub(crate) fn of_row(id: i64, ra_deg: f64, dec_deg: f64) -> Self {
        Self::of_pair(id, (ra_deg.to_bits() ^ dec_deg.to_bits().rotate_left(32)) as i64, 0.0)
    }

    pub(crate) fn of_pairs(batches: &[RecordBatch]) -> Result<Self> {
        let mut digest = Self::default();
        for batch in batches {
            pairs(batch)?.for_each(|(left, right, sep)| digest += Self::of_pair(left, right, sep));
        }
        Ok(digest)
    }

    pub(crate) fn of_rows(batches: &[RecordBatch]) -> Result<Self> {
        let mut digest = Self::default();
        for batch in batches {
            rows(batch)?
                .for_each(|(id, ra_deg, dec_deg)| digest += Self::of_row(id, ra_deg, dec_deg));
        }
        Ok(digest)
    }

    #[cfg(test)]
    pub(crate) fn with_swapped(mut self, out: Self, into: Self) -> Self {
        self += into;
        Self {
            rows: self.rows - out.rows,
            ids: self.ids.wrapping_sub(out.ids),
            separations_arcsec: self.separations_arcsec - out.separations_arcsec,
        }
    }

    pub(crate) fn agrees_with(&self, other: &Self) -> bool {
        let rows = self.rows as f64;
        let slack_arcsec = TOLERANCE_ARCSEC * rows.min(SIGMAS * rows.sqrt());
        (self.rows, self.ids) == (other.rows, other.ids)
            && (self.separations_arcsec - other.separations_arcsec).abs() <= slack_arcsec
    }
}

impl AddAssign for Digest {
    fn add_assign(&mut self, other: Self) {
        self.rows += other.rows;
        self.ids = self.ids.wrapping_add(other.ids);
        self.separations_arcsec += other.separations_arcsec;
    }
}

/// The ids and separation of each pair.
pub(crate) fn pairs(batch: &RecordBatch) -> Result<impl Iterator<Item = (i64, i64, f64)>> {
    let left = column::<Int64Type>(batch, "left_id")?;
    let right = column::<Int64Type>(batch, "right_id")?;
    let separations = column::<Float64Type>(batch, "sep_arcsec")?;
    Ok(left.iter().zip(right).zip(separations).map(|((&left, &right), &sep)| (left, right, sep)))
}

/// The id, RA and declination of each row.
pub(crate) fn rows(batch: &RecordBatch) -> Result<impl Iterator<Item = (i64, f64, f64)>> {
    let (ra, dec) = (column::<Float64Type>(batch, "ra")?, column::<Float64Type>(batch, "dec")?);
    let ids = column::<Int64Type>(batch, "id")?;
    Ok(ids.iter().zip(ra).zip(dec).map(|((&id, &ra_deg), &dec_deg)| (id, ra_deg, dec_deg)))
}

pub(crate) fn column<'a, Type: ArrowPrimitiveType>(
    batch: &'a RecordBatch,
    name: &str,
) -> Result<&'a [Type::Native]> {
    let column = batch.column_by_name(name).and_then(|column| column.as_primitive_opt::<Type>());
    let missing = || Error::internal(format!("an answer has no {} `{name}`", Type::DATA_TYPE));
    Ok(column.ok_or_else(missing)?.values())
}
