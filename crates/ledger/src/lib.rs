//! The ledger: the ordered log that makes batches visible, and the state that the log builds.
//!
//! A [`Log`] only orders opaque entries. What they mean, and when they are void, is decided once,
//! in [`State::apply`], for every kind of log. A [`Ledger`] joins the two.

mod calendar;
mod calls;
mod catalog;
mod catalogs;
mod codec;
mod commits;
mod contents;
mod digest;
mod embedded;
mod entry;
mod fill;
mod groups;
mod history;
mod ids;
mod key_files;
mod key_rows;
mod keys;
mod layout;
mod ledger;
pub mod lists;
mod log;
mod matches;
mod members;
mod motion;
mod objects;
mod old_formats;
mod old_rules;
mod owner_id;
mod ownership;
mod placement;
mod pods;
mod position;
mod principal;
mod proofs;
mod quota;
mod renaming;
mod replicated;
pub mod schema_bytes;
mod segments;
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
mod witness;
mod write_error;

pub use calendar::{Beat, Calendar};
pub use calls::CallOutcome;
pub use catalog::{Batch, Catalog, Snapshot};
pub use catalogs::{Catalogs, Load, Owner, conflict};
pub use commits::{columns_changed, key_taken_meanwhile};
pub use contents::{Contents, Origin};
pub use digest::Digest;
pub use embedded::EmbeddedLog;
pub use entry::{
    Change, Commit, Decision, Entry, Fingerprint, Fit, Move, Part, Replacement, Target,
};
pub use fill::Fill;
pub use groups::{Group, Verdicts};
pub use history::{Event, Record, Totals};
pub use ids::Ids;
pub use key_files::{FileKind, Filed, Filing, KeyFile};
pub use key_rows::NewFile;
pub use keys::{Lookup, not_looked_up};
pub use layout::Layout;
pub use ledger::Ledger;
pub use log::{Checkpoint, Log, Stretch};
pub use matches::{Condition, Find, Keep, Match, MatchList, Side};
pub use members::{Holder, Holders, Member, Members, NodeId, Nodes, Status, disk_in_calls};
pub use motion::{AtEpoch, GIVE_A_YEAR, Motion, Uncertainty};
pub use objects::{
    Association, OBJECT_ID, ObjectNumbers, companion_name, group_is_divided, objects_changed,
};
pub use old_formats::OldContents;
pub use owner_id::OwnerId;
pub use ownership::{EVERYONE, Grant, Ownership, Use, check_user_name, without_suggestions};
pub use placement::Placement;
pub use pods::Pods;
pub use position::Position;
pub use principal::{Author, Principal, Right, governing_name, split_name};
pub use proofs::Doubt;
pub use quota::Space;
pub use renaming::Named;
pub use replicated::ReplicatedLog;
pub use segments::{Segment, SegmentIndex, SegmentKey};
pub use shapes::{Amendment, Places, Seen, Shape, Shapes};
pub use spots::Spots;
pub use state::{State, Term};
pub use stretches::Stretches;
pub use tail::{Footprint, Logged, Numbering};
pub use tonight::{Arrival, Tonight};
pub use turns::{Turn, Turns};
pub use version::{Version, Versions};
pub use witness::Mark;
pub use write_error::WriteError;
