//! Taking a back-up: the segments that its place lacks, and then the manifest.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use futures::channel::mpsc;
use futures::stream::{self, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result};
use skyweave_ledger::{Segment, Version};
use skyweave_protocol::{Service, Shipment};
use skyweave_store::SegmentId;

use crate::manifest::Manifest;
use crate::ownership::Source;
use crate::segment_file::{self, FOLDER};
use crate::{FILES_AT_ONCE, Place, ownership};

/// What came of taking a back-up.
#[derive(Clone, Copy, Debug, Default)]
pub struct Summary {
    /// The version that it has.
    pub version: Version,
    /// How many segments that has.
    pub segments: u64,
    /// How many of them were copied. The others were there already, and sound.
    pub copied_segments: u64,
    /// The size of those that were copied.
    pub copied_bytes: u64,
}

/// A segment's file, and its size if it is new.
struct Kept {
    id: SegmentId,
    rows: u32,
    file: String,
    copied_bytes: Option<u64>,
}

/// Backs up the latest version. `progress` is told of each segment's rows, and of how many all have.
///
/// The attempts at one back-up share a `horizon`: the oldest version when the first of them began.
pub async fn back_up(
    gateway: Arc<dyn Service>,
    place: &Place,
    horizon: &OnceLock<Version>,
    progress: impl Fn(u64, u64),
) -> Result<Summary> {
    let (want, wanted) = mpsc::unbounded();
    let Shipment { contents, leaps, mark, segments } =
        gateway.clone().back_up(wanted.map(Ok).boxed()).await?;
    // A later version will do, but only with all the older ones that there were.
    if contents.horizon > *horizon.get_or_init(|| contents.horizon) {
        return Err(Error::unavailable(format!(
            "the back-up was interrupted, and the versions before {} have expired since it began; run it again to back up what there is now",
            contents.horizon
        )));
    }
    let origin = contents.origin;
    let source = Source { gateway: &gateway, has_marks: mark.is_some(), leaps: &leaps };
    ownership::check_source(place, &contents, source).await?;
    place.sync(FOLDER).await?;
    let present = &BTreeSet::from_iter(place.list(FOLDER).await?);

    // The gateway keeps segments for this back-up only while it goes on asking for some. So those
    // that have no file are asked for first, before the long work of checking the others.
    let mut needed = Vec::from_iter(contents.segments().map(|(_, segment)| segment));
    needed.sort_by_cached_key(|segment| files_of(segment.id, present).next().is_some());
    let looks = needed.into_iter().map(|segment| find_or_ask(place, present, segment, &want));
    let last_look = stream::once(async { want.close_channel() }).map(|()| Ok(None));
    let found = stream::iter(looks).buffer_unordered(FILES_AT_ONCE).chain(last_look);
    let copy = |(id, rows): (_, RecordBatch)| async move {
        let count = rows.num_rows() as u32;
        let (file, bytes) = segment_file::write(place, id, rows).await?;
        Ok(Some(Kept { id, rows: count, file, copied_bytes: Some(bytes) }))
    };
    let copied = segments.map_ok(copy).try_buffer_unordered(FILES_AT_ONCE);
    let mut all = Box::pin(stream::select(found, copied));
    let (mut files, all_rows) = (HashMap::new(), contents.rows());
    let mut summary = Summary { version: origin.version, ..Summary::default() };
    while let Some(news) = all.try_next().await? {
        let Some(Kept { id, rows, file, copied_bytes }) = news else { continue };
        progress(rows.into(), all_rows);
        files.insert(id, file);
        summary.segments += 1;
        summary.copied_segments += u64::from(copied_bytes.is_some());
        summary.copied_bytes += copied_bytes.unwrap_or_default();
    }
    drop(all);

    let files = contents.segments().map(|(_, segment)| files.remove(&segment.id));
    let files =
        files.collect::<Option<_>>().ok_or_else(|| Error::internal("a segment never came"))?;
    place.sync(FOLDER).await?;
    // A copy of this store that has gone its own way may have been backed up meanwhile.
    ownership::check_source(place, &contents, source).await?;
    Manifest { contents, files, mark, leaps: leaps.clone() }
        .write(place, source)
        .await
        .map(|()| summary)
}

/// Those of the files that are `present` which are named for the segment `id`.
fn files_of(id: SegmentId, present: &BTreeSet<String>) -> impl Iterator<Item = &String> {
    let stem = segment_file::stem(id);
    present.range(stem.clone()..).take_while(move |file| file.starts_with(&stem))
}

/// Reads what is there of a segment, for a file may have been damaged since it was written.
async fn find_or_ask(
    place: &Place,
    present: &BTreeSet<String>,
    segment: &Segment,
    want: &mpsc::UnboundedSender<SegmentId>,
) -> Result<Option<Kept>> {
    let id = segment.id;
    for file in files_of(id, present) {
        if segment_file::read(place, id, file).await.is_ok() {
            return Ok(Some(Kept {
                id,
                rows: segment.rows(),
                file: file.clone(),
                copied_bytes: None,
            }));
        }
    }
    // If nobody listens, the shipment has failed, and says why.
    let _ = want.unbounded_send(id);
    Ok(None)
}
