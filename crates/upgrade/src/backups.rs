//! Converting the manifests of earlier releases' back-ups. Their other files are read as they are.

use serde::{Deserialize, Serialize};
use serde_json::{Result, Value};

use crate::frozen::{Charges, Contents, Leaps, OldContents};

/// Formats 2 and 3 are written alike.
pub const NEWEST_OLD_BACKUP_FORMAT: u64 = 3;

#[derive(Serialize, Deserialize)]
struct Manifest<Of> {
    contents: Of,
    files: Vec<String>,
    #[serde(default)]
    mark: Value,
    #[serde(default)]
    leaps: Leaps,
    #[serde(default, skip_serializing)]
    charges: Charges,
}

/// The JSON that a back-up would have today, for the `json` of a manifest of an old `format`.
pub fn convert_manifest(format: u64, json: &[u8]) -> Result<Vec<u8>> {
    match format {
        1 => convert::<OldContents>(serde_json::from_slice(json)?),
        _ => convert::<Contents>(serde_json::from_slice(json)?),
    }
}

fn convert<Of: Into<Contents>>(old: Manifest<Of>) -> Result<Vec<u8>> {
    let Manifest { contents, files, mark, leaps, charges } = old;
    let contents = contents.into().completed(charges);
    serde_json::to_vec(&Manifest { contents, files, mark, leaps, charges: Charges::default() })
}
