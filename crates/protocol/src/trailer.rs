//! A field that was added to the end of a message, without parting from the builds that lack it.

use serde::{Deserialize, Deserializer};

/// Reads such a field, which is `None` if the message ends before it. An earlier build reads no
/// further than the fields that it knows, so this must be the very last of its message.
pub fn trailer<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    rest: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(rest).unwrap_or_default())
}
