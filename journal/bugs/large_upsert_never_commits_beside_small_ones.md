# A large upsert never committed beside small ones

**Found by** an independent tester.

**How it showed.** An upsert of 500,000 rows took 5 s alone. Beside one upsert of another row each second, it kept the nodes busy until its timeout, however long that was.

**Cause.** Any row that the catalog had lost made the whole look-up begin again. The reservation that should have protected the next one was ended by the waiting batches after two seconds, although its call was alive.

**Fix.** A look-up is mended. The gateway searches only the new batches, and reads in the ledger which of its rows have gone. It does that in a turn, which it renews. See [the design](../1160-one-queue-for-objects-and-rows.md).

**Test.** `a_withdrawal_stages_nothing_again_for_upserts_of_other_rows` and `an_upsert_counts_the_rows_that_came_and_went_during_its_look_up`, in the gateway's `row_turns.rs`.

**Cost.** The upsert took 11 s of the nodes' processors alone, and 10 s and 13 s in two runs beside the small ones.
