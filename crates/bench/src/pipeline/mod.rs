//! What real pipelines send: many batches, on fields that are visited again and again.
//!
//! A [`Pipeline`] says which load is wanted. Every load is a list of feeds, each of which is one
//! camera with its user, fields, pace and outage, and a [`Trouble`] only changes that list. The
//! feeds make a [`Plan`] of every call, which is loaded into a store and played there in an open
//! loop. The [`Outcome`] has the waits, the costs and whatever the check of every answer found.

mod calls;
mod checking;
mod exposures;
mod feeds;
mod loading;
mod maps_and_hosts;
mod objects;
mod outcome;
mod periods;
mod plan;
mod playing;
mod questions;
mod reading_back;
mod record;
mod recovery;
mod sending;
mod shape;
mod shares;
mod tables;
#[cfg(test)]
mod tests;
mod trouble;

pub use outcome::Outcome;
pub use plan::Plan;
pub use playing::{Connections, Spent};
pub use record::Played;
pub use shape::{Pipeline, Sender};
pub use shares::Share;
pub use trouble::{Trouble, TroubleKind};
