//! How likely each of a row's candidates is to be its counterpart, after Budavári and Szalay (2008).

use std::f64::consts::{PI, TAU};

use serde::{Deserialize, Serialize};
use skyweave_error::{Result, invalid};

use crate::{Agreement, Cell};

const SQUARE_DEGREES_PER_FACE: f64 = 180.0 * 180.0 / (3.0 * PI);
pub(crate) const SQUARE_ARCSEC_PER_SQUARE_DEGREE: f64 = 3600.0 * 3600.0;

/// The area of a pixel of this `order`.
pub(crate) fn square_degrees(order: u8) -> f64 {
    SQUARE_DEGREES_PER_FACE / (1_u64 << (2 * order)) as f64
}

/// What is known of a match before any position is looked at.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prior {
    /// The share of the left rows that have a counterpart on the right.
    pub completeness: f64,
    /// The right rows per square degree. With none, they are counted around each left row.
    pub density: Option<f64>,
    /// They are counted in the left row's HEALPix pixel of this order.
    pub order: u8,
}

impl Agreement {
    /// The logarithm of the probability per square arcsecond that one object is seen at such an offset.
    pub fn log_likelihood(self) -> f64 {
        -0.5 * self.sigma * self.sigma - libm::log(TAU * self.area)
    }
}

impl Prior {
    /// Pixels of this order are 14 arcminutes wide.
    pub const USUAL_ORDER: u8 = 8;

    /// Succeeds if each of its numbers is possible.
    pub fn check(&self) -> Result<()> {
        let &Self { completeness, density, order } = self;
        if !(completeness > 0.0 && completeness <= 1.0) {
            return Err(invalid!(
                "the completeness is {completeness}; give a share above 0, up to 1"
            ));
        }
        if let Some(density) = density.filter(|density| !(*density > 0.0 && density.is_finite())) {
            return Err(invalid!(
                "the density is {density}; give a positive number of rows per square degree"
            ));
        }
        if order > Cell::DEEPEST_ORDER {
            return Err(invalid!("the order is {order}; give one from 0 to 29"));
        }
        Ok(())
    }

    /// Whether its pixels are small enough for all their rows to be looked at, to find their
    /// [`Crowding`](crate::Crowding). The rows of larger ones are only counted.
    pub fn looks_for_holes(&self) -> bool {
        self.order >= Self::USUAL_ORDER
    }

    /// The rows per square degree in one of its pixels, if so many `rows` cover all of it.
    pub fn mean_density(&self, rows: u64) -> f64 {
        (rows + 1) as f64 / square_degrees(self.order)
    }

    /// Turns the log-likelihoods of all of one row's candidates into their probabilities, and gives the
    /// sum of those. They must begin with the greatest, which also fixes the order of the sum.
    pub fn weigh(&self, candidates: &mut [f64], density: f64) -> f64 {
        let Some(&greatest) = candidates.first() else { return 0.0 };
        let odds_of_none = (1.0 - self.completeness) / self.completeness;
        // Every weight is divided by the greatest, so that those of far candidates cannot all round to 0.
        let none = libm::exp(
            libm::log(odds_of_none * density / SQUARE_ARCSEC_PER_SQUARE_DEGREE) - greatest,
        );
        candidates.iter_mut().for_each(|weight| *weight = libm::exp(*weight - greatest));
        let sum: f64 = candidates.iter().rev().sum();
        candidates.iter_mut().for_each(|weight| *weight /= none + sum);
        sum / (none + sum)
    }
}
