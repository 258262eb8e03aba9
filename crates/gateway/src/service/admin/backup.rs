//! Shipping one version's segments out, while batches come and the steward works.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::{Catalog, Holders, Segment, State, Version};
use skyweave_protocol::Shipment;
use skyweave_runtime::workers::start;
use skyweave_store::SegmentId;
use skyweave_store::budget::Reservation;

use crate::Gateway;
use crate::sharing::stalls::LapsingLease;
use crate::view::READS_AT_ONCE;
use crate::view::room::{BYTES_PER_RETRACTION, retractions};

/// What a back-up's copies of one segment's description take, in two lists and as text.
const BYTES_PER_SEGMENT: usize = 1 << 10;

fn bytes_to_describe(state: &State) -> usize {
    let lists = |of: &Catalog| of.segments.iter().count() * BYTES_PER_SEGMENT + of.unfiled_bytes();
    state.catalogs.kept().map(lists).sum::<usize>() + retractions(state) * BYTES_PER_RETRACTION
}

/// The `rows` of `segment` with the lasting ids of their objects, for other tools read back-ups too.
fn with_object_ids(segment: &Segment, rows: RecordBatch) -> Result<RecordBatch> {
    let Some(numbers) = segment.log.as_ref().and_then(|log| log.numbering.objects) else {
        return Ok(rows);
    };
    let (schema, mut columns, _) = rows.into_parts();
    let objects = columns.get_mut(numbers.column);
    let objects = objects.ok_or_else(|| Error::internal("a log segment lacks its objects"))?;
    *objects = numbers.ids(objects)?;
    RecordBatch::try_new(schema, columns).map_err(Error::internal)
}

fn failure_of(id: SegmentId, dropped: Option<Version>) -> String {
    let remedy = dropped.map(|at| {
        format!(
            " of a dropped catalog (if it is lost for good, run `skyweave expire --before {at}`)"
        )
    });
    format!("cannot back up segment {id}{}", remedy.unwrap_or_default())
}

impl Gateway {
    pub(crate) async fn ship(
        self: Arc<Self>,
        wanted: BoxStream<'static, Result<SegmentId>>,
    ) -> Result<Shipment> {
        let complete_until = self.view.wait_for_commits().await?;
        let state = self.view.latest().await?;
        // Each back-up makes its own copies of the lists of segments, and of the latest records.
        let Some(reservation) = Reservation::unless_short(bytes_to_describe(&state)) else {
            metrics::counter!("skyweave_overloads_total").increment(1);
            return Err(Error::overloaded(
                "the gateway is too short of memory to begin a back-up; try again",
            ));
        };
        // A client may spend hours checking the files that it has, so a silent one is not ended. It
        // only loses its lease. What it asks for after that is either still there, or an error.
        let lease =
            LapsingLease::new(self.view.roster.lease(&state), self.view.settings.limits.idle);
        let (mut contents, mark) = (state.contents()?, self.view.roster.ledger.last_mark().await?);
        complete_until.into_iter().for_each(|time| contents.timeline.reach(time));
        let leaps = state.catalogs.leaps.clone();
        let known: HashMap<_, _> = (contents.segments())
            .map(|(catalog, segment)| {
                (
                    segment.id,
                    (catalog.layout_stored(segment).clone(), segment.clone(), catalog.dropped),
                )
            })
            .collect();
        let read = move |id| {
            lease.renew();
            let (gateway, members) = (self.clone(), state.members.clone());
            let found = known.get(&id).cloned();
            start(async move {
                let (layout, segment, dropped) =
                    found.ok_or_else(|| invalid!("this version has no segment {id}"))?;
                let rows = gateway.view.read_whole(&members, &layout, &segment).await;
                let unread = |error: Error| error.within(failure_of(id, dropped));
                Ok((id, with_object_ids(&segment, rows.map_err(unread)?)?))
            })
        };
        // The contents have been written out by the time that the first segment is asked for.
        let wanted = stream::once(async move {
            drop(reservation);
            wanted
        });
        Ok(Shipment {
            contents: contents
                .map_segments(|_, of| Segment { holders: Holders::new(), ..of.clone() }),
            leaps,
            mark,
            segments: wanted.flatten().map_ok(read).try_buffer_unordered(READS_AT_ONCE).boxed(),
        })
    }
}
