//! A field that was added to the end of a message, without parting from the builds that lack it.

use serde::{Deserialize, Deserializer};

/// Reads such a field, which is `None` if the message ends before it. An earlier build reads no
/// further than the fields that it knows, so only other such fields may follow this in its message.
pub fn trailer<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    rest: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(rest).unwrap_or_default())
}
