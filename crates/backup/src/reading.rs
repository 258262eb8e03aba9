//! Reading a back-up, and trusting no byte of it that fails its checksum.

use futures::stream::{self, StreamExt};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Contents, Version};
use skyweave_protocol::SegmentRows;

use crate::manifest::{self, Manifest};
use crate::{FILES_AT_ONCE, Place, segment_file};

/// A back-up whose manifest is sound.
pub struct Backup {
    place: Place,
    manifest: Manifest,
}

impl Backup {
    /// The back-up at `place` that was taken at `version`, or else the newest.
    pub async fn open(place: Place, version: Option<Version>) -> Result<Self> {
        let origins = manifest::list(&place).await?;
        let chosen = origins.iter().rfind(|of| version.is_none_or(|version| version == of.version));
        let Some(&origin) = chosen else {
            let newest = origins.iter().rev().take(20).map(|of| of.version.to_string());
            return Err(Error::NotFound(match newest.collect::<Vec<_>>().join(", ").as_str() {
                "" => format!("{place} has no whole back-up; check the path, or back up again"),
                some => format!("{place} has no back-up of that version; choose one of {some}"),
            }));
        };
        let name = manifest::name(origin);
        let bytes = place.read(&name).await?.unwrap_or_default();
        let manifest = Manifest::decode(&bytes).map_err(|of| invalid!("{place}/{name} {of}"))?;
        Ok(Self { place, manifest })
    }

    /// What it has.
    pub fn contents(&self) -> &Contents {
        &self.manifest.contents
    }

    /// Its segments, in the order of the contents. The first that is damaged is named in an error.
    pub fn segments(&self) -> SegmentRows {
        let ids = self.contents().segments().map(|(_, segment)| segment.id);
        let (files, place): (Vec<_>, _) =
            (ids.zip(self.manifest.files.clone()).collect(), self.place.clone());
        let read = move |(id, file): (_, String)| {
            let place = place.clone();
            async move { Ok((id, segment_file::read(&place, id, &file).await?)) }
        };
        stream::iter(files).map(read).buffered(FILES_AT_ONCE).boxed()
    }
}
