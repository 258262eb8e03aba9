//! Compressing the entries and checkpoints of a cluster's log.
//!
//! Every gateway reads every entry from one of a few members, so their links limit how fast the log can
//! grow. A value is compressed once, by its writer, and the members keep it and send it as it is.
//! See journal/1030-a-hundred-gateways-follow-the-ledger.md.

use std::cell::RefCell;

use tokio::task::yield_now;
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{MAGICNUMBER, find_frame_compressed_size};

use crate::codec::FORMAT;

/// A frame's own heading and tables would take back all that a shorter value could save.
const LEAST_BYTES: usize = 128;

/// Each frame has so much of a value. That takes about a millisecond, and visits get their turn in between.
const BYTES_IN_A_FRAME: usize = 256 << 10;

thread_local! {
    // Making a context takes longer than compressing an entry.
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// What the log is to keep for `value`. Only this build's format is compressed, for an older build may
/// have to read any other. No format begins as a frame does, so the two cannot be confused.
pub(crate) async fn compressed(value: Vec<u8>) -> Vec<u8> {
    if value.len() < LEAST_BYTES || value[0] != FORMAT {
        return value;
    }
    let mut frames = Vec::new();
    for part in value.chunks(BYTES_IN_A_FRAME) {
        if !frames.is_empty() {
            yield_now().await;
        }
        let Ok(frame) = COMPRESSOR.with_borrow_mut(|it| it.compress(part)) else { return value };
        frames.extend(frame);
    }
    if frames.len() < value.len() { frames } else { value }
}

/// The value that a cluster's members keep as `stored`. Damaged frames are left as they are, and so fail the value's checksum.
pub fn expanded(stored: Vec<u8>) -> Vec<u8> {
    let is_compressed = stored.starts_with(&MAGICNUMBER.to_le_bytes());
    is_compressed.then(|| expand(&stored)).flatten().unwrap_or(stored)
}

fn expand(mut frames: &[u8]) -> Option<Vec<u8>> {
    let mut value = Vec::new();
    while !frames.is_empty() {
        let frame;
        (frame, frames) = frames.split_at_checked(find_frame_compressed_size(frames).ok()?)?;
        let bytes = zstd::zstd_safe::get_frame_content_size(frame).ok()??;
        let start = value.len();
        value.resize(start + BYTES_IN_A_FRAME.min(bytes as usize), 0);
        DECOMPRESSOR
            .with_borrow_mut(|it| it.decompress_to_buffer(frame, &mut value[start..]))
            .ok()?;
    }
    Some(value)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{encode, unseal};

    #[tokio::test]
    async fn a_value_of_any_number_of_frames_shrinks_and_comes_back_whole() {
        for count in [100, 100_000] {
            let names = Vec::from_iter((0..count).map(|number| format!("visit-7/{number}")));
            let value = encode(&names).unwrap();
            let stored = compressed(value.clone()).await;
            assert!(2 * stored.len() < value.len());
            assert!(unseal(&expanded(stored[..stored.len() - 1].to_vec())).is_none());
            assert_eq!(expanded(stored), value);
        }
    }

    #[tokio::test]
    async fn a_value_of_an_older_format_is_kept_as_it_is() {
        let old = vec![FORMAT - 1; 1000];
        assert_eq!(compressed(old.clone()).await, old);
        assert_eq!(expanded(old.clone()), old);
    }
}
