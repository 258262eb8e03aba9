# A catalog has no `@objects` until one of its batches has a row

**This is open.** Nothing is lost, and no answer is wrong.

**Found by** an independent check of how pipelines use lasting objects.

**How it shows.** A pipeline declares its columns with an empty batch that sets `associate`. It then matches each visit with `sources@objects`, and the first visit is refused, because there is no such catalog.

**Cause.** The ledger makes the catalog of objects when the first object is founded (`add_objects` in `crates/ledger/src/objects.rs`). An empty batch goes the way of a batch without objects, so nothing records that it asked for them.

**What a fix needs.** The empty batch's entry must say that it asked, and the ledger must then make an empty catalog of objects. Such a catalog has no batch, which back-ups and restores have never met. That has not been tried.

**Its test** is [`objects_are_missing_until_a_row_comes.py`](../../tests/known_issues/objects_are_missing_until_a_row_comes.py), which is expected to fail.
