//! A manifest: a line of JSON with its format and checksum, and then one with what was backed up.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Contents, Leaps, Mark, Origin, Time, Version};
use skyweave_store::ClusterId;
use skyweave_upgrade::{NEWEST_OLD_BACKUP_FORMAT, convert_manifest};

use crate::ownership::Source;
use crate::segment_file::checksum;
use crate::{Place, ownership};

/// Back-ups outlive releases, so this is apart from the ledger's format. A release that raises it
/// must go on reading the older ones.
const FORMAT: u64 = 4;

/// The one field of the first line that every format has.
const FORMAT_FIELD: &str = "skyweave_backup_format";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub(crate) contents: Contents,
    /// The name of each segment's file, in the order of the contents.
    pub(crate) files: Vec<String>,
    /// Tells its store from a copy of that store's folder. Some have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) mark: Option<Mark>,
    /// Only a store that was itself restored has any.
    #[serde(default, skip_serializing_if = "Leaps::is_empty")]
    pub(crate) leaps: Leaps,
}

impl Manifest {
    /// Adds this to `place`, beside any other manifest of its version. Expiring makes no version,
    /// so an earlier one may be all that still names the files of the older versions.
    pub(crate) async fn write(&self, place: &Place, source: Source<'_>) -> Result<()> {
        let (Origin { cluster, version }, bytes) = (self.contents.origin, self.encode()?);
        let stem = format!("version-{version}-of-{cluster}");
        let first = Listed { origin: self.contents.origin, name: format!("{stem}.jsonl") };
        let is_a_repeat = async || {
            let first = first.read(place).await.and_then(Self::without_its_time);
            Ok::<_, Error>(first == Ok(self.clone().without_its_time()?))
        };
        if !(place.write_once(&first.name, &bytes).await? || is_a_repeat().await?) {
            // Whoever wrote that one may have done so just now.
            ownership::check(place, &self.contents, source).await?;
            place.write(&format!("{stem}.{}.jsonl", checksum(&bytes)), bytes).await?;
        }
        place.sync("").await
    }

    /// Its bytes, as they would be whenever it had been taken.
    fn without_its_time(mut self) -> Result<Vec<u8>> {
        self.contents.timeline.reach(Time(u64::MAX));
        self.encode()
    }

    fn encode(&self) -> Result<Vec<u8>> {
        let body = serde_json::to_string(self).map_err(Error::internal)? + "\n";
        let heading = json!({FORMAT_FIELD: FORMAT, "checksum": checksum(body.as_bytes())});
        Ok(format!("{heading}\n{body}").into_bytes())
    }

    /// The manifest in `bytes`, or what is wrong with them.
    fn decode(bytes: &[u8]) -> Result<Self, String> {
        let damaged =
            || "is damaged; back up to there again, or choose an older version".to_owned();
        let first_line = bytes.iter().position(|&byte| byte == b'\n').ok_or_else(damaged)?;
        let (heading, body) = bytes.split_at(first_line + 1);
        let heading: Value = serde_json::from_slice(heading).map_err(|_| damaged())?;
        let is_whole = heading["checksum"] == checksum(body);
        let senseless =
            |cause| format!("is whole, but makes no sense ({cause}); please report this");
        match heading[FORMAT_FIELD].as_u64().ok_or_else(damaged)? {
            newer if newer > FORMAT => Err(format!(
                "has format {newer}, and this Skyweave reads only up to {FORMAT}; upgrade it"
            )),
            FORMAT if is_whole => serde_json::from_slice(body).map_err(senseless),
            old @ 1..=NEWEST_OLD_BACKUP_FORMAT if is_whole => convert_manifest(old, body)
                .and_then(|converted| serde_json::from_slice(&converted))
                .map_err(senseless),
            _ => Err(damaged()),
        }
    }
}

/// A manifest's file, and what its name says.
pub(crate) struct Listed {
    pub(crate) origin: Origin,
    pub(crate) name: String,
}

impl Listed {
    fn parse(name: String) -> Option<Self> {
        let middle = name.strip_prefix("version-")?.strip_suffix(".jsonl")?;
        let (version, cluster) = middle.split('.').next()?.split_once("-of-")?;
        let (cluster, version) = (ClusterId(cluster.parse().ok()?), Version(version.parse().ok()?));
        Some(Self { origin: Origin { cluster, version }, name })
    }

    /// The manifest. If it is damaged or of a newer format, the input is invalid.
    pub(crate) async fn read(&self, place: &Place) -> Result<Manifest> {
        let bytes = place.read(&self.name).await?.unwrap_or_default();
        Manifest::decode(&bytes).map_err(|problem| invalid!("{place}/{} {problem}", self.name))
    }
}

/// The manifests at `place`, oldest version first. They are all of one store or cluster.
pub(crate) async fn list(place: &Place) -> Result<Vec<Listed>> {
    let mut all: Vec<_> = place.list("").await?.into_iter().filter_map(Listed::parse).collect();
    all.sort_by(|one, other| {
        (one.origin.version, &one.name).cmp(&(other.origin.version, &other.name))
    });
    match all.array_windows().find(|[one, other]| one.origin.cluster != other.origin.cluster) {
        Some([one, other]) => Err(invalid!(
            "{place} has back-ups of two stores, {} and {}; move one's manifests away",
            one.name,
            other.name
        )),
        None => Ok(all),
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
