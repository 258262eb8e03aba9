//! Replaying the old beginning of a log, and putting a checkpoint of today's format in its place.

use skyweave_error::{Error, Result};
use skyweave_ledger::{Checkpoint, Entry, Level, Position, State, Stretch, unseal};

use crate::frozen::{self, codec};

/// What the upgrade appends first. It changes nothing, but no earlier release can read past it.
pub(crate) fn marker() -> Result<Vec<u8>> {
    Entry::Raise(Level::FIRST).encode()
}

/// The format and the body of an entry or a checkpoint, if it is whole and an earlier release wrote it.
pub(crate) fn as_old(bytes: &[u8]) -> Option<(u8, &[u8])> {
    bytes.first().filter(|format| **format <= codec::FORMAT).and_then(|_| unseal(bytes))
}

/// Whether an entry or a checkpoint is whole, and no earlier release wrote it.
pub(crate) fn is_new(bytes: &[u8]) -> bool {
    unseal(bytes).is_some_and(|(format, _)| format > codec::FORMAT)
}

/// The first thing in `stretch`: its checkpoint, or else its first entry.
pub(crate) fn beginning(stretch: &Stretch) -> Option<(Position, &[u8])> {
    let checkpoint = stretch.checkpoint.as_ref().map(|of| (of.position, &of.state[..]));
    checkpoint.or_else(|| stretch.entries.first().map(|(position, bytes)| (*position, &bytes[..])))
}

/// The same `whole` log, with a checkpoint in the place of all that comes before its first new entry.
pub(crate) fn convert_beginning(whole: Stretch) -> Result<Stretch> {
    let Stretch { checkpoint, mut entries } = whole;
    let mut state = checkpoint.as_ref().map(read_checkpoint).transpose()?.unwrap_or_default();
    let old = entries.iter().map_while(|(position, bytes)| Some((*position, as_old(bytes)?)));
    let mut replayed = 0;
    for (position, entry) in old {
        let entry = codec::decode(entry, format_args!("entry {position} of the ledger"))?;
        // A void entry has had its effect too, which is none.
        let _ = state.apply(position, entry);
        replayed += 1;
    }
    let checkpoint = Some(Checkpoint::of(&convert(&state)?)?);
    Ok(Stretch { checkpoint, entries: entries.split_off(replayed) })
}

/// Makes the old entries in a `stretch` that follows the marker do nothing.
///
/// A process of an earlier release may still append one. But it cannot read as far as its own entry,
/// so it never learns a verdict, and tells its caller that the outcome is unknown.
pub(crate) fn void_old_entries(mut stretch: Stretch) -> Result<Stretch> {
    for (_, bytes) in stretch.entries.iter_mut().filter(|(_, bytes)| as_old(bytes).is_some()) {
        *bytes = marker()?;
    }
    Ok(stretch)
}

pub(crate) fn read_checkpoint(
    Checkpoint { position, state }: &Checkpoint,
) -> Result<frozen::State> {
    let old = as_old(state).ok_or_else(|| Error::internal("a checkpoint is not an old one"))?;
    let state = frozen::State::from_checkpointed(codec::decode(old, "the ledger's checkpoint")?);
    // The log chose the entries by the position that it had filed, which has no checksum.
    if state.position != *position {
        return Err(Error::unavailable(format!(
            "the ledger's checkpoint of position {} is filed under {position}; restore the ledger from a copy",
            state.position
        )));
    }
    Ok(state)
}

/// Each of today's fields gets the old one of the same name, or else its default.
pub(crate) fn convert(old: &frozen::State) -> Result<State> {
    let by_name = postbag::to_full_vec(old).map_err(Error::internal)?;
    postbag::from_full_slice(&by_name).map_err(Error::internal)
}
