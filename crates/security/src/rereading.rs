//! Reading a server's secrets again as it uses them, so that they can be replaced without a restart.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use skyweave_error::{Error, Result, invalid};
use skyweave_protocol::Live;

const READ_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Callers wait this long for a reading at most, so that a stuck disk does not stop every call.
const LONGEST_READING: Duration = Duration::from_secs(1);

/// What was last read, and how the reading stands.
struct Kept<T> {
    value: Arc<T>,
    /// When the last reading began.
    read_at: Instant,
    is_being_read: bool,
    trouble: Option<Error>,
}

/// What `load` gives, as of a second ago at most.
///
/// Files that do not fit together, as in the midst of a copy, leave the last good ones in use.
/// Nothing is read while the value is not used, so an idle server is not woken for this.
pub(crate) fn reread<T: PartialEq + Send + Sync + 'static>(
    load: impl Fn() -> Result<T> + Send + Sync + 'static,
) -> Result<Live<T>> {
    let (read_at, value) = (Instant::now(), Arc::new(load()?));
    let kept = Mutex::new(Kept { value, read_at, is_being_read: false, trouble: None });
    let has_been_read = Condvar::new();
    Ok(Live::new(move || {
        let mut kept = kept.lock();
        if kept.is_being_read {
            // After an idle time the value may be of any age, so the other callers must not use it.
            let until = kept.read_at + LONGEST_READING;
            has_been_read.wait_while_until(&mut kept, |kept| kept.is_being_read, until);
        } else if kept.read_at.elapsed() >= READ_AGAIN_AFTER {
            (kept.read_at, kept.is_being_read) = (Instant::now(), true);
            let loaded = MutexGuard::unlocked(&mut kept, &load);
            kept.take(loaded);
            has_been_read.notify_all();
        }
        kept.value.clone()
    }))
}

impl<T: PartialEq> Kept<T> {
    fn take(&mut self, loaded: Result<T>) {
        let trouble = loaded.as_ref().err().cloned();
        if let Some(error) = trouble.as_ref().filter(|_| trouble != self.trouble) {
            tracing::warn!(%error, "keeping the secrets that were read before");
        }
        if let Some(loaded) = loaded.ok().filter(|loaded| *loaded != *self.value) {
            self.value = Arc::new(loaded);
            tracing::info!("using new secrets");
        }
        (self.is_being_read, self.trouble) = (false, trouble);
    }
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

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    #[test]
    fn a_caller_who_comes_while_old_secrets_are_read_again_gets_the_new_ones() {
        let (readings, (begun, has_begun)) = (AtomicU32::new(0), mpsc::channel());
        let load = move || {
            let reading = readings.fetch_add(1, Relaxed);
            if reading == 1 {
                begun.send(()).unwrap();
                thread::sleep(LONGEST_READING / 20);
            }
            Ok(reading.min(1))
        };
        let live = reread(load).unwrap();
        thread::sleep(READ_AGAIN_AFTER);
        thread::scope(|scope| {
            scope.spawn(|| live.get());
            has_begun.recv().unwrap();
            assert_eq!(*live.get(), 1);
        });
    }
}
