//! The bytes of entries and checkpoints: a format, the value, and a checksum.

use std::fmt::Display;

use serde::Serialize;
use serde::de::DeserializeOwned;
use skyweave_error::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

/// This rises only if the bytes are laid out in another way. New rules raise the [`Level`](crate::Level).
pub(crate) const FORMAT: u8 = 13;

pub(crate) fn encode(value: &impl Serialize) -> Result<Vec<u8>> {
    let mut bytes = skyweave_encoding::to_extend(value, vec![FORMAT]).map_err(Error::internal)?;
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    Ok(bytes)
}

/// The format and the body of an entry or a checkpoint of any release, unless it fails its checksum.
pub fn unseal(bytes: &[u8]) -> Option<(u8, &[u8])> {
    let (checked, sum) = bytes.split_last_chunk()?;
    let (&format, body) = checked.split_first()?;
    (xxh3_64(checked) == u64::from_le_bytes(*sum)).then_some((format, body))
}

/// The same, for something that a message calls `what`.
pub(crate) fn check_whole(bytes: &[u8], what: impl Display) -> Result<(u8, &[u8])> {
    unseal(bytes).ok_or_else(|| {
        Error::unavailable(format!("{what} fails its checksum; restore it from a copy"))
    })
}

/// The value in `bytes`, which a message calls `what`.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8], what: impl Display) -> Result<T> {
    skyweave_encoding::from_bytes(body_of(bytes, what)?).map_err(Error::internal)
}

/// The same, with the value that follows it, if any does.
pub(crate) fn decode_with_trailer<T: DeserializeOwned, U: DeserializeOwned>(
    bytes: &[u8],
    what: impl Display,
) -> Result<(T, Option<U>)> {
    let (value, rest) =
        skyweave_encoding::take_from_bytes(body_of(bytes, what)?).map_err(Error::internal)?;
    let trailer = (!rest.is_empty()).then(|| skyweave_encoding::from_bytes(rest));
    Ok((value, trailer.transpose().map_err(Error::internal)?))
}

fn body_of(bytes: &[u8], what: impl Display) -> Result<&[u8]> {
    match check_whole(bytes, &what)? {
        (FORMAT, body) => Ok(body),
        (..FORMAT, _) => Err(Error::internal(format!("{what} has not been upgraded"))),
        _ => Err(Error::unavailable(format!(
            "{what} was written by a newer Skyweave; upgrade this one"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, Entry, Version};

    #[test]
    fn any_flipped_byte_is_refused() {
        let whole = encode(&Entry::change(Change::Drop("stars".into()), Version(7))).unwrap();
        assert!(
            matches!(decode(&whole, "it"), Ok(Entry::Change(request)) if request.as_of == Version(7))
        );
        for place in 0..whole.len() {
            let mut damaged = whole.clone();
            damaged[place] ^= 4;
            assert!(decode::<Entry>(&damaged, "it").is_err());
        }
    }

    #[test]
    fn a_newer_format_is_refused_by_name() {
        let mut newer = vec![FORMAT + 1, 7];
        newer.extend(xxh3_64(&newer).to_le_bytes());
        let refusal = decode::<Entry>(&newer, "it").unwrap_err().to_string();
        assert_eq!(refusal, "it was written by a newer Skyweave; upgrade this one");
    }
}
