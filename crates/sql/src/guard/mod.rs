//! Any reader can send a statement, so each step of planning is given only what it can bear, and
//! only what it is known to get right.
//!
//! The tokens are checked before they are parsed (`text`), the syntax before it is planned (`size`,
//! `width`, `allowed`, `chance`, `lists`, `order`, `copies`), and the plan before it is optimised (`weight`, `types`,
//! `frames`, `groups`, `quotients`). Whatever gets past all that is stopped while it is optimised
//! (`passes`).

mod allowed;
mod chains;
mod chance;
mod copies;
mod dialect;
mod frames;
mod groups;
mod lists;
mod order;
mod passes;
mod quotients;
mod size;
mod text;
mod types;
mod weight;
mod width;

pub(crate) use copies::count_terms;
pub(crate) use frames::check_frames;
pub(crate) use groups::{check_keys_use_the_row, with_doubtful_groups_marked};
pub use passes::Checkpoint;
pub(crate) use passes::{WatchedTables, optimise_within_bounds};
pub(crate) use quotients::check_quotients;
pub(crate) use text::parse;
pub use text::{check_length, tokens};
pub(crate) use types::{check_mixtures, check_types};
pub(crate) use weight::check_weight;
