//! A manifest: a line of JSON with its format and checksum, and then one with what was backed up.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Contents, Origin, Version};
use skyweave_store::ClusterId;

use crate::Place;
use crate::segment_file::checksum;

/// Back-ups outlive releases, and are the way from one ledger's format to the next. So this is apart
/// from that one, and a release that raises it must go on reading the older ones.
const FORMAT: u64 = 1;

/// The one field of the first line that every format has.
const FORMAT_FIELD: &str = "skyweave_backup_format";

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub(crate) contents: Contents,
    /// The name of each segment's file, in the order of the contents.
    pub(crate) files: Vec<String>,
}

impl Manifest {
    pub(crate) fn encode(&self) -> Result<Vec<u8>> {
        let body = serde_json::to_string(self).map_err(Error::internal)? + "\n";
        let heading = json!({FORMAT_FIELD: FORMAT, "checksum": checksum(body.as_bytes())});
        Ok(format!("{heading}\n{body}").into_bytes())
    }

    /// The manifest in `bytes`, or what is wrong with them.
    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, String> {
        let damaged =
            || "is damaged; back up to there again, or choose an older version".to_owned();
        let first_line = bytes.iter().position(|&byte| byte == b'\n').ok_or_else(damaged)?;
        let (heading, body) = bytes.split_at(first_line + 1);
        let heading: Value = serde_json::from_slice(heading).map_err(|_| damaged())?;
        match heading[FORMAT_FIELD].as_u64().ok_or_else(damaged)? {
            newer if newer > FORMAT => Err(format!(
                "has format {newer}, and this Skyweave reads only up to {FORMAT}; upgrade it"
            )),
            FORMAT if heading["checksum"] == checksum(body) => serde_json::from_slice(body)
                .map_err(|cause| {
                    format!("is whole, but makes no sense ({cause}); please report this")
                }),
            _ => Err(damaged()),
        }
    }
}

pub(crate) fn name(Origin { cluster, version }: Origin) -> String {
    format!("version-{version}-of-{cluster}.jsonl")
}

/// The back-ups at `place`, oldest first. They are all of one store or cluster.
pub(crate) async fn list(place: &Place) -> Result<Vec<Origin>> {
    let origin = |name: &String| {
        let middle = name.strip_prefix("version-")?.strip_suffix(".jsonl")?;
        let (version, cluster) = middle.split_once("-of-")?;
        let (cluster, version) = (ClusterId(cluster.parse().ok()?), Version(version.parse().ok()?));
        Some(Origin { cluster, version })
    };
    let mut origins: Vec<_> = place.list("").await?.iter().filter_map(origin).collect();
    origins.sort_by_key(|origin| origin.version);
    match origins.array_windows().find(|[one, other]| one.cluster != other.cluster) {
        Some(&[one, other]) => Err(invalid!(
            "{place} has back-ups of two stores, {} and {}; move one's manifests away",
            name(one),
            name(other)
        )),
        None => Ok(origins),
    }
}

#[cfg(test)]
mod tests {
    use skyweave_sky::Radius;

    /// A receipt's pairs depend on the last bit of its radius, which `serde_json` keeps only if asked.
    #[test]
    fn a_radius_comes_back_from_json_to_the_last_bit() {
        for radius in (1..1000).map(|step| Radius::from_arcsec(f64::from(step) / 7.0).unwrap()) {
            let text = serde_json::to_string(&radius).unwrap();
            assert_eq!(serde_json::from_str::<Radius>(&text).unwrap(), radius);
        }
    }
}
