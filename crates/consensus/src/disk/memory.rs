//! A disk in memory for simulations, which can be slow, full, copied, damaged and robbed of power.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::Disk;

/// A loss of power keeps or loses each stretch of this many bytes that was not synced.
const SECTOR_BYTES: usize = 64;

/// A [`Disk`] for simulations. Its clones are the same disk.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Contents>>);

#[derive(Clone, Default)]
struct Contents {
    files: BTreeMap<String, File>,
    delay: Duration,
    name_delay: Duration,
    room_bytes: Option<usize>,
    /// How many more steps are taken before the disk halts, and whether one has then been tried.
    halt: Option<(usize, bool)>,
    is_full: bool,
    is_stuck: bool,
    is_frozen: bool,
    last_missed: Option<String>,
}

#[derive(Clone, Default)]
struct File {
    bytes: Vec<u8>,
    /// Where there have been writes since the last sync, and what was there before each.
    unsynced: Vec<(usize, Vec<u8>)>,
}

impl MemoryDisk {
    /// Another disk with the same files, as a snapshot of a volume would be.
    #[must_use]
    pub fn copy(&self) -> Self {
        let files = self.0.lock().files.clone();
        Self(Arc::new(Mutex::new(Contents { files, ..Contents::default() })))
    }

    /// Makes every sync take this long.
    pub fn set_delay(&self, delay: Duration) {
        self.0.lock().delay = delay;
    }

    /// Makes a new or replaced file take this much longer, as the sync of its folder does.
    pub fn set_name_delay(&self, delay: Duration) {
        self.0.lock().name_delay = delay;
    }

    /// Refuses any new file with which the files would take more than this.
    pub fn set_room(&self, room_bytes: Option<usize>) {
        self.0.lock().room_bytes = room_bytes;
    }

    /// Lets so many more changes and syncs through, and holds up all later ones for ever.
    pub fn halt_after(&self, steps: usize) {
        self.0.lock().halt = Some((steps, false));
    }

    /// Whether [`Self::halt_after`] has held something up.
    pub fn has_halted(&self) -> bool {
        self.0.lock().halt.is_some_and(|(_, has_halted)| has_halted)
    }

    /// Makes every write fail, or succeed again.
    pub fn set_full(&self, is_full: bool) {
        self.0.lock().is_full = is_full;
    }

    /// Makes every sync wait, or go on again.
    pub fn set_stuck(&self, is_stuck: bool) {
        self.0.lock().is_stuck = is_stuck;
    }

    /// Makes every change wait, even one that is not synced, or go on again.
    pub fn set_frozen(&self, is_frozen: bool) {
        self.0.lock().is_frozen = is_frozen;
    }

    /// Undoes each sector of the unsynced writes of which `is_lost` says so.
    pub fn lose_power(&self, mut is_lost: impl FnMut() -> bool) {
        for File { bytes, unsynced } in self.0.lock().files.values_mut() {
            for (offset, before) in unsynced.drain(..).rev() {
                let now = bytes.get_mut(offset..).unwrap_or_default().chunks_mut(SECTOR_BYTES);
                for (now, before) in now.zip(before.chunks(SECTOR_BYTES)).filter(|_| is_lost()) {
                    now.iter_mut().zip(before).for_each(|(now, before)| *now = *before);
                }
            }
        }
    }

    /// Flips a bit in a part of a file that is in use. `choose` gives a number below its argument.
    pub fn flip_a_bit(&self, mut choose: impl FnMut(usize) -> usize) {
        let mut contents = self.0.lock();
        let files = contents.files.values_mut().map(|file| &mut file.bytes);
        let mut used = Vec::from_iter(files.filter_map(|bytes| {
            let last = bytes.iter().rposition(|byte| *byte != 0)?;
            Some(&mut bytes[..=last])
        }));
        if !used.is_empty() {
            let bytes = used.swap_remove(choose(used.len()));
            bytes[choose(bytes.len())] ^= 1 << choose(8);
        }
    }

    /// How much its files take.
    pub fn bytes_used(&self) -> usize {
        self.0.lock().files.values().map(|file| file.bytes.len()).sum()
    }

    /// The last file that could not be deleted, such as the one that a member wants a person to create.
    pub fn last_missed(&self) -> Option<String> {
        self.0.lock().last_missed.clone()
    }

    async fn step(&self) {
        while self.0.lock().is_frozen {
            sleep(Duration::from_millis(100)).await;
        }
        if let Some((steps, has_halted)) = &mut self.0.lock().halt {
            (*steps, *has_halted) = (steps.saturating_sub(1), *steps == 0);
        }
        if self.has_halted() {
            std::future::pending().await
        }
    }

    async fn sync(&self) -> io::Result<()> {
        self.step().await;
        while self.0.lock().is_stuck {
            sleep(Duration::from_millis(100)).await;
        }
        let delay = self.0.lock().delay;
        if !delay.is_zero() {
            sleep(delay).await;
        }
        if self.0.lock().is_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn with<T>(&self, name: &str, work: impl FnOnce(&mut File) -> T) -> io::Result<T> {
        self.0.lock().files.get_mut(name).map(work).ok_or(io::ErrorKind::NotFound.into())
    }
}

#[async_trait]
impl Disk for MemoryDisk {
    fn describe(&self, name: &str) -> String {
        name.into()
    }

    async fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().files.keys().cloned().collect())
    }

    async fn read(&self, name: &str, most_bytes: usize) -> io::Result<Vec<u8>> {
        self.with(name, |file| file.bytes[..most_bytes.min(file.bytes.len())].to_vec())
    }

    async fn create(&self, name: &str, bytes: usize) -> io::Result<()> {
        self.replace(name, vec![0; bytes]).await
    }

    async fn write(
        &self,
        name: &str,
        offset: usize,
        bytes: Vec<u8>,
        syncs: bool,
    ) -> io::Result<()> {
        self.step().await;
        self.with(name, |file| {
            let end = offset + bytes.len();
            file.bytes.resize(file.bytes.len().max(end), 0);
            file.unsynced.push((offset, file.bytes[offset..end].to_vec()));
            file.bytes[offset..end].copy_from_slice(&bytes);
        })?;
        if syncs {
            self.sync().await?;
            self.with(name, |file| file.unsynced.clear())?;
        }
        Ok(())
    }

    async fn replace(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        self.sync().await?;
        let Contents { name_delay, room_bytes, .. } = *self.0.lock();
        if room_bytes.is_some_and(|room| self.bytes_used() + bytes.len() > room) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.0.lock().files.insert(name.into(), File { bytes, unsynced: Vec::new() });
        self.step().await;
        if !name_delay.is_zero() {
            sleep(name_delay).await;
        }
        Ok(())
    }

    async fn shorten(&self, name: &str, bytes: usize) -> io::Result<()> {
        self.step().await;
        self.with(name, |file| file.bytes.truncate(bytes))
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.step().await;
        let mut contents = self.0.lock();
        contents.files.remove(name).map(drop).ok_or_else(|| {
            contents.last_missed = Some(name.into());
            io::ErrorKind::NotFound.into()
        })
    }
}
