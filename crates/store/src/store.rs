//! The store: opening it, and adding to it.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};

use crate::folder::Folder;
use crate::label::{Label, forget_unclaimed_id, is_sign_of_use, owner_of};
use crate::packs::Packs;
use crate::reserve::{Fill, Need, Reserve};
use crate::scrub::Scrub;
use crate::watchdog::unwritable;
use crate::{Access, ClusterId, Disk, DiskId, Epoch, NewSegment, Packing, SegmentId, StagingId};

const POSITION_FILE: &str = "highest-position";

/// The segments on one disk.
pub struct Store {
    pub(crate) packs: Arc<Packs>,
    pub(crate) scrub: Mutex<Scrub>,
    pub(crate) sweeping: Mutex<()>,
    noting_position: Mutex<()>,
    reserve: Reserve,
}

/// How much a store holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The size of all packs.
    pub stored_bytes: u64,
    /// How much more can be staged, which leaves the disk's reserve.
    pub free_bytes: u64,
    /// The size of the packs that no scrub has reached since opening, or since their files changed.
    pub unchecked_bytes: u64,
    /// How much more a rewrite can take. That includes most of the reserve.
    #[serde(default)]
    pub spare_bytes: u64,
}

/// What the name of a pack says of it.
pub struct PackFile {
    /// The name.
    pub name: String,
    /// The segments that may be in it.
    pub span: RangeInclusive<SegmentId>,
    /// Whether its bytes say so too, as those of commit 5aa71dc do not.
    pub is_signed: bool,
}

impl Store {
    /// Opens the store in `folder`, which is made if need be.
    ///
    /// If it `is_shared` with other processes, each miss costs a listing of the folder.
    pub fn open(folder: &Path, is_shared: bool) -> Result<Self> {
        Self::on(Arc::new(Folder::open(folder, is_shared, Access::default())?))
    }

    /// Opens the shared folder of an embedded store, whose new files get this `access`.
    pub fn open_embedded(folder: &Path, access: Access) -> Result<Self> {
        Self::on(Arc::new(Folder::open(folder, true, access)?))
    }

    /// The same for a store that will not outlive this process. Nothing in it is ever synced.
    pub fn open_temporary(folder: &Path) -> Result<Self> {
        Self::on(Arc::new(Folder::open(folder, true, Access::default())?.without_syncs()))
    }

