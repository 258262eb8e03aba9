//! A person's word that most of the ledger's disks are lost, which holds for one start only.
//!
//! The flag that names them cannot be that word, for it may be left on. At the next loss of power,
//! those members would be given up again just for being slow to boot, and acknowledged writes with them.
//! So a person must also create a file, whose name is new at every start of the member.

use std::fs;
use std::path::{Path, PathBuf};

use uuid::Uuid;

pub(super) struct Consent {
    /// None once it has been created.
    file: Option<PathBuf>,
}

impl Consent {
    pub(super) fn in_folder(folder: &Path) -> Self {
        let name = format!("accept-loss-{:08x}", Uuid::new_v4().as_fields().0);
        let folder = std::path::absolute(folder).unwrap_or_else(|_| folder.to_owned());
        Self { file: Some(folder.join(name)) }
    }

    /// The file that a person has yet to create, or None if that has been done.
    pub(super) fn awaited_file(&mut self) -> Option<&Path> {
        self.file.take_if(|file| fs::remove_file(file).is_ok());
        self.file.as_deref()
    }
}
