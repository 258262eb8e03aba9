//! Keeping out of a store whoever cannot see the locks of those who are using it.
//!
//! Some network file systems keep each machine's locks to itself. Two machines would then both write
//! to the ledger at once, and each would delete the other's new files as garbage. So every user leaves
//! an empty file in the store's folder, whose name says how far its locks reach. It then lists the
//! folder, and leaves again if anybody's reach differs. Of two who come at once, at least one sees the other.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{major, minor};
use skyweave_error::{Error, Result};
use skyweave_store::{Access, fresh_id};

use crate::{LEDGER_FILE, SEGMENTS_FOLDER, unreadable};

/// A file's name is this, the reach, a random id and the host's name, with a dot after each.
const PREFIX: &str = "in-use.";

/// The reach of locks that the file system shows to all its users.
const EVERYWHERE: &str = "shared";

/// Says that this process uses a store, until it is dropped.
pub(crate) struct Presence {
    file: PathBuf,
    process: u32,
}

impl Presence {
    /// Fails if the store in `folder` has a user whose locks this process cannot see. The caller holds
    /// the store's lock. If it `is_alone` by that, the files that killed processes have left are deleted.
    pub(crate) fn announce(folder: &Path, access: Access, is_alone: bool) -> Result<Self> {
        let (reach, host) = (reach_of_locks(folder), kernel_says("hostname").replace('/', "-"));
        let file = folder.join(format!("{PREFIX}{reach}.{}.{host}", fresh_id().simple()));
        let ours = Self { file, process: std::process::id() };
        // A store on a full disk must be able to make room, unless nothing else would protect it.
        if let Err(cause) = access.open(File::options().write(true), &ours.file)
            && reach != EVERYWHERE
        {
            return Err(Error::writing(folder, &cause));
        }
        for entry in fs::read_dir(folder).map_err(|cause| unreadable(folder, &cause))? {
            let entry = entry.map_err(|cause| unreadable(folder, &cause))?;
            let (path, name) = (entry.path(), entry.file_name());
            let parts = name.to_str().and_then(|name| name.strip_prefix(PREFIX));
            let parts = Vec::from_iter(parts.into_iter().flat_map(|parts| parts.splitn(3, '.')));
            let ([their_reach, _, their_host], false) = (&parts[..], path == ours.file) else {
                continue;
            };
            if *their_reach != reach && !(*their_host == host && is_from_before_boot(&path)) {
                return Err(Error::unavailable(format!(
                    "the store is in use on {their_host}, and its file system does not share locks between there and here, \
                     so to use it here too would ruin it. Close it there first, or run `skyweave serve` there and connect to that. \
                     If nothing uses it there any more, delete {}",
                    path.display()
                )));
            }
            if is_alone {
                let _ = fs::remove_file(path);
            }
        }
        Ok(ours)
    }
}

impl Drop for Presence {
    fn drop(&mut self) {
        // A forked child must leave its parent's file alone.
        if self.process == std::process::id() {
            let _ = fs::remove_file(&self.file);
        }
    }
}

/// A name that is the same for just those who see each other's locks on the store in `folder`.
fn reach_of_locks(folder: &Path) -> String {
    let mounts = fs::read("/proc/self/mountinfo").unwrap_or_default();
    let mounts = String::from_utf8_lossy(&mounts);
    // Either part may be a link to another file system.
    let parts = [folder.to_owned(), folder.join(SEGMENTS_FOLDER), folder.join(LEDGER_FILE)];
    let mut devices = parts.iter().filter_map(|part| Some(part.metadata().ok()?.dev()));
    let is_local = |&id: &u64| has_local_locks(&mounts, &format!("{}:{}", major(id), minor(id)));
    match devices.find(is_local) {
        Some(device) => format!("{}-{device}", kernel_says("random/boot_id")),
        None => EVERYWHERE.to_owned(),
    }
}

/// Whether the `mounts` show that others may reach the files on `device` without seeing its locks.
fn has_local_locks(mounts: &str, device: &str) -> bool {
    let mut lines = mounts.lines().filter(|line| line.split(' ').nth(2) == Some(device));
    let Some((_, about)) = lines.next().and_then(|line| line.split_once(" - ")) else {
        return false;
    };
    let (kind, options) = (about.split(' ').next(), about.rsplit([' ', ',']));
    let has = |wanted: &[&str]| options.clone().any(|option| wanted.contains(&option));
    match kind.unwrap_or_default() {
        "nfs" | "nfs4" => {
            has(&["nolock", "local_lock=all", "local_lock=flock", "local_lock=posix"])
        }
        "cifs" | "smb3" => has(&["nobrl"]),
        "lustre" => !has(&["flock"]),
        "gfs2" | "ocfs2" => has(&["localflocks"]),
        "fuse.glusterfs" | "fuse.ceph-fuse" => false,
        // These may be set up to share their locks, but do not say whether they are.
        "9p" | "afs" | "beegfs" | "fuse" | "pvfs2" | "vboxsf" | "virtiofs" => true,
        other => other.starts_with("fuse."),
    }
}

fn is_from_before_boot(path: &Path) -> bool {
    let uptime = fs::read_to_string("/proc/uptime").unwrap_or_default();
    let uptime = uptime.split('.').next().and_then(|seconds| seconds.parse::<u64>().ok());
    let age =
        path.metadata().and_then(|file| file.modified()).ok().and_then(|at| at.elapsed().ok());
    age.zip(uptime).is_some_and(|(age, uptime)| age > Duration::from_secs(uptime + 1))
}

fn kernel_says(what: &str) -> String {
    fs::read_to_string(Path::new("/proc/sys/kernel").join(what)).unwrap_or_default().trim().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mounts_kind_and_options_say_whether_its_locks_are_local() {
        let cases = [
            ("ext4 /dev/sda1 rw,relatime", false),
            ("fuseblk /dev/sdb1 rw,user_id=0", false),
            ("nfs4 files:/home rw,vers=4.2,hard,local_lock=none,addr=10.0.0.1", false),
            ("nfs files:/home rw,vers=3,hard,nolock,local_lock=all,addr=10.0.0.1", true),
            ("nfs4 files:/home rw,vers=4.1,local_lock=flock", true),
            ("nfs files:/home rw,vers=3,local_lock=posix", true),
            ("lustre 10.0.0.1@tcp:/scratch rw,flock,lazystatfs", false),
            ("lustre 10.0.0.1@tcp:/scratch rw,localflock,lazystatfs", true),
            ("cifs //files/home rw,vers=3.1.1", false),
            ("cifs //files/home rw,vers=3.1.1,nobrl", true),
            ("fuse.sshfs vera@files:/home rw,user_id=1000", true),
        ];
        for (mount, is_local) in cases {
            let mounts = format!(
                "21 1 0:5 / /other rw - 9p host rw\n36 1 0:52 / /my\\040data rw shared:7 - {mount}\n"
            );
            assert_eq!(has_local_locks(&mounts, "0:52"), is_local, "{mount}");
        }
    }
}
