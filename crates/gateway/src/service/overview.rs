//! What a gateway can tell of its cluster without waiting for a node.

use std::ops::Range;

use serde::Serialize;
use skyweave_ledger::{Status, Tonight, Version};
use skyweave_sky::Key;
use skyweave_store::{Epoch, Usage};

/// A cluster, by the ledger, by the greetings that a gateway makes anyway, and by a recent census.
#[derive(Clone, Debug)]
pub struct Overview {
    /// The latest version that the gateway has read.
    pub version: Version,
    /// The cluster's time at that version.
    pub now: Epoch,
    /// Whether the ledger answers. If not, nothing commits, and the rest may be out of date.
    pub is_following: bool,
    /// How many of the ledger's members are not serving.
    pub absent_ledger_members: usize,
    /// The nodes that have not left.
    pub nodes: Vec<NodeOverview>,
    /// The catalogs that have positions, by name.
    pub catalogs: Vec<CatalogOverview>,
    /// The names of the saved results, in order. They are in no cells, but can be matched.
    pub saved: Vec<String>,
    /// How many cells the tiling has.
    pub cells: u64,
    /// How many segments there are.
    pub segments: u64,
    /// How many have too few sound copies on nodes that answer to survive a rack and a node.
    pub endangered_segments: u64,
    /// How many have none.
    pub unreachable_segments: u64,
    /// The latest batches and their waits, whichever gateways committed them.
    pub tonight: Tonight,
    /// The versions of those that have since been retracted, or dropped with their catalog, in order.
    pub withdrawn: Vec<Version>,
}

/// A node, as of its last greeting.
#[derive(Clone, Debug, Serialize)]
pub struct NodeOverview {
    /// Its name.
    pub name: String,
    /// Its rack.
    pub rack: String,
    /// What it is there for.
    pub status: Status,
    /// How full its disk is, unless it does not answer with the disk that the ledger knows.
    pub usage: Option<Usage>,
    /// How many rows the ledger takes it to have, margins included.
    pub rows: u64,
}

/// A catalog, and where it cannot be read.
#[derive(Clone, Debug, Serialize)]
pub struct CatalogOverview {
    /// Its name.
    pub name: String,
    /// The names of its columns of RA and declination.
    pub position_columns: [String; 2],
    /// The last version that changed it.
    pub version: Version,
    /// How many rows it has.
    pub rows: u64,
    /// The cells that have rows of which no sound copy can be reached, in order.
    pub unreachable: Vec<Range<Key>>,
}

/// The tiling, and how a catalog's rows are spread over it.
#[derive(Clone, Debug, Serialize)]
pub struct Density {
    /// The version that this is of.
    pub version: Version,
    /// Exactly how many rows the catalog has at that version.
    pub total_rows: u64,
    /// The order of each cell. They follow one another over the whole sky, so this says which they are.
    pub orders: Vec<u8>,
    /// About how many rows each has. A segment that is larger than a cell is taken to be evenly
    /// filled, and a merged one still counts the rows of a batch that was retracted.
    pub rows: Vec<f32>,
}
