//! What every log promises, tested on each of them, and what a cluster's must survive besides.

#![allow(clippy::unwrap_used, clippy::expect_used, clippy::panic)]

mod contract;
mod embedded_file;
mod members;
mod replicated_faults;
mod replicated_folding;
mod replicated_load;
mod replicated_replaced;

use skyweave_ledger::{Checkpoint, Position};

/// A checkpoint whose bytes differ from chunk to chunk, and from those of any other position.
fn checkpoint_at(position: Position, bytes: usize) -> Checkpoint {
    let state = (0..bytes as u64).map(|place| ((place + position.0) % 251) as u8).collect();
    Checkpoint { position, state }
}
