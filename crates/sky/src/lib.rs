//! The geometry of Skyweave: angles, cells, regions, the tiling, margins and the join.
//!
//! Nothing here knows of disks, sockets or clocks. One law runs through it all: **geometry may
//! only err towards too much**. Margins, windows and covers are conservative, and a single
//! symmetric test, [`Position::separation`], decides what is a pair.
//!
//! ```
//! use skyweave_sky::{Cell, Position};
//!
//! let star = Position::new(359.9999, -30.0)?;
//! let detection = Position::new(0.0001, -30.0)?;
//! assert!((star.separation(detection).arcsec() - 0.6235).abs() < 1e-4);
//! assert!(Cell::containing(star.key(), 6).keys().contains(&star.key()));
//! # Ok::<(), skyweave_error::Error>(())
//! ```

mod angle;
mod astrometry;
mod cell;
mod covariance;
mod credible;
mod crowding;
mod extremes;
pub mod join;
mod keys;
mod margin;
mod motion;
mod points;
mod position;
mod probability;
mod reach;
mod region;
mod region_set;
mod separations;
mod sparse;
mod tiling;
mod trigonometry;
mod vectors;
mod window;

pub use angle::{Angle, Radius};
pub use astrometry::{Astrometry, Extent, Quantity, YEARS, are_all_within};
pub use cell::{Cell, EVERY_KEY, Key};
pub use covariance::Agreement;
pub use credible::{CredibleMap, Densities};
pub use crowding::{Crowding, Spread};
pub use extremes::{Extremes, MOST_OUTLIERS, Outliers};
pub use keys::keys_of;
pub use margin::{margin_copies, rows_near};
pub use points::{Points, are_in_order, rows_in};
pub use position::Position;
pub use probability::Prior;
pub use region::{Overlap, Region};
pub use region_set::{Area, RegionSet, RegionSetBuilder};
pub use tiling::{Tiling, TilingPolicy};
pub use vectors::with_vectors;
