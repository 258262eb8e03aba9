//! Taking a visit's rows straight from its sender: passing them on, storing them and matching
//! them, all at once.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::DataType;
use futures::future::FutureExt;
use parking_lot::Mutex;
use skyweave_batch::{Audit, with_keys};
use skyweave_error::{Error, Result, invalid};
use skyweave_ledger::Segment;
use skyweave_protocol::{Brief, Delivered, Delivery, Order, Stage, Stopwatch, User, Voucher};
use skyweave_query::{Task, Unit};
use skyweave_runtime::peers::NodePeer;
use skyweave_runtime::shelf::{Fetched, Shelf};
use skyweave_sky::Tiling;
use skyweave_store::{Packing, SegmentId, StagingId, batch_bytes};

use super::StorageNode;

/// A visit that names so many catalogs that its pairs may take more than this is matched by a gateway.
const MOST_PAIRS_BYTES: usize = 128 << 20;

/// A pass over this much takes about 0.2 ms, which is what it costs to wake another thread and be woken.
const MOST_BYTES_ON_THIS_THREAD: usize = 512 << 10;

/// One of a visit's matches that a node is to find, with an order's units for it.
type Matching<'a> = (Arc<Task>, &'a [Unit]);

fn pairs_bytes(matching: &[Matching<'_>]) -> usize {
    matching.iter().map(|(task, units)| task.piece_bytes(units)).sum()
}

impl StorageNode {
    /// What there is to match for `order`, unless it is too much.
    async fn matching<'a>(&self, brief: &Brief, order: &'a Order) -> Option<Vec<Matching<'a>>> {
        let mut all = Vec::new();
        for (number, binding) in Vec::from_iter(brief.bindings()) {
            let task = self.compiler.task_of_receipt(binding, &self.workers).await.ok()?;
            all.push((task, &order.units.get(number)?[..]));
        }
        (pairs_bytes(&all) <= MOST_PAIRS_BYTES).then_some(all)
    }

    pub(super) async fn take_delivery(&self, mut delivery: Delivery) -> Result<Delivered> {
        let stopwatch = Mutex::new(Stopwatch::start());
        let seal = self.seal.as_ref().ok_or_else(|| invalid!("this node takes no deliveries"))?;
        let (brief, order) = (seal.open(&delivery.brief)?, seal.open(&delivery.order)?);
        if order.staging != brief.staging || order.segments.len() != delivery.rows.len() {
            return Err(invalid!("a delivery is not as its order says; cut the visit again"));
        }
        if brief.epoch.0 < self.fence.load(Relaxed) {
            return Err(Error::outdated("the order has expired; get another"));
        }
        let staging =
            delivery.stored_as.filter(|_| !delivery.is_first).unwrap_or_else(StagingId::fresh);
        delivery.stored_as = Some(staging);
        let disk = delivery.disk;
        self.check_disk(disk)?;
        let here = order.chain.find(disk, delivery.is_first).ok_or_else(|| self.other_disk())?;
        let occupant = (delivery.is_first && !delivery.is_backlog).then(|| self.occupancy.enter());
        let matching = if delivery.is_first { self.matching(&brief, &order).await } else { None };
        let pairs_bytes = matching.as_deref().map_or(0, pairs_bytes);
        let _room = self.admit(&delivery, pairs_bytes).await?;

        let lap = |phase| stopwatch.lock().lap(phase);
        let restored = self.restore_keys(&brief, &order, &delivery).inspect(|_| lap("keys"));
        let store = |rows: &[RecordBatch]| {
            let segments = order.segments.iter().map(|of| of.id.number).zip(rows.to_vec());
            self.stage_rows(Stage {
                disk,
                epoch: brief.epoch,
                staging,
                segments: segments.collect(),
                packings: vec![Packing::Trimmed; rows.len()],
                relay: None,
                packed_rows: None,
                are_tombstones: false,
            })
        };
        if !delivery.is_first {
            return store(&restored.await?).await.map(|()| Delivered::default());
        }
        let done_here = async {
            let rows = restored.await?;
            let (stored, matches, audit) = tokio::join!(
                store(&rows).inspect(|_| lap("store")),
                self.match_order(matching, &order, &rows).inspect(|_| {
                    drop(occupant);
                    lap("join");
                }),
                self.audit(&brief, &order, &rows, seal.secret(brief.staging)),
            );
            stored.and(audit).map(|audit| (rows, matches, audit))
        };
        let copy = |peer: NodePeer, disk| {
            let copy = Delivery { disk, is_first: false, ..delivery.clone() };
            async move { peer.far.deliver(copy).await.map(drop) }
        };
        let (hedges, bytes) =
            (&self.passing_on.visits, delivery.rows.iter().map(batch_bytes).sum());
        let passed_on = self.pass_on((&order.chain, here), &delivery.slow, (hedges, bytes), copy);
        let passed_on = passed_on.inspect(|_| lap("copy")).map(Ok);
        let (holders, (rows, matches, mut audit)) = tokio::try_join!(passed_on, done_here)?;
        let holders = match holders {
            Ok(holders) => holders,
            // An error would have the sender try the next stop, which needs the same copies.
            Err(failure) => {
                return Ok(Delivered { failure: Some(failure), ..Delivered::default() });
            }
        };
        let held = |(segment, rows): (&Segment, &RecordBatch)| Segment {
            id: staging.segment(segment.id.number),
            bytes: batch_bytes(rows) as u64,
            holders: holders.clone(),
            ..segment.clone()
        };
        let segments = order.segments.iter().zip(&rows).map(held).collect();
        audit.balance = audit.balance.wrapping_add(seal.secret(staging));
        let voucher = seal.close(&Voucher {
            staging: brief.staging,
            segments,
            audit,
            is_matched: matches.is_some(),
        })?;
        let mut timings = stopwatch.into_inner().finish("skyweave_delivery_seconds");
        timings.0.sort_by_key(|(phase, _)| {
            ["keys", "store", "join", "copy"].iter().position(|of| of == phase)
        });
        let (voucher, matches) = (Some(voucher), matches.unwrap_or_default());
        Delivered { voucher, matches, timings, ..Delivered::default() }
            .abridge(&rows, brief.layout.id)
    }

    async fn restore_keys(
        &self,
        brief: &Brief,
        order: &Order,
        delivery: &Delivery,
    ) -> Result<Vec<RecordBatch>> {
        let layout = brief.layout.clone();
        let segments = delivery.rows.clone().into_iter().zip(order.segments.clone());
        let restore = move |(rows, segment)| with_keys(&rows, &layout, &segment);
        self.pass_over(&delivery.rows, move || segments.map(restore).collect()).await
    }

    async fn audit(
        &self,
        brief: &Brief,
        order: &Order,
        rows: &[RecordBatch],
        key: u64,
    ) -> Result<Audit> {
        let (layout, all_cells) = (brief.layout.clone(), brief.cells.clone());
        let segments: Vec<_> = order.segments.iter().map(|of| of.cell).zip(rows.to_vec()).collect();
        let audit = move || {
            let mut tiling = Tiling::default();
            all_cells.into_iter().for_each(|cell| tiling.refine_to(cell));
            let each =
                segments.iter().map(|(cell, rows)| Audit::of(rows, *cell, &layout, &tiling, key));
            Ok(Audit::total(&each.collect::<Result<Vec<_>>>()?))
        };
        self.pass_over(rows, audit).await
    }

    /// Does `work` that reads `rows` once, and touches no disk. If they are few, it is done on this thread.
    async fn pass_over<T: Send + 'static>(
        &self,
        rows: &[RecordBatch],
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        // A few bytes of any other type, such as a list of nulls, can stand for very many values.
        let is_plain =
            |of: &DataType| of.is_primitive() || matches!(of, DataType::Boolean | DataType::Utf8);
        let mut columns = rows.iter().flat_map(RecordBatch::columns);
        if columns.all(|column| is_plain(column.data_type()))
            && rows.iter().map(batch_bytes).sum::<usize>() <= MOST_BYTES_ON_THIS_THREAD
        {
            return work();
        }
        self.workers.lane(true).compute(work).await
    }

    /// All the pairs of each task, unless a segment is not here or they are too many for a piece.
    /// A gateway can then find them as it would any others.
    async fn match_order(
        &self,
        matching: Option<Vec<Matching<'_>>>,
        order: &Order,
        rows: &[RecordBatch],
    ) -> Option<Vec<RecordBatch>> {
        let carried: HashMap<SegmentId, _> =
            order.segments.iter().map(|segment| segment.id).zip(rows.to_vec()).collect();
        let mut matches = Vec::new();
        for (task, units) in matching? {
            metrics::counter!("skyweave_units_total").increment(units.len() as u64);
            self.traffic.count(&task, units, &User::default());
            let shelf = Shelf::new(Some(self.store.clone()), carried.clone(), Fetched::new());
            let piece = shelf.answer(self.workers.lane(true), task.clone(), units.to_vec()).await;
            let piece = piece.ok().filter(|piece| piece.rest.is_empty())?;
            matches.push(concat_batches(task.schema(), &piece.batches).ok()?);
        }
        Some(matches)
    }
}
