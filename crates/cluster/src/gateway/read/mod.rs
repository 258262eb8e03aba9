//! The read path: how a question gets to the nodes, and its answer back.
//!
//! A match or a search begins in [`query`], SQL in [`statement`], and friends-of-friends in
//! [`grouping`]. Each makes a plan, whose cells [`dispatch`] shares among the nodes and [`routing`]
//! sends to them. The answer is streamed to the client, or kept on the nodes by [`save`].

mod as_saved;
mod carrying;
pub(super) mod dispatch;
mod grouping;
mod outer;
mod piece_copies;
pub(super) mod query;
pub(super) mod routing;
mod save;
mod saved_sides;
mod scouting;
mod size;
pub(super) mod spreading;
mod statement;
mod stripes;
mod survey;
