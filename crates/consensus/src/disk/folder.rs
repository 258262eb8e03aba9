//! A real folder. Every call runs on another thread, so a slow disk holds up no heartbeat.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once};

use async_trait::async_trait;

use super::Disk;

/// A [`Disk`] that is a folder. The folder is made when it is first written to.
pub struct Folder {
    path: PathBuf,
    /// Whoever made the folder may not have synced its name, so that precedes the first new file.
    name_sync: Arc<Once>,
}

impl Folder {
    /// The folder at `path`, which need not exist yet.
    pub fn new(path: &Path) -> io::Result<Self> {
        Ok(Self { path: std::path::absolute(path)?, name_sync: Arc::new(Once::new()) })
    }

    async fn with<T: Send + 'static>(
        &self,
        name: &str,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let path = self.path.join(name);
        tokio::task::spawn_blocking(move || work(&path)).await.map_err(io::Error::other)?
    }
}

fn write_new(path: &Path, bytes: &[u8], name_sync: &Once) -> io::Result<()> {
    if let Some(folder) = path.parent().filter(|folder| !folder.exists()) {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        sync_name(folder)?;
    }
    // A member need not have the right to read the folder above its own.
    name_sync.call_once(|| drop(File::open(path.with_file_name("..")).map(|up| up.sync_all())));
    let mut file =
        OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    let written = file.write_all(bytes).and_then(|()| file.sync_all());
    // Half a file would only take the last of a full disk's room.
    written.inspect_err(|_| drop(fs::remove_file(path)))
}

fn sync_name(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

#[async_trait]
impl Disk for Folder {
    fn describe(&self, name: &str) -> String {
        self.path.join(name).display().to_string()
    }

    async fn list(&self) -> io::Result<Vec<String>> {
        self.with("", |folder| match fs::read_dir(folder) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            files => files?.map(|file| Ok(file?.file_name().to_string_lossy().into())).collect(),
        })
        .await
    }

    async fn read(&self, name: &str, most_bytes: usize) -> io::Result<Vec<u8>> {
        self.with(name, move |path| {
            let (file, mut bytes) = (File::open(path)?, Vec::new());
            // The kernel's copy would hide a sector that has gone bad.
            #[cfg(target_os = "linux")]
            let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
            file.take(most_bytes as u64).read_to_end(&mut bytes).map(|_| bytes)
        })
        .await
    }

    async fn create(&self, name: &str, bytes: usize) -> io::Result<()> {
        let name_sync = self.name_sync.clone();
        self.with(name, move |path| {
            write_new(path, &vec![0; bytes], &name_sync).and_then(|()| sync_name(path))
        })
        .await
    }

    async fn write(
        &self,
        name: &str,
        offset: usize,
        bytes: Vec<u8>,
        syncs: bool,
    ) -> io::Result<()> {
        self.with(name, move |path| {
            // A file that was kept open would go on taking writes after it had been deleted.
            let file = OpenOptions::new().write(true).open(path)?;
            file.write_all_at(&bytes, offset as u64)?;
            if syncs { file.sync_data() } else { Ok(()) }
        })
        .await
    }

    async fn replace(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        let name_sync = self.name_sync.clone();
        self.with(name, move |path| {
            let draft = path.with_extension("new");
            write_new(&draft, &bytes, &name_sync)?;
            fs::rename(draft, path).and_then(|()| sync_name(path))
        })
        .await
    }

    async fn shorten(&self, name: &str, bytes: usize) -> io::Result<()> {
        self.with(name, move |path| {
            OpenOptions::new().write(true).open(path)?.set_len(bytes as u64)
        })
        .await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.with(name, |path| fs::remove_file(path)).await
    }
}
