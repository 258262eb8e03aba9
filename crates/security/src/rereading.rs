//! Reading a server's secrets again as it uses them, so that they can be replaced without a restart.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use skyweave_error::{Error, Result, invalid};
use skyweave_protocol::Live;

const READ_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// What `load` gives, as of a second ago at most.
///
/// Files that do not fit together, as in the midst of a copy, leave the last good ones in use.
/// Nothing is read while the value is not used, so an idle server is not woken for this.
pub(crate) fn reread<T: PartialEq + Send + Sync + 'static>(
    load: impl Fn() -> Result<T> + Send + Sync + 'static,
) -> Result<Live<T>> {
    let current = RwLock::new(Arc::new(load()?));
    let last = Mutex::new((Instant::now(), None));
    Ok(Live::new(move || {
        // One caller reads the files, and the others do not wait for its disk.
        if let Some((read_at, last_trouble)) = last.try_lock().as_deref_mut()
            && read_at.elapsed() >= READ_AGAIN_AFTER
        {
            let trouble = match load() {
                Ok(loaded) if **current.read() == loaded => None,
                Ok(loaded) => {
                    *current.write() = Arc::new(loaded);
                    tracing::info!("using new secrets");
                    None
                }
                Err(error) => Some(error),
            };
            if let Some(error) = trouble.as_ref().filter(|_| trouble != *last_trouble) {
                tracing::warn!(%error, "keeping the secrets that were read before");
            }
            (*read_at, *last_trouble) = (Instant::now(), trouble);
        }
        current.read().clone()
    }))
}

/// The bytes of one file of a secrets folder.
pub(crate) fn read(path: &Path, is_sound: fn(&[u8]) -> bool) -> Result<Vec<u8>> {
    let refusal = |cause: &dyn std::fmt::Display| -> Error {
        let path = path.display();
        invalid!(
            "cannot use {path} ({cause}); copy it from the folder that `skyweave secrets` made, \
             and let this user read it"
        )
    };
    let bytes = fs::read(path).map_err(|cause| refusal(&cause))?;
    if is_sound(&bytes) { Ok(bytes) } else { Err(refusal(&"it is damaged")) }
}
