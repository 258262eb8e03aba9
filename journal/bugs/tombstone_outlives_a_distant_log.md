# An expired tombstone was kept for ever

Seed 450020 of the simulation broke the promise of healing, once an unrelated change had reshuffled its run. One segment of tombstones, in a cell of order 2, was still kept long after it had expired.
No answer was wrong. But a tombstone has the id and the position of a withdrawn row, so it must go too.

## The cause

The ledger asks whether tombstones are still needed only when a segment near them goes. A log segment needed all those that `tail_near` found, and for a cell of 15° that bound reaches some degrees beyond the cell.
When that log segment was flushed, the ledger looked only at the cells around its footprint. So tombstones whose own row had gone meanwhile were never looked at again.

The seed's log shows that the row went and the tombstone stayed. That a log segment held it back is inferred, for the log does not say.

## The fix

`Catalog::needs` now uses the same cells as the flush. A test in `crates/ledger/src/tombstones.rs` puts a log segment in each part of the sky, and checks that the two agree.
The seed could not be replayed with the fix, because other changes had given it another run by then.
