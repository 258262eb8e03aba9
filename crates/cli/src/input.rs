//! A file or a folder of files, and the columns that were picked for its ids and positions.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use skyweave_batch::{Intake, Purpose};
use skyweave_client::{Input, Layout};
use skyweave_error::{Error, Result};

use crate::terminal;

pub(crate) struct InputFile {
    pub(crate) path: PathBuf,
    pub(crate) input: Input,
    intake: Intake,
}

impl InputFile {
    /// Checks the columns here, because the engine would not know which file to blame.
    pub(crate) fn new(path: &Path, input: Input, purpose: Purpose<'_>) -> Result<Self> {
        let intake = Intake::new(&input.table.schema(), &input.names, purpose)
            .map_err(|error| error.within(path.display()))?;
        Ok(Self { path: path.to_owned(), input, intake })
    }

    pub(crate) fn layout(&self) -> &Arc<Layout> {
        &self.intake.layout
    }

    /// The value of each column of the layout that was given as one number.
    pub(crate) fn constants(&self) -> std::collections::HashMap<usize, f64> {
        self.intake.constants().collect()
    }

    /// The columns of id, RA and declination. There is no id if the rows are to be numbered.
    pub(crate) fn columns(&self) -> (Option<&str>, [&str; 2]) {
        let [id, ra, dec] = self.layout().role_names().unwrap_or_default();
        (self.input.table.schema().index_of(id).is_ok().then_some(id), [ra, dec])
    }

    /// Says which columns were picked, so that a wrong guess is seen.
    pub(crate) fn announce(&self) {
        let (id, [ra, dec]) = self.columns();
        let (path, id) = (self.path.display(), id.unwrap_or("(row number, from 0)"));
        terminal::note(format_args!("{path}: id = {id}, ra = {ra}, dec = {dec}"));
    }

    /// Names this file in `error`, if that is the one check of its columns that follows its rows.
    pub(crate) fn blame(&self, error: Error) -> Error {
        match self.intake.finish() {
            Err(own) if own == error => error.within(self.path.display()),
            _ => error,
        }
    }
}
