//! Makes sure that the ids of a matched table lead back to its rows, if the caller named none.

use skyweave_batch::{IdSurvey, row_number_name};
use skyweave_error::Result;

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
        // This name leaves nothing to guess. Its ids may repeat, and a null among them is refused.
        if name == "id" {
            return Ok(true);
        }
        let mut survey = IdSurvey::default();
        for batch in self.table.select(&[name])?.read()? {
            if !survey.add(batch?.column(0))? {
                return Ok(false);
            }
        }
        Ok(survey.finish())
    }
}
