//! A huge answer streams in bounded memory. It has a process to itself, whose whole heap is counted.
#![cfg(test)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::{ArrayRef, AsArray, Float64Array, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use skyweave_client::{Batch, Call, Query, Radius, Sky, Source, Table};

static HELD_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

struct Counting;

#[global_allocator]
static HEAP: Counting = Counting;

#[expect(unsafe_code, reason = "an allocator is an unsafe trait")]
// SAFETY: every call goes to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK_BYTES.fetch_max(HELD_BYTES.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        // SAFETY: the caller's promises are those that the system's allocator needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        HELD_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: as above.
        unsafe { System.dealloc(start, layout) }
    }
}

#[test]
fn five_gigabytes_of_pairs_stream_through_a_bounded_heap() {
    const ROWS: i64 = 15_000;
    let same = |degrees| Arc::new(Float64Array::from_value(degrees, ROWS as usize)) as ArrayRef;
    let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(1..=ROWS));
    let pile =
        RecordBatch::try_from_iter([("id", ids), ("ra", same(1.0)), ("dec", same(2.0))]).unwrap();
    let pile = Table::from_batches(pile.schema(), vec![pile]);
    let folder = tempfile::tempdir().unwrap();
    let sky = Sky::open(&folder).unwrap();
    sky.ingest(Batch::new("pile", pile.clone()), Call::default()).unwrap();

    let radius = Radius::from_arcsec(1.0).unwrap();
    let query = Query::all_pairs(Source::Upload(0), Source::Catalog("pile".into()), radius);
    let (mut pairs, mut products) = (0, 0);
    for batch in sky.query(query, vec![pile.into()], Call::default()).unwrap().rows(Call::default())
    {
        let batch = batch.unwrap();
        let [left, right] =
            [0, 1].map(|side| batch.column(side).as_primitive::<Int64Type>().values());
        pairs += left.len() as i64;
        products += left.iter().zip(right).map(|(left, right)| left * right).sum::<i64>();
    }
    assert_eq!((pairs, products), (ROWS * ROWS, (ROWS * (ROWS + 1) / 2).pow(2)));
    // However many cores there are, at most 48 pieces are under way, each up to twice 16 MiB.
    let peak_mib = PEAK_BYTES.load(Relaxed) >> 20;
    assert!(peak_mib < 48 * 32, "the heap reached {peak_mib} MiB");
}
