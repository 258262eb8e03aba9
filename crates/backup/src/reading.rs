//! Reading a back-up, and trusting no byte of it that fails its checksum.

use futures::future::ready;
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Contents, Leaps, Time, Version};
use skyweave_protocol::SegmentRows;

use crate::manifest::{self, Listed, Manifest};
use crate::{FILES_AT_ONCE, Place, segment_file};

/// A back-up whose manifest is sound.
pub struct Backup {
    place: Place,
    manifest: Manifest,
}

impl Backup {
    /// The back-up at `place` that was taken at `version`, or else the newest.
    ///
    /// If several were taken at that version, this is the whole one that reaches furthest back.
    /// `warn` is told what is wrong with each that is passed over.
    ///
    /// A token is revoked for good, so this also has those that the newest back-ups there know to be.
    pub async fn open(
        place: Place,
        version: Option<Version>,
        warn: &impl Fn(&str),
    ) -> Result<Self> {
        let (place, manifests) = locate(place, version).await?;
        let mut backup = Self::choose(place.clone(), &manifests, warn).await?;
        let newest = manifests_of(&place, None).await?;
        if newest.len() > 1 || newest[0].origin != manifests[0].origin {
            for listed in newest {
                match listed.read(&place).await {
                    Ok(later) => backup
                        .manifest
                        .contents
                        .revoked_tokens
                        .extend(later.contents.revoked_tokens),
                    Err(Error::InvalidInput(_)) if listed.origin == manifests[0].origin => {}
                    Err(Error::InvalidInput(problem)) => warn(&format!(
                        "revoke again any token that was revoked after this back-up, for {problem}"
                    )),
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(backup)
    }

    /// The version of the newest back-up at `place` that has nothing which was committed after `time`.
    pub async fn version_by(place: Place, time: Time) -> Result<Version> {
        let (place, _) = locate(place, None).await?;
        let mut manifests = manifest::list(&place).await?;
        manifests.dedup_by_key(|listed| listed.origin);
        let (mut left, mut found) = (&manifests[..], None);
        while let Some(middle) = left.get(left.len() / 2) {
            let timeline = middle.read(&place).await?.contents.timeline;
            if timeline.latest() <= time {
                found =
                    timeline.began().filter(|&began| began <= time).map(|_| middle.origin.version);
                left = &left[left.len() / 2 + 1..];
            } else {
                left = &left[..left.len() / 2];
            }
        }
        found.ok_or_else(|| {
            Error::NotFound(format!("{place} has no back-up that is known to end by {time}; give a later time, or a version"))
        })
    }

    async fn choose(place: Place, manifests: &[Listed], warn: &impl Fn(&str)) -> Result<Self> {
        let mut ranked = Vec::new();
        if manifests.len() > 1 {
            for listed in manifests {
                let horizon = sound(listed.read(&place).await, warn)?.map(|of| of.contents.horizon);
                ranked.extend(horizon.map(|horizon| (horizon, listed)));
            }
            ranked.sort_by_key(|(horizon, _)| *horizon);
        }
        for (_, listed) in &ranked {
            let backup = Self { manifest: listed.read(&place).await?, place: place.clone() };
            if sound(backup.segments().try_for_each(|_| ready(Ok(()))).await, warn)?.is_some() {
                return Ok(backup);
            }
        }
        // There is no choice, or else none is whole. Any damage is named when it is reached.
        let listed = ranked.first().map_or(&manifests[0], |(_, listed)| *listed);
        Ok(Self { manifest: listed.read(&place).await?, place })
    }

    /// Succeeds if there is a back-up for [`Backup::open`] to read. This reads none of it.
    pub async fn require(place: Place, version: Option<Version>) -> Result<()> {
        locate(place, version).await.map(drop)
    }

    /// What it has.
    pub fn contents(&self) -> &Contents {
        &self.manifest.contents
    }

    /// The numbers that earlier restores have left out of its versions.
    pub fn leaps(&self) -> &Leaps {
        &self.manifest.leaps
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

/// The one or more manifests of `version`, and where they are.
async fn locate(place: Place, version: Option<Version>) -> Result<(Place, Vec<Listed>)> {
    let found = manifests_of(&place, version).await;
    if let (Err(Error::NotFound(_)), Some(former)) = (&found, place.former())
        && let Ok(manifests) = manifests_of(&former, version).await
    {
        return Ok((former, manifests));
    }
    Ok((place, found?))
}

/// Those of `version`, or else of the newest. It fails if there is none.
async fn manifests_of(place: &Place, version: Option<Version>) -> Result<Vec<Listed>> {
    let mut manifests = manifest::list(place).await?;
    let mut versions = Vec::from_iter(manifests.iter().rev().map(|of| of.origin.version));
    versions.dedup();
    let version = version.or(versions.first().copied());
    manifests.retain(|listed| Some(listed.origin.version) == version);
    if !manifests.is_empty() {
        return Ok(manifests);
    }
    let newest = versions.iter().take(20).map(Version::to_string);
    Err(Error::NotFound(match newest.collect::<Vec<_>>().join(", ").as_str() {
        "" => format!("{place} has no whole back-up; check the path, or back up again"),
        some => format!("{place} has no back-up of that version; choose one of {some}"),
    }))
}

/// What was read, unless it is damaged. A failure that may pass is no reason to choose another.
fn sound<T>(read: Result<T>, warn: &impl Fn(&str)) -> Result<Option<T>> {
    match read {
        Err(Error::InvalidInput(problem)) => {
            warn(&format!("passing over a damaged back-up of this version: {problem}"));
            Ok(None)
        }
        read => read.map(Some),
    }
}
