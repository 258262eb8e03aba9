//! What real pipelines send: many wide batches, on fields that are visited again and again.
//!
//! A [`Pipeline`] says which load is wanted, and makes a [`Plan`] of every call. The plan is loaded
//! into a store and played there in an open loop. The [`Outcome`] has the waits, the costs and
//! whatever the check of every answer found.

mod calls;
mod checking;
mod loading;
mod objects;
mod outcome;
mod plan;
mod playing;
mod questions;
mod sending;
mod shape;
mod shares;
mod tables;
#[cfg(test)]
mod tests;

pub use outcome::Outcome;
pub use plan::Plan;
pub use playing::{Connections, Played};
pub use shape::{Pipeline, Sender};
pub use shares::Share;
