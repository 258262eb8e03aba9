//! The ledger's state machine as commit 1bbd0934 had it, which reads formats 9 to 12.
//!
//! A verdict is not stored, but worked out again whenever a log is replayed. A stricter rule would
//! void batches that were acknowledged, and a looser one would store batches that were refused.
//! **So nothing here may ever change what it does.** It has only what a replay needs: no questions
//! can be asked of the state, and a void entry gives no reason. What it borrows from `sky` and
//! `store` is pinned by tests.

mod calendar;
mod calls;
mod catalog;
mod catalogs;
pub(crate) mod codec;
mod commits;
mod contents;
mod endings;
mod entry;
mod fill;
mod groups;
mod history;
mod ids;
mod key_files;
mod keys;
mod layout;
mod leaps;
mod looks;
mod matches;
mod members;
mod motion;
mod objects;
mod old_formats;
mod old_rules;
mod owner_id;
mod ownership;
mod packed;
mod placement;
mod pods;
mod principal;
mod proofs;
mod quota;
mod renaming;
mod segments;
mod service_orders;
mod shapes;
mod sizes;
mod spots;
mod starts;
mod state;
mod stretches;
mod table_weight;
mod tail;
mod teams;
mod tonight;
mod turns;
mod unfiled;
mod version;

use skyweave_ledger::{Position, schema_bytes};

pub(crate) use calendar::*;
pub(crate) use catalog::*;
pub(crate) use catalogs::*;
pub(crate) use contents::*;
pub(crate) use endings::*;
pub(crate) use entry::*;
pub(crate) use fill::*;
pub(crate) use groups::*;
pub(crate) use history::*;
pub(crate) use ids::*;
pub(crate) use key_files::*;
pub(crate) use keys::*;
pub(crate) use layout::*;
pub(crate) use leaps::*;
pub(crate) use looks::*;
pub(crate) use matches::*;
pub(crate) use members::*;
pub(crate) use motion::*;
pub(crate) use objects::*;
pub(crate) use old_formats::OldContents;
pub(crate) use owner_id::*;
pub(crate) use ownership::*;
pub(crate) use packed::*;
pub(crate) use placement::*;
pub(crate) use pods::*;
pub(crate) use principal::*;
pub(crate) use proofs::*;
pub(crate) use quota::*;
pub(crate) use segments::*;
pub(crate) use shapes::*;
pub(crate) use sizes::*;
pub(crate) use spots::*;
pub(crate) use state::*;
pub(crate) use stretches::*;
pub(crate) use tail::*;
pub(crate) use tonight::*;
pub(crate) use turns::*;
pub(crate) use version::*;

/// The verdict on an entry that no longer fits.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Void;

type Result<T, Failure = Void> = std::result::Result<T, Failure>;

fn require(condition: bool) -> Result<()> {
    if condition { Ok(()) } else { Err(Void) }
}
