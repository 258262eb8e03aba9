//! A synthetic sky and nights of visits, the same on every machine.
//!
//! Every row is a function of the seed and its own address, so any part of a catalog, any patch of
//! sky and any visit can be made alone.
//!
//! ```
//! use skyweave_synth::{Catalog, Cone, Night, Sky};
//!
//! let sky = Sky::new(7, 1e-5)?;
//! let optical = sky.whole(Catalog::Optical);
//! let third: usize = optical.part(0, 3)?.map(|batch| batch.num_rows()).sum();
//! assert_eq!(third as u64, optical.candidates() / 3);
//!
//! let patch = Cone::new(266.4, -28.9, 0.01)?;
//! assert_eq!(Sky::new(7, 1.0)?.patch(Catalog::Infrared, patch).batches().count(), 1);
//!
//! let visits = Night { detection_scale: 0.01, ..Night::new(sky, 0) }.visits()?;
//! assert_eq!(visits[0].detections().num_rows(), visits[0].rows);
//! # Ok::<(), skyweave_error::Error>(())
//! ```

mod draws;
mod field;
mod galaxy;
mod measurements;
mod night;
mod row;
mod selection;
mod sky;
mod sphere;
mod tiles;
mod visit;

pub use field::{DETECTORS, Field, Spot};
pub use measurements::Measurement;
pub use night::Night;
pub use row::schema;
pub use selection::{BATCH_ROWS, Selection};
pub use sky::{Catalog, Sky};
pub use sphere::Cone;
pub use tiles::{IDS_PER_TILE, Outline};
pub use visit::{Pointing, Visit, ids_of_night};
