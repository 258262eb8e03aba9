//! Following a log: proposing entries, and reading the state at a pinned version.

use std::sync::Arc;

use parking_lot::RwLock;
use skyweave_error::{Error, Result};
use tokio::sync::Mutex;

use crate::{Entry, Log, State, Version};

/// A log, and as much of its state as this process has read.
pub struct Ledger {
    log: Arc<dyn Log>,
    state: RwLock<State>,
    reading: Mutex<()>,
}

impl Ledger {
    /// Starts to follow `log` from its beginning.
    pub fn new(log: Arc<dyn Log>) -> Self {
        Self { log, state: RwLock::default(), reading: Mutex::default() }
    }

    /// Appends `entry`, or returns `None` if an entry that conflicts with it came first.
    pub async fn propose(&self, entry: &Entry) -> Result<Option<Version>> {
        self.log.append(entry.proposal()?).await
    }

    /// The state as far as it has been read, which may be behind the log.
    pub fn known(&self) -> State {
        self.state.read().clone()
    }

    /// A state that has every entry acknowledged before this call began.
    pub async fn latest(&self) -> Result<State> {
        let known = self.state.read().version;
        let pinned = self.log.pin().await?;
        if pinned < known {
            return Err(Error::Unavailable(format!(
                "the ledger has gone back from version {known} to {pinned}; restore its newest copy"
            )));
        }
        self.through(pinned).await
    }

    /// A state that has every entry up to `version`, which the log has reached.
    pub async fn through(&self, version: Version) -> Result<State> {
        if self.state.read().version < version {
            let _alone = self.reading.lock().await;
            let mut state = self.known();
            if state.version < version {
                for (version, entry) in self.log.read(state.version, version).await? {
                    state.apply(version, Entry::decode(version, &entry)?)?;
                }
                state.version = version;
                *self.state.write() = state;
            }
        }
        Ok(self.known())
    }
}
