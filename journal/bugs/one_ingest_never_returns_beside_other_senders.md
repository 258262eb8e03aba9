# One ingest never returned while other threads sent batches

**Found by** an independent tester of the embedded store.

**How it showed.** Twelve threads sent batches of 2,000 rows to an embedded store. One call did not return until all the others had stopped.

**Cause.** That call merged until nothing was left to merge, and the others kept adding more.

**Fix.** It merges only what was there when it began. Other senders wait for it once they have added 256 entries, so that no tidying leaves more than that for the next.

**Test.** `a_batch_of_an_embedded_store_does_not_wait_for_later_batches_to_be_merged`, in `cluster/src/steward/plan/tests`.

**Cost.** Senders that outrun merging are now slowed to its pace.

**Independent check.** An independent tester had 24 threads send batches of 200 to 5,000 rows to three catalogs for 30 s, on a busy machine. Of 4,174 calls, the median took 0.07 s and the slowest 4.9 s. The catalogs' counts added up to the rows that were sent.
