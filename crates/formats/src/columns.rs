//! Matches the columns of a folder's files by name.

use std::collections::HashMap;

use skyweave_error::{Result, invalid};

use crate::files::InputFile;

/// Where each of the `first` file's columns is in `file`, which must have those and no others.
pub(crate) fn positions(
    (first, first_names): (&InputFile, &[String]),
    (file, names): (&InputFile, &[String]),
) -> Result<Vec<usize>> {
    let mut unclaimed = HashMap::new();
    for (position, name) in names.iter().enumerate() {
        if unclaimed.insert(name, position).is_some() {
            return Err(invalid!("{file} has two columns named `{name}`; rename one"));
        }
    }
    let missing = |name: &str, with: &InputFile, without: &InputFile| {
        invalid!(
            "{with} has a column `{name}` and {without} does not; \
             give every file of a folder the same columns"
        )
    };
    let positions = first_names
        .iter()
        .map(|name| unclaimed.remove(name).ok_or_else(|| missing(name, first, file)))
        .collect::<Result<_>>()?;
    match unclaimed.keys().min() {
        Some(name) => Err(missing(name, file, first)),
        None => Ok(positions),
    }
}
