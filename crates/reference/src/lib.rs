//! A plain cross-match that shares nothing with the engine, to check the engine's answers.
//!
//! It has its own geometry and no pixelization, so that the two cannot share a mistake.
//!
//! ```
//! use skyweave_reference::{Claim, Question, Source};
//!
//! let left = [Source::new(1, 359.9999, 0.0)];
//! let right = [Source::new("a", 0.0001, 0.0), Source::new("b", 0.01, 0.0)];
//! let question = Question::between(&left, &right, 1.0);
//! assert_eq!(question.answer().len(), 1);
//!
//! assert!(question.check(&[Claim::pair(1, "a", 0.72)]).is_correct());
//! assert_eq!(question.check(&[]).missing.count, 1);
//! ```

mod allowance;
mod astrometry;
mod check;
mod geometry;
mod groups;
mod neighbours;
mod question;
mod region;
mod report;
mod scores;
mod source;
mod tree;

pub use allowance::TOLERANCE_ARCSEC;
pub use astrometry::{Astrometry, Epoch, Star};
pub use check::Claim;
pub use geometry::separation_arcsec;
pub use groups::{GroupReport, Grouping, Membership};
pub use question::{Find, Keep, Method, Question, Row};
pub use region::Region;
pub use report::{Mistakes, Report};
pub use scores::Scores;
pub use source::{Id, Source};
