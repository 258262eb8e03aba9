//! Applying many entries to one copy of the state.
//!
//! States share their maps, so the first change to a part of one copies that part. An entry with objects
//! may turn out to be void halfway, and keeping a state to go back to would have each entry copy anew.
//! That is rare, so this keeps only the state before the first, and applies the entries again if it must.

use skyweave_error::Result;

use crate::{Entry, Outcome, Position, State};

pub(crate) struct Replay<'a> {
    pub(crate) state: State,
    /// An earlier state, and the entries that have been applied since.
    earlier: State,
    since: Vec<(Position, &'a [u8])>,
}

impl<'a> Replay<'a> {
    pub(crate) fn from(state: State) -> Self {
        Self { earlier: state.clone(), state, since: Vec::new() }
    }

    /// Shows the entry with these `bytes` to `look`, applies it, and gives its verdict. This fails only if it cannot be read.
    pub(crate) fn apply(
        &mut self,
        (position, bytes): (Position, &'a [u8]),
        look: impl FnOnce(&Entry),
    ) -> Result<Result<Outcome>> {
        let (entry, version) = (self.begin(position, bytes)?, self.state.version());
        look(&entry);
        self.since.push((position, bytes));
        let verdict = self.state.judge_without_undoing(position, entry);
        if verdict.is_err() && self.state.version() != version {
            self.state = std::mem::take(&mut self.earlier);
            for (position, bytes) in std::mem::take(&mut self.since) {
                let entry = self.begin(position, bytes)?;
                drop(self.state.judge(position, entry));
            }
            self.earlier = self.state.clone();
        }
        Ok(verdict)
    }

    fn begin(&mut self, position: Position, bytes: &[u8]) -> Result<Entry> {
        let (entry, stamp) = Entry::decode_stamped(position, bytes)?;
        stamp.into_iter().for_each(|stamp| self.state.hear_time(stamp));
        Ok(entry)
    }
}
