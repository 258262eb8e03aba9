//! Any reader can send a statement, so each step of planning is given only what it can bear.
//!
//! The tokens are checked before they are parsed, the syntax before it is planned, and the plan
//! before it is optimised.

mod joins;
mod syntax;
mod text;
mod weight;

pub(crate) use joins::check_joins;
pub(crate) use text::parse;
pub use text::{check_length, tokens};
pub(crate) use weight::check_plan;
