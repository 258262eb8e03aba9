//! Makes sure that the ids of a matched table lead back to its rows, if the caller named none.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::mem::take;

use skyweave_batch::{IdSurvey, row_number_name};
use skyweave_error::{Error, Result};

use crate::Input;

impl Input {
    /// The same table with its roles settled, for a match. A column that is taken for the ids by its
    /// name is read, and the rows are numbered instead if a value is missing or repeated.
    ///
    /// The table must be one that can be read again.
    pub fn with_sound_ids(mut self) -> Result<Self> {
        let schema = self.table.schema();
        if self.names.id.is_none() {
            let guess = self.names.guessed_id(&schema).map(|column| schema.field(column).name());
            self.names.id = Some(match guess {
                Some(name) if self.has_sound_ids_in(name)? => name.clone(),
                _ => row_number_name(&schema),
            });
        }
        Ok(self)
    }

    fn has_sound_ids_in(&self, name: &str) -> Result<bool> {
        if leaves_nothing_to_guess(name) {
            return Ok(true);
        }
        let no_room = |cause| Error::writing(&std::env::temp_dir(), &cause);
        let (mut survey, mut runs) = (IdSurvey::default(), Vec::new());
        for batch in self.table.select(&[name])?.read()? {
            if !survey.add(batch?.column(0))? {
                return Ok(false);
            } else if survey.is_full() {
                let Some(hashes) = take(&mut survey).finish() else { return Ok(false) };
                runs.push(write_run(&hashes).map_err(no_room)?);
            }
        }
        let Some(hashes) = survey.finish() else { return Ok(false) };
        if !runs.is_empty() {
            runs.push(write_run(&hashes).map_err(no_room)?);
        }
        are_disjoint(runs).map_err(no_room)
    }
}

/// Whether a column with this `name` has the ids whatever its values are. They may repeat, and a null is refused.
pub(crate) fn leaves_nothing_to_guess(name: &str) -> bool {
    name == "id"
}

/// Keeps sorted `hashes` in a temporary file.
fn write_run(hashes: &[u64]) -> io::Result<BufReader<File>> {
    let mut out = BufWriter::new(tempfile::tempfile()?);
    hashes.iter().try_for_each(|hash| out.write_all(&hash.to_le_bytes()))?;
    let mut file = out.into_inner()?;
    file.rewind().map(|()| BufReader::new(file))
}

/// Whether no hash is in two of the `runs`.
fn are_disjoint(mut runs: Vec<BufReader<File>>) -> io::Result<bool> {
    let (mut heads, count) = (BinaryHeap::new(), runs.len());
    let mut next = |run: usize| {
        let mut bytes = [0; 8];
        if runs[run].fill_buf()?.is_empty() {
            return Ok(None);
        }
        runs[run].read_exact(&mut bytes).map(|()| Some(Reverse((u64::from_le_bytes(bytes), run))))
    };
    for run in 0..count {
        heads.extend(next(run)?);
    }
    let mut last = None;
    while let Some(Reverse((hash, run))) = heads.pop() {
        if last.replace(hash) == Some(hash) {
            return Ok(false);
        }
        heads.extend(next(run)?);
    }
    Ok(true)
}
