//! Reading a catalog's batches and retractions, a page at a time.
//!
//! The client keeps the cursor and a gateway keeps nothing. So any gateway can give the next page,
//! and asking for a page twice does no harm.

use serde::{Deserialize, Serialize};
use skyweave_ledger::{Digest, Event, Origin, Version};

/// A request for one page.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Poll {
    /// The catalog's name.
    pub catalog: String,
    /// Where the page begins.
    pub start: Start,
    /// The page ends with the version in which it reaches so many events.
    pub most_events: u16,
    /// If nothing has happened yet, the gateway waits a few seconds for something to.
    pub waits: bool,
}

impl Poll {
    /// With the longest keys, so many events take a megabyte. A gateway gives no more.
    pub const MOST_EVENTS: u16 = 1000;

    /// A request for a full page, which does not wait.
    pub fn new(catalog: &str, start: Start) -> Self {
        Self { catalog: catalog.to_owned(), start, most_events: Self::MOST_EVENTS, waits: false }
    }
}

/// Where a page begins, and which of the catalogs that have had the name it is of.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Start {
    /// After this version, which must be kept. The catalog is the one that had the name then, or
    /// else the first to take it afterwards.
    Since(Version),
    /// At the first batch of the catalog that has the name now, or else of the next to take it.
    Beginning,
    /// After this version, which may have expired, in the catalog that must have the name now.
    Listing(Version),
    /// Where an earlier page ended.
    After(Cursor),
}

/// How far a catalog's history has been read.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cursor {
    /// Every event up to this version has been given, and no later one.
    pub version: Version,
    /// When the catalog got the name that is followed, unless it is still awaited.
    pub created: Option<Version>,
    /// The same version, with the store or cluster that has it.
    pub origin: Option<Origin>,
    /// What the catalogs held at that version, unless it has expired.
    pub digest: Option<Digest>,
    /// The last batch whose retraction for its age has been passed. The ledger forgets just when old ones went.
    #[serde(default)]
    pub lapsed: Version,
}

/// All the events of some consecutive versions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    /// The events in the order of their versions. Within a version, retractions come first.
    pub events: Vec<Event>,
    /// Where it ends.
    pub cursor: Cursor,
    /// Whether nothing more had happened to the catalog when the page was asked for.
    pub is_last: bool,
}
