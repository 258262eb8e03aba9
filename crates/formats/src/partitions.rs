//! The columns that Hive partitioning keeps in the names of folders, as in `band=g/part-0.parquet`.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, StringArray};
use arrow::datatypes::{DataType, Field};
use percent_encoding::percent_decode_str;

use crate::csv::{Fit, is_placeholder};
use crate::hats;
use crate::input::InputFile;
use crate::recipe::{Column, Recipe};

/// The value in the name of the folder for rows whose value is null.
const NULL: &str = "__HIVE_DEFAULT_PARTITION__";

/// The names and the values that a file's folders give to all its rows.
pub(crate) type Partition = Vec<(String, Option<String>)>;

/// The partition of `file`. Only the folders below `root`, which is what the caller named, count.
pub(crate) fn partition_of(file: &Path, root: &Path) -> Partition {
    let is_hats = file.iter().any(|name| name.as_encoded_bytes().starts_with(b"Norder="));
    let folders = file.strip_prefix(root).ok().and_then(Path::parent).into_iter().flatten();
    let decode = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
    folders
        .filter_map(|folder| folder.to_str()?.split_once('='))
        .filter(|(name, _)| !(name.is_empty() || is_hats && hats::FILING.contains(name)))
        .map(|(name, value)| (decode(name), (value != NULL).then(|| decode(value))))
        .collect()
}

/// The type of each partition column: as in CSV, the narrowest that changes none of its values.
pub(crate) struct PartitionTypes<'a>(HashMap<&'a str, Fit>);

impl<'a> PartitionTypes<'a> {
    pub(crate) fn of(files: impl Iterator<Item = &'a InputFile>) -> Self {
        let is_word = |value: &str| is_placeholder(value) && value.parse::<f64>().is_err();
        let mut fits = HashMap::new();
        for (name, value) in files.flat_map(|file| &file.partition) {
            let fit = fits.entry(name.as_str()).or_insert(Fit::ANY);
            match value.as_deref() {
                Some(value) if value.is_empty() || is_word(value) => *fit = Fit::ONLY_TEXT,
                Some(value) => fit.admit(value),
                None => {}
            }
        }
        Self(fits)
    }

    /// Adds the partition of `file` to its `columns`. Some writers store it in the file as well.
    pub(crate) fn add_columns(&self, file: &InputFile, columns: &mut Vec<Column>) {
        let stored = columns.len();
        for (name, value) in &file.partition {
            if !columns[..stored].iter().any(|column| column.field.name() == name) {
                let data_type = self.0.get(name.as_str()).map(|fit| fit.literal_type(name));
                let field = Field::new(name, data_type.unwrap_or(DataType::Utf8), true);
                let value: ArrayRef = Arc::new(StringArray::from(vec![value.as_deref()]));
                columns.push(Column { field, recipe: Recipe::Constant(value) });
            }
        }
    }
}
