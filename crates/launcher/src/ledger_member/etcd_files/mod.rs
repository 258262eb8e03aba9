//! A member's folder: examining what etcd left there, and replacing it with a copy.
//!
//! We read etcd's files ourselves, since etcd tells nothing about them until it has voted.

mod bolt;
mod database;
mod log;
mod replacing;
mod snapshot;

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use ring::digest;
use rustix::io::Errno;
use skyweave_error::{Error, Result};

use self::database::Database;
pub(super) use self::database::Digests;
pub(super) use self::log::{Identity, Position};
use super::alias::PeerUrls;

const LOG: &str = "member/wal";
const SNAPSHOTS: &str = "member/snap";

/// What a disk was found to hold. Nothing on it can tell whether it is old.
pub(super) enum Contents {
    Nothing,
    Damaged(io::Error),
    Intact(Position, Digests),
}

pub(super) struct Disk {
    folder: PathBuf,
}

impl Disk {
    pub(super) fn at(folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder).map_err(|cause| Error::writing(folder, &cause))?;
        Ok(Self::existing(folder))
    }

    pub(super) fn existing(folder: &Path) -> Self {
        Self { folder: folder.to_owned() }
    }

    pub(super) fn data(&self) -> PathBuf {
        self.folder.join("etcd")
    }

    /// Where a copy grows until it is whole.
    fn incoming(&self) -> PathBuf {
        self.folder.join("etcd.incoming")
    }

    /// Which ledger the disk belongs to, if that can be told, and what it holds. First this finishes
    /// or undoes a replacement that was interrupted, so the member must not be running.
    ///
    /// A disk that is not that of the member called `me` counts as damaged, and so does one with a
    /// bad sector. Any other failure to read says nothing about the disk, and is an error.
    pub(super) fn examine(&self, me: &PeerUrls) -> Result<(Option<u64>, Contents)> {
        self.recover().and_then(|()| self.contents(me)).map(|(log, contents)| {
            let ledger = log.identity.map(|identity| identity.ledger);
            (ledger.filter(|_| !matches!(contents, Contents::Nothing)), contents)
        }).map_err(|cause| {
            Error::Unavailable(format!(
                "cannot read the ledger in {} ({cause}), so it was left as it is; check the disk \
                 and the folder's permissions, and start the member again. If the disk has failed \
                 for good, give the member an empty folder",
                self.folder.display()
            ))
        })
    }

    fn contents(&self, me: &PeerUrls) -> io::Result<(log::Summary, Contents)> {
        let mut log = log::Summary::default();
        match self.read(&mut log, me) {
            Err(cause) if is_damage(&cause) => Ok((log, Contents::Damaged(cause))),
            contents => Ok((log, contents?)),
        }
    }

    fn read(&self, log: &mut log::Summary, me: &PeerUrls) -> io::Result<Contents> {
        let (data, snapshots) = (self.data(), self.data().join(SNAPSHOTS));
        if !data.join(LOG).try_exists()? {
            return Ok(Contents::Nothing);
        }
        log.read(&data.join(LOG))?;
        // Term 1 holds only the list of founders: no leader was ever elected.
        if log.end().term <= 1 {
            return Ok(Contents::Nothing);
        }
        let base = snapshot::find(&snapshots, &log.bases())?;
        // etcd may have stopped between receiving a leader's database and moving it into place.
        let received = snapshots.join(format!("{:016x}.snap.db", base.index));
        let mut database = Database::read(&snapshots.join("db"))?;
        if database.applied_index < base.index && received.try_exists()? {
            database = Database::read(&received)?;
        }
        let agree = (base.index..=log.end().index).contains(&database.applied_index);
        require(agree, "the database and the log do not meet")?;
        let mut members = database.members.iter();
        let me = members.find(|listed| me.are_among(&listed.peer_urls));
        let is_mine = me.zip(log.identity).is_none_or(|(me, writer)| me.id == writer.member);
        require(is_mine, "it is a copy of another member's")?;
        Ok(Contents::Intact(log.end(), database.digests))
    }

    /// Fails if no file can be made in the folder, as when an error has left its disk read-only.
    pub(super) fn probe(&self) -> io::Result<()> {
        let probe = self.folder.join("etcd.probe");
        File::create(&probe).and_then(|_| fs::remove_file(probe))
    }

    /// Prepares the files of a member that has heard of no entry at all, for [`Self::adopt`].
    pub(super) fn prepare_empty(&self, identity: Identity) -> Result<()> {
        let prepare = || {
            self.make_incoming()?;
            log::create(&self.incoming().join(LOG), identity, Position::default())?;
            self.sync_incoming()
        };
        prepare().map_err(|cause| Error::writing(&self.folder, &cause))
    }

    /// An empty file for another member's database. The disk is as it was until [`Self::adopt`].
    pub(super) fn receive(&self) -> io::Result<File> {
        self.make_incoming()?;
        File::create(self.incoming().join(SNAPSHOTS).join("db"))
    }

    fn make_incoming(&self) -> io::Result<()> {
        unless_absent(fs::remove_dir_all(self.incoming()))?;
        // Like etcd's own folders, these are for their owner alone.
        for part in [LOG, SNAPSHOTS] {
            DirBuilder::new().recursive(true).mode(0o700).create(self.incoming().join(part))?;
        }
        Ok(())
    }

    /// Gives the received database the files of a member that has applied just what it has, the last
    /// of it in `term`.
    pub(super) fn complete(
        &self,
        identity: Identity,
        members: &[etcd_client::Member],
        term: u64,
    ) -> io::Result<()> {
        let incoming = self.incoming();
        let received = incoming.join(SNAPSHOTS).join("db");
        check_and_remove_digest(&received)?;
        let database = Database::read(&received)?;
        let position = Position { term, index: database.applied_index };
        snapshot::create(&incoming.join(SNAPSHOTS), position, members, &database.etcd_version)?;
        log::create(&incoming.join(LOG), identity, position)?;
        File::open(received)?.sync_all()?;
        self.sync_incoming()
    }

    fn sync_incoming(&self) -> io::Result<()> {
        let sync = |part| File::open(self.incoming().join(part))?.sync_all();
        [SNAPSHOTS, LOG, "member", "."].into_iter().try_for_each(sync)
    }
}

