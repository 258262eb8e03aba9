//! What senders and gateways tell each other, so that a busy gateway gets less of the sky.
//!
//! If each sender left a busy gateway by itself, two gateways would work on one patch, and void each
//! other's groups. So senders only say how busy the other gateways are. The busy one decides, and
//! turns all the senders of a patch away before it has begun on any of their batches. They then go to
//! the patch's next gateway. See journal/1020-a-busy-gateway-turns-new-patches-away.md.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use skyweave_error::Error;

/// A patch that was turned away comes back after this long. Its senders heard together, so they return together.
pub const LIFE_OF_A_DETOUR: Duration = Duration::from_secs(60);

/// What a receipt says of the gateway that gave it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Steering {
    /// How much of the time its threads for visits have lately had work.
    pub busy_percent: u8,
}

/// The refusal of a batch whose patch is to go elsewhere. No other overload lasts so long.
pub fn turned_away() -> Error {
    Error::overloaded_for(
        LIFE_OF_A_DETOUR,
        "other gateways have more room for this part of the sky",
    )
}

/// Whether `error` is [that refusal](turned_away).
pub fn is_turned_away(error: &Error) -> bool {
    error.is_overload() && error.retry_after() == LIFE_OF_A_DETOUR
}
