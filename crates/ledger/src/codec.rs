//! The bytes of entries and checkpoints: a format, the value, and a checksum.

use std::fmt::Display;

use serde::Serialize;
use serde::de::DeserializeOwned;
use skyweave_error::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::old_formats::{self, OLDEST_FORMAT, Upgrade};

/// Followers must agree on what every entry does, so this rises with any change to that, too.
/// Before it does, [`old_formats`] must learn to read what this one wrote.
const FORMAT: u8 = 12;

pub(crate) fn encode(value: &impl Serialize) -> Result<Vec<u8>> {
    let mut bytes = postcard::to_extend(value, vec![FORMAT]).map_err(Error::internal)?;
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    Ok(bytes)
}

/// The value in `bytes`, which a message calls `what`.
pub(crate) fn decode<T: DeserializeOwned + Upgrade>(bytes: &[u8], what: impl Display) -> Result<T> {
    let refuse = |problem: &str| Error::unavailable(format!("{what} {problem}"));
    let checked =
        bytes.split_last_chunk().filter(|(body, sum)| xxh3_64(body) == u64::from_le_bytes(**sum));
    match checked.ok_or_else(|| refuse("fails its checksum; restore it from a copy"))?.0 {
        [FORMAT, body @ ..] => match postcard::from_bytes(body) {
            // The first restores of this format had no charges.
            Err(postcard::Error::DeserializeUnexpectedEnd) => old_formats::read(body),
            read => read.map_err(Error::internal),
        },
        [format @ OLDEST_FORMAT..FORMAT, body @ ..] => T::upgrade(*format, body),
        [format, ..] if *format < FORMAT => {
            Err(refuse("was written by an older Skyweave; back it up with that, and restore it"))
        }
        _ => Err(refuse("was written by a newer Skyweave; upgrade this one")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, Entry, Version};

    #[test]
    fn any_flipped_byte_is_refused() {
        let whole = encode(&Entry::Change(Change::Drop("stars".into()), Version(7))).unwrap();
        assert!(matches!(decode(&whole, "it"), Ok(Entry::Change(_, Version(7)))));
        for place in 0..whole.len() {
            let mut damaged = whole.clone();
            damaged[place] ^= 4;
            assert!(decode::<Entry>(&damaged, "it").is_err());
        }
    }

    #[test]
    fn a_log_from_before_pods_is_refused_and_not_replayed_to_other_nodes() {
        let mut older = vec![2, 7];
        older.extend(xxh3_64(&older).to_le_bytes());
        assert!(
            decode::<Entry>(&older, "it").unwrap_err().to_string().contains("an older Skyweave")
        );
    }

    #[test]
    fn a_newer_format_is_refused_by_name() {
        let mut newer = vec![FORMAT + 1, 7];
        newer.extend(xxh3_64(&newer).to_le_bytes());
        let refusal = decode::<Entry>(&newer, "it").unwrap_err().to_string();
        assert_eq!(refusal, "it was written by a newer Skyweave; upgrade this one");
    }
}
