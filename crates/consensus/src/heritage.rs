//! Beginning from the files of an earlier kind of ledger.
//!
//! A member whose own log is not whole offers its old files to a cold start instead. The usual rule
//! then picks the newest, and only that member converts them. The others copy the result.
//!
//! A converted log always looks newer than old files. So it records how far the old files went, and
//! is never preferred to any that go further.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use async_trait::async_trait;
use bytes::Bytes;

use crate::Stretch;
use crate::log::Log;
use crate::plan::Census;
use crate::record::{Base, Content, End, Mark, Record, first_term};

/// The files that an earlier kind of ledger left in a member's folder.
#[async_trait]
pub trait Heritage: Send + Sync {
    /// What they hold, or `None` if there are none. It changes nothing.
    ///
    /// Damage is an error of the kind `InvalidData`. The disk then counts as one of the bad ones.
    async fn examine(&self) -> io::Result<Option<HeritageSummary>>;

    /// The newest checkpoint, and every later entry through the end of the old log, whether or not
    /// that was known to be committed. It changes nothing, and may be called again.
    async fn load(&self) -> io::Result<Stretch>;

    /// Says that this member votes in the new ledger, so that any old files are not to be offered again.
    async fn retire(&self) -> io::Result<()>;
}

/// What a cold start compares of a [`Heritage`].
#[derive(Clone, Debug)]
pub struct HeritageSummary {
    /// The same on all the members of one old ledger, and on no others.
    pub ledger: u64,
    /// The term and index of the last entry of the old consensus. The term is below 2^32.
    pub end: End,
    /// For some moments of the old ledger, a digest of all that it then held. Its files had no
    /// checksums, so only the other members' digests can show them to be damaged.
    pub digests: Vec<(u64, u64)>,
}

/// The places of those among `all` the members' digests that a larger number contradict.
///
/// Two that agree are no proof, for a member that restarted took a copy of another's database, with
/// any damage that it had. One that is outvoted at some moment has no say about later ones.
pub(crate) fn outvoted(all: &[&[(u64, u64)]]) -> BTreeSet<usize> {
    let mut by_moment = BTreeMap::<u64, Vec<(usize, u64)>>::new();
    for (place, digests) in all.iter().enumerate() {
        for &(moment, digest) in *digests {
            by_moment.entry(moment).or_default().push((place, digest));
        }
    }
    let mut outvoted = BTreeSet::new();
    for mut cast in by_moment.into_values() {
        cast.retain(|(place, _)| !outvoted.contains(place));
        let votes = |digest: u64| cast.iter().filter(|(_, other)| *other == digest).count();
        let most = cast.iter().map(|&(_, digest)| votes(digest)).max().unwrap_or(0);
        let losers = cast.iter().filter(|&&(_, digest)| votes(digest) < most);
        outvoted.extend(losers.map(|&(place, _)| place));
    }
    outvoted
}

impl Census<'_> {
    pub(crate) fn latest_old_end(&self) -> Option<End> {
        self.present().filter_map(|(_, status)| status.disk.old_end).max()
    }

    /// Fails with what must be waited for, if the old files at any of `places` may hold entries that
    /// the log at `source` lacks. Either may have acknowledged writes, so only a person can choose.
    pub(crate) fn check_conversion(
        &self,
        source: usize,
        places: impl Iterator<Item = usize>,
    ) -> Result<(), String> {
        let disk = |place: usize| self.statuses[place].as_ref().map(|status| status.disk);
        let converted @ Some(_) = disk(source).and_then(|disk| disk.converted) else {
            return Ok(());
        };
        let is_later = |place: &usize| disk(*place).is_some_and(|disk| disk.old_end > converted);
        let later = self.named(places.filter(is_later));
        if later.is_empty() {
            return Ok(());
        }
        Err(format!(
            "a person: the old files of {later} go further than those that were moved. To move \
             again from the old files, stop all the members, and take the file `label` and the \
             numbered `.log` files out of the folder of every one. But if this build has already \
             served, start {later} on an empty folder instead"
        ))
    }
}

/// A log that gives `stretch` its old positions, and puts all later entries after them.
pub(crate) fn log_of(ledger: u64, epoch: u32, stretch: Stretch, piece_bytes: usize) -> Log {
    let trimmed = stretch.checkpoint.as_ref().map_or(0, |(position, _)| *position);
    let index = stretch.entries.last().map_or(trimmed, |(position, _)| *position);
    // Another epoch's conversion may have another checkpoint, so the two must share no mark.
    let mark = Mark { index, checksum: ledger ^ u64::from(epoch) };
    let mut log = Log::on(ledger, Base { mark, trimmed, ..Base::default() });
    let mut inherit = |position, bytes: Vec<u8>, content: &dyn Fn(Vec<u64>) -> Content| {
        let mut push = |content, data| {
            log.push(first_term(epoch), &Record::Inherited { position, content }, data)
        };
        let (mut rest, mut pieces) = (Bytes::from(bytes), Vec::new());
        while rest.len() > piece_bytes {
            pieces.push(push(Content::Piece, rest.split_to(piece_bytes)));
        }
        push(content(pieces), rest);
    };
    if let Some((position, state)) = stretch.checkpoint {
        inherit(position, state, &|pieces| Content::Checkpoint { position, pieces });
    }
    for (position, entry) in stretch.entries {
        inherit(position, entry, &|pieces| Content::Entry { pieces });
    }
    log.base.needs = log.last().index;
    log
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_one_conversion_does_not_pass_for_the_beginning_of_another() {
        let converted = |epoch, folded| {
            let entries = (folded + 1..10).map(|position| (position, vec![1])).collect();
            log_of(7, epoch, Stretch { checkpoint: Some((folded, vec![2])), entries }, 512)
        };
        assert!(!converted(1, 3).has(converted(2, 6).base.mark));
    }
}
