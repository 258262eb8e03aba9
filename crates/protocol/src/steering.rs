//! What senders and gateways tell each other, so that a busy gateway gets less of the sky.
//!
//! If each sender left a busy gateway by itself, a patch's batches would be scattered, and each gateway
//! would store a small group. So senders only say where there is room. The busy gateway decides, and
//! tells all the senders of one patch the same. See journal/0951-a-busy-gateway-gives-patches-away.md.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A gateway repeats its word about a patch for this long, and senders do not offer to move it again sooner.
pub const TIME_TO_MOVE_A_PATCH: Duration = Duration::from_secs(2);

/// Stands for a gateway's address as its senders write it, which the gateway itself need not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AddressMark(pub u64);

/// Another gateway, to which a sender could send its patch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alternative {
    /// Which one.
    pub gateway: AddressMark,
    /// How busy it last said it was.
    pub busy_percent: u8,
}

/// What a receipt says of the gateway that gave it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Steering {
    /// How much of the time its threads for visits have lately had work.
    pub busy_percent: u8,
    /// Where the batch's patch is to go from now on, if not here.
    pub detour: Option<AddressMark>,
}
