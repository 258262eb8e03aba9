# A drop was acknowledged with a version at which the catalog is still there

**This bug is open.** It breaks P34 of [the promises](../docs/promises.md): a drop "returns the first version without it". No row is lost.

**How it showed.** The independent check found it four times in one night with many drops (seed 614). It needs no fault. A name had only an unfinished
bulk load. Someone asked to drop it, and while that call was on its way, another client's batch made a catalog of that name at version 21.
The drop returned version 24, yet the catalog and its rows were there at version 24 and afterwards.

**The cause.** A drop may touch only what existed when it was asked for (P35). So `Catalogs::drop`, in `crates/ledger/src/catalogs.rs`, rightly gives up the load and
spares the catalog. But it then reports a plain success, without looking whether the name has a newer catalog. The code of `5aa71dc` is the same.

**What was tried.** No fix has been tried. The ledger could refuse such a drop, so that its client asks again. Entries in older logs must still build the same state.
Until then, look in `catalogs()` after dropping a name that others are writing to.

**The test** is [`drop_beside_a_new_catalog_drops_nothing`](../tests/known_issues/drop_beside_a_new_catalog_drops_nothing.py), which holds the drop up until the batch is in.