    /// Whether `folder` is absent, or shows no sign of having been used. This changes nothing.
    pub fn is_blank(folder: &Path) -> io::Result<bool> {
        let files = match std::fs::read_dir(folder) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(true),
            files => files?,
        };
        for file in files {
            let name = file?.file_name();
            if name == POSITION_FILE || is_sign_of_use(&name.to_string_lossy()) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether it is an embedded store's, which other processes may use too.
    pub fn is_shared(&self) -> bool {
        self.packs.disk.is_shared()
    }

    /// Opens the store of a node, which has `folder` to itself. Until a cluster has claimed the disk,
    /// it gets a new id each time, so that machines which were made from one image share none.
    /// It serves no unsigned pack's segments until they are [proven](Self::prove).
    pub fn open_for_node(folder: &Path) -> Result<Self> {
        let disk = Folder::open(folder, false, Access::default())?;
        forget_unclaimed_id(&disk).map_err(|cause| unwritable(folder, &cause))?;
        let store = Self::on(Arc::new(disk))?;
        store.packs.demands_proof.store(true, Relaxed);
        // Without a list, all the packs are checked.
        let _ = store.trust_vouched_packs(Self::BYTES_CHECKED_AT_START);
        Ok(store)
    }

    /// Opens the store on `disk`.
    pub fn on(disk: Arc<dyn Disk>) -> Result<Self> {
        let label = Label::read(&*disk)?;
        let packs =
            Arc::new(Packs::on(disk.clone(), label).map_err(|cause| unlisted(&*disk, &cause))?);
        Ok(Self {
            packs,
            scrub: Mutex::default(),
            sweeping: Mutex::default(),
            noting_position: Mutex::default(),
            reserve: Reserve::default(),
        })
    }

    /// The cluster that has claimed the disk, if any has.
    pub fn owner(&self) -> Result<Option<ClusterId>> {
        owner_of(&*self.packs.disk).map_err(|cause| unlisted(&*self.packs.disk, &cause))
    }

    /// Which disk this is.
    pub fn disk(&self) -> DiskId {
        self.packs.label.id
    }

    /// Labels a new disk as this node's for good, and refuses one that is another's, even
    /// if it has taken this one's place since the store was opened.
    pub fn claim(&self, cluster: ClusterId, node: &str) -> Result<()> {
        self.packs.label.claim(&*self.packs.disk, cluster, node)
    }

    /// Whether any cluster has claimed the disk.
    pub fn is_claimed(&self) -> Result<bool> {
        self.packs.label.is_claimed(&*self.packs.disk)
    }

    fn confirm_label(&self) -> Result<()> {
        self.packs.label.restore(&*self.packs.disk)
    }

    /// Writes segments, even those that are here. When this returns, they survive a loss of power.
    ///
    /// No sweep with a fence at or before `epoch` touches them.
    pub fn stage(&self, epoch: Epoch, segments: &[(SegmentId, RecordBatch)]) -> Result<()> {
        self.stage_as(Packing::Quick, epoch, segments)
    }

    /// The same as [`Store::stage`], with a choice of whether to compress them.
    pub fn stage_as(
        &self,
        packing: Packing,
        epoch: Epoch,
        segments: &[(SegmentId, RecordBatch)],
    ) -> Result<()> {
        let new = segments.iter().map(|(id, rows)| (*id, NewSegment::Rows(rows.clone(), packing)));
        self.stage_each(Need::Adding, epoch, &Vec::from_iter(new)).map(drop)
    }

    /// The same for segments that each say how they are to be stored. Gives the size of their files.
    pub fn stage_each(
        &self,
        need: Need,
        epoch: Epoch,
        segments: &[(SegmentId, NewSegment)],
    ) -> Result<u64> {
        let disk = &*self.packs.disk;
        let failed = |path: &Path, cause| match unwritable(path, &cause) {
            // The path is not the caller's to mend.
            Error::InvalidInput(message) => Error::unavailable(message),
            other => other,
        };
        self.confirm_label()?;
        let bytes: usize = segments.iter().map(|(_, rows)| rows.bytes()).sum();
        let room = self.reserve.promise(need, bytes as u64, || self.fill());
        let _room = room.map_err(|cause| failed(disk.path(), cause))?;

        let unique: BTreeMap<_, _> = segments.iter().map(|(id, rows)| (*id, rows)).collect();
        let mut drafts = self.packs.drafts();
        for group in Vec::from_iter(unique).chunk_by(|a, b| a.0.staging == b.0.staging) {
            let (first, last) = (group[0].0, group[group.len() - 1].0);
            let name = self.packs.fresh_name(first.staging, first.number..=last.number, epoch);
            let written = drafts.write(name, |pack| {
                group.iter().try_for_each(|(id, rows)| pack.encode(id.number, rows))
            });
            written.map_err(|cause| failed(&disk.path().join(name.to_string()), cause))?;
        }
        // The folder may have been emptied or swapped since the first look.
        self.confirm_label()?;
        drafts.publish().map_err(|cause| failed(disk.path(), cause))
    }

    fn fill(&self) -> io::Result<Fill> {
        Ok(Fill::new(self.packs.disk.space()?, || self.packs.bytes(|_| true)))
    }

    /// Whether a write has found no room, and still would.
    pub fn is_short_of_room(&self) -> bool {
        self.reserve.is_short(|| self.fill())
    }

    /// Deletes the segments of a staging whose commit has become impossible.
    pub fn discard(&self, staging: StagingId) {
        for name in self.packs.names_of(staging) {
            // A pack that cannot be deleted only wastes space, and a sweep finds it again.
            let _ = self.packs.remove(name);
        }
    }

    /// Every pack that is here.
    pub fn files(&self) -> Vec<PackFile> {
        let names = self.packs.names().into_iter();
        names
            .map(|name| PackFile {
                name: name.to_string(),
                span: name.span(),
                is_signed: name.signer().is_some(),
            })
            .collect()
    }

    /// How much is here, and how much room is left.
    pub fn usage(&self) -> Usage {
        let stored_bytes = self.packs.bytes(|_| true);
        let fill = Fill::new(self.packs.disk.space().unwrap_or_default(), || stored_bytes);
        Usage {
            stored_bytes,
            free_bytes: fill.room_bytes(Need::Adding),
            unchecked_bytes: self.packs.bytes(|notes| notes.is_unchecked),
            spare_bytes: fill.room_bytes(Need::Rewriting),
        }
    }

    /// A position that the ledger is known to have reached. A ledger behind it has lost commits.
    pub fn highest_position(&self) -> u64 {
        self.read_highest_position().unwrap_or(0)
    }

    /// The same, for a caller who has no other witness, and so must hear of a failure to read it.
    pub fn read_highest_position(&self) -> Result<u64> {
        let _alone = self.noting_position.lock();
        self.stored_position().map_err(|cause| {
            let path = self.packs.disk.path().join(POSITION_FILE);
            Error::unavailable(format!("cannot read {} ({cause}); check the disk", path.display()))
        })
    }

    /// Remembers that the ledger has reached `position`. This is a last defence, so it is not synced.
    pub fn note_position(&self, position: u64) {
        let _alone = self.noting_position.lock();
        if position > self.stored_position().unwrap_or(0)
            && self.confirm_label().is_ok()
            && let Ok(file) = self.packs.disk.create(POSITION_FILE)
            && self.confirm_label().is_ok()
        {
            let _ = file.write_at(&seal(position), 0);
        }
    }

    /// The file is not synced, so after a loss of power it may be absent, short or torn. That gives 0.
    fn stored_position(&self) -> io::Result<u64> {
        let mut bytes = seal(0);
        match self.packs.disk.open(POSITION_FILE).and_then(|file| file.read_at(&mut bytes, 0)) {
            Err(cause)
                if matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) =>
            {
                return Ok(0);
            }
            read => read?,
        }
        let position = u64::from_le_bytes(bytes.as_chunks().0[0]);
        Ok(if self.confirm_label().is_ok() && seal(position) == bytes { position } else { 0 })
    }

    /// As [`Store::note_position`], but this outlasts a loss of power, or else fails.
    pub fn keep_position(&self, position: u64) -> Result<()> {
        self.note_position(position);
        let disk = &self.packs.disk;
        let keep = || {
            if self.highest_position() < position {
                return Err(io::Error::other("the position was not stored"));
            }
            disk.open(POSITION_FILE)?.sync()?;
            disk.sync_folder()
        };
        keep().map_err(|cause| Error::writing(&disk.path().join(POSITION_FILE), &cause))
    }

    pub(crate) fn list(&self) -> Result<()> {
        self.packs.list().map_err(|cause| unlisted(&*self.packs.disk, &cause))
    }
}

/// A position and its checksum, in eight bytes each.
fn seal(position: u64) -> Vec<u8> {
    let mut bytes = position.to_le_bytes().to_vec();
    bytes.extend(u64::from(crc32fast::hash(&bytes)).to_le_bytes());
    bytes
}

fn unlisted(disk: &dyn Disk, cause: &io::Error) -> Error {
    Error::unavailable(format!("cannot list {} ({cause}); check the disk", disk.path().display()))
}
