//! Writing many files of synthetic rows at once, all or none.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use parking_lot::Mutex;
use skyweave_error::{Error, Result};
use skyweave_formats::write_file;

use crate::watch::{Bar, Watch};
use crate::{signals, terminal};

/// The files written so far. Some of a sky would pass for all of it, so they go unless kept.
pub(super) struct Files {
    paths: Mutex<Vec<PathBuf>>,
    rows: AtomicU64,
    expected_rows: u64,
    bar: Bar,
    watch: Watch,
}

impl Files {
    pub(super) fn new(expected_rows: u64) -> Self {
        signals::defer();
        let (bar, watch) = (Bar::new(), Watch::since(Instant::now(), None));
        Self { paths: Mutex::default(), rows: 0.into(), expected_rows, bar, watch }
    }

    pub(super) fn write_rows(
        &self,
        path: PathBuf,
        batches: impl Iterator<Item = RecordBatch>,
    ) -> Result<()> {
        let counted = batches.inspect(|batch| {
            let rows = batch.num_rows() as u64;
            let rows = self.rows.fetch_add(rows, Relaxed) + rows;
            self.bar.show("making", rows as f64 / self.expected_rows as f64, rows);
        });
        self.write(path, skyweave_synth::schema(), counted)
    }

    pub(super) fn write(
        &self,
        path: PathBuf,
        schema: SchemaRef,
        batches: impl Iterator<Item = RecordBatch>,
    ) -> Result<()> {
        if let Some(folder) = path.parent() {
            fs::create_dir_all(folder).map_err(|cause| Error::writing(folder, &cause))?;
        }
        let unless_interrupted = |batch| match signals::is_interrupted() {
            true => Err(Error::Unavailable("it was interrupted, and no file is kept".into())),
            false => Ok(batch),
        };
        write_file(&path, schema, batches.map(unless_interrupted))?;
        self.paths.lock().push(path);
        Ok(())
    }

    pub(super) fn keep(mut self, folder: &Path) {
        let (files, rows) = (self.paths.get_mut().drain(..).count(), *self.rows.get_mut());
        self.bar.wipe();
        let (rows, folder) = (terminal::rows(rows), folder.display());
        self.watch.summarize(format_args!("wrote {rows} to {files} files under {folder}"));
    }
}

impl Drop for Files {
    fn drop(&mut self) {
        for path in self.paths.get_mut() {
            let _ = fs::remove_file(path);
        }
    }
}
