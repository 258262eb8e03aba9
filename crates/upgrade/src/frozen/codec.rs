//! Reading an entry or a checkpoint of any of the formats.

use std::fmt::Display;

use serde::de::DeserializeOwned;
use skyweave_error::{Error, Result};

use super::old_formats::{self, OLDEST_FORMAT, Upgrade};

/// The newest format that is read here.
pub(crate) const FORMAT: u8 = 12;

/// The value in the `body` of an entry or a checkpoint, which a message calls `what`.
pub(crate) fn decode<T: DeserializeOwned + Upgrade>(
    (format, body): (u8, &[u8]),
    what: impl Display,
) -> Result<T> {
    match format {
        FORMAT => match postcard::from_bytes(body) {
            // The first restores of this format had no charges.
            Err(postcard::Error::DeserializeUnexpectedEnd) => old_formats::read(body),
            read => read.map_err(Error::internal),
        },
        OLDEST_FORMAT.. => T::upgrade(format, body),
        _ => Err(Error::unavailable(format!(
            "{what} was written by an older Skyweave; back it up with that, and restore it"
        ))),
    }
}
