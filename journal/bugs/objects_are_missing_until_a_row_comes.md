# A catalog has no `@objects` until one of its batches has a row

**This is fixed.** Nothing was lost, and no answer was wrong.

**Found by** an independent check of how pipelines use lasting objects.

**How it shows.** A pipeline declares its columns with an empty batch that sets `associate`. It then matches each visit with `sources@objects`, and the first visit is refused, because there is no such catalog.

**Cause.** The ledger makes the catalog of objects when the first object is founded (`add_objects` in `crates/ledger/src/objects.rs`). An empty batch goes the way of a batch without objects, so nothing records that it asked for them.

**The fix.** An empty batch that asks for objects now says so in its entry, and the ledger judges it as an association that founds nothing. That begins the catalog of objects with one empty batch, so back-ups and listings never meet a catalog without any. It also settles the catalog's `position`, `new_id` and `time`.

**Its test** is `test_an_empty_first_batch_begins_the_objects`, in [`test_survey_objects.py`](../../tests/test_survey_objects.py).
