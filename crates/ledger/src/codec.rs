//! The bytes of entries and checkpoints: a format, the value, and a checksum.

use std::fmt::Display;

use serde::Serialize;
use serde::de::DeserializeOwned;
use skyweave_error::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

/// Followers must agree on what every entry does, so this rises with any change to that, too.
const FORMAT: u8 = 10;

/// The oldest format that is still read.
///
/// Since then, variants have only been added at the end of an enum, and fields only at the end of
/// an entry or of the state. An older value is read as if zeros followed it, which makes each such
/// field `None`, 0 or empty.
const OLDEST_FORMAT: u8 = 9;
const ABSENT_FIELDS: [u8; 64] = [0; 64];

/// Whether `bytes` were written in the oldest format.
pub(crate) fn is_of_format_9(bytes: &[u8]) -> bool {
    bytes.first() == Some(&9)
}

pub(crate) fn encode(value: &impl Serialize) -> Result<Vec<u8>> {
    let mut bytes = postcard::to_extend(value, vec![FORMAT]).map_err(Error::internal)?;
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    Ok(bytes)
}

/// The value in `bytes`, which a message calls `what`.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8], what: impl Display) -> Result<T> {
    let refuse = |problem: &str| Error::Unavailable(format!("{what} {problem}"));
    let checked =
        bytes.split_last_chunk().filter(|(body, sum)| xxh3_64(body) == u64::from_le_bytes(**sum));
    match checked.ok_or_else(|| refuse("fails its checksum; restore it from a copy"))?.0 {
        [FORMAT, body @ ..] => postcard::from_bytes(body).map_err(Error::internal),
        [OLDEST_FORMAT..FORMAT, body @ ..] => {
            postcard::from_bytes(&[body, &ABSENT_FIELDS].concat()).map_err(Error::internal)
        }
        [format, ..] if *format < FORMAT => {
            Err(refuse("was written by an older Skyweave; back it up with that, and restore it"))
        }
        _ => Err(refuse("was written by a newer Skyweave; upgrade this one")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_byte_is_refused() {
        let whole = encode(&(7_u64, "visit")).unwrap();
        assert_eq!(decode(&whole, "it"), Ok((7_u64, "visit".to_owned())));
        for place in 0..whole.len() {
            let mut damaged = whole.clone();
            damaged[place] ^= 4;
            assert!(decode::<(u64, String)>(&damaged, "it").is_err());
        }
    }

    #[test]
    fn a_log_from_before_pods_is_refused_and_not_replayed_to_other_nodes() {
        let mut older = vec![2, 7];
        older.extend(xxh3_64(&older).to_le_bytes());
        assert!(decode::<u8>(&older, "it").unwrap_err().to_string().contains("an older Skyweave"));
    }

    #[test]
    fn a_value_of_the_oldest_format_lacks_only_the_fields_that_were_added_since() {
        let mut older = vec![OLDEST_FORMAT, 7];
        older.extend(xxh3_64(&older).to_le_bytes());
        assert_eq!(decode(&older, "it"), Ok((7_u8, None::<u64>, Vec::<u8>::new())));
    }

    #[test]
    fn a_newer_format_is_refused_by_name() {
        let mut newer = vec![FORMAT + 1, 7];
        newer.extend(xxh3_64(&newer).to_le_bytes());
        let refusal = decode::<u8>(&newer, "it").unwrap_err().to_string();
        assert_eq!(refusal, "it was written by a newer Skyweave; upgrade this one");
    }
}
