//! Pausing a member while its disk is nearly full, for etcd dies of a write that finds no room.
//!
//! To the others a paused member is only a silent one, and it goes on by itself when there is room
//! again. The guard is the member's child, so that the member's own process can be etcd itself.
//! For the same reason it is the guard that deletes the member's old data once the new has served.

use std::path::Path;
use std::thread;
use std::time::Duration;

use rustix::fs::statvfs;
use rustix::process::{Pid, Signal, getppid, kill_process};

use super::disk::Disk;
use super::hang_up;

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// etcd sets aside each 64 MB file of its log in one go.
const PAUSE_BELOW_BYTES: u64 = 72 << 20;
const RESUME_ABOVE_BYTES: u64 = 80 << 20;

/// Guards the member whose folder is `dir`, for as long as that is this process's `parent`.
pub fn guard(dir: &Path, parent: u32) {
    hang_up::ignore();
    let Some(member) = i32::try_from(parent).ok().and_then(Pid::from_raw) else { return };
    // Deleting can be slow, and must not delay a pause. This thread ends with the process.
    let folder = dir.to_owned();
    thread::spawn(move || release_old_data(&folder));
    let mut is_paused = false;
    while getppid() == Some(member) {
        let free_bytes = statvfs(dir).ok().filter(|disk| disk.f_blocks > 0);
        let free_bytes = free_bytes.map_or(u64::MAX, |disk| disk.f_bavail * disk.f_frsize);
        if free_bytes < PAUSE_BELOW_BYTES {
            let _ = kill_process(member, Signal::STOP);
            if !std::mem::replace(&mut is_paused, true) {
                tracing::error!(free_bytes, "the disk is nearly full; paused until there is room");
            }
        } else if is_paused && free_bytes > RESUME_ABOVE_BYTES {
            is_paused = kill_process(member, Signal::CONT).is_err();
            tracing::info!(free_bytes, "there is room on the disk again");
        }
        set_aside(&dir.join("etcd/member/snap/db"));
        thread::sleep(LOOK_EVERY);
    }
}

fn release_old_data(dir: &Path) {
    let disk = Disk::existing(dir);
    loop {
        // Whatever fails now is tried again, and reported by the member's next start if it lasts.
        let _ = disk.release_previous();
        thread::sleep(LOOK_EVERY);
    }
}

/// Gives the database room to grow into, for a disk can fill between two looks.
#[cfg(target_os = "linux")]
fn set_aside(database: &Path) {
    use rustix::fs::{FallocateFlags, fallocate};
    use std::os::unix::fs::MetadataExt;

    const AHEAD_BYTES: u64 = 16 << 20;
    let Ok(now) = database.metadata() else { return };
    if now.blocks() * 512 < now.len() + AHEAD_BYTES / 2
        && let Ok(file) = std::fs::File::options().write(true).open(database)
    {
        let _ = fallocate(file, FallocateFlags::KEEP_SIZE, 0, now.len() + AHEAD_BYTES);
    }
}

#[cfg(not(target_os = "linux"))]
fn set_aside(_: &Path) {}
