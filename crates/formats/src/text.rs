//! Text from files that may be older than Unicode.

use std::borrow::Cow;

/// The bytes as UTF-8 or, if they are not that, as Latin-1.
pub(crate) fn decode(bytes: &[u8]) -> Cow<'_, str> {
    str::from_utf8(bytes)
        .map_or_else(|_| bytes.iter().copied().map(char::from).collect(), Cow::from)
}