/// etcd ends the stream of its database with a SHA-256 of it, which is not part of the database.
fn check_and_remove_digest(path: &Path) -> io::Result<()> {
    let mut file = File::options().read(true).write(true).open(path)?;
    let bytes = file.metadata()?.len().saturating_sub(digest::SHA256_OUTPUT_LEN as u64);
    let (mut found, mut part) = (digest::Context::new(&digest::SHA256), Vec::new());
    let mut database = (&file).take(bytes);
    while database.by_ref().take(1 << 20).read_to_end(&mut part)? > 0 {
        found.update(&part);
        part.clear();
    }
    let mut sent = Vec::new();
    file.read_to_end(&mut sent)?;
    require(sent == found.finish().as_ref(), "the copy of the database fails its SHA-256")?;
    file.set_len(bytes)
}

/// Whether an error shows that a file is missing, too short, not what etcd wrote, or on a bad sector.
fn is_damage(cause: &io::Error) -> bool {
    matches!(cause.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof | ErrorKind::NotFound)
        || is_disk_fault(cause)
}

/// Whether the device failed, or the file system found its own records wrong. That may pass.
pub(super) fn is_disk_fault(cause: &io::Error) -> bool {
    match Errno::from_io_error(cause) {
        Some(Errno::IO | Errno::BADMSG) => true,
        #[cfg(target_os = "linux")]
        Some(Errno::UCLEAN) => true,
        _ => false,
    }
}

fn require(holds: bool, otherwise: &str) -> io::Result<()> {
    holds.then_some(()).ok_or_else(|| damage(otherwise))
}

fn damage(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, what)
}

fn write_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}

fn unless_absent(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|cause| if cause.kind() == ErrorKind::NotFound { Ok(()) } else { Err(cause) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_refused_unless_it_ends_with_its_own_digest() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, database) = (Disk::at(folder.path()).unwrap(), vec![7; 3 << 19]);
        let sent = [&database, digest::digest(&digest::SHA256, &database).as_ref()].concat();
        let flipped = [&[6], &sent[1..]].concat();
        for wrong in [&flipped, &sent[..sent.len() - 1], &sent[..5]] {
            disk.receive().unwrap().write_all(wrong).unwrap();
            let refusal = disk.complete(Identity { member: 1, ledger: 1 }, &[], 2).unwrap_err();
            assert!(refusal.to_string().contains("SHA-256"), "{refusal}");
        }
        disk.receive().unwrap().write_all(&sent).unwrap();
        let received = disk.incoming().join(SNAPSHOTS).join("db");
        check_and_remove_digest(&received).unwrap();
        assert!(fs::read(received).unwrap() == database);
    }
}
