# A resent visit got no tables if one was hidden

**Found by** an independent tester of sharing.

**How it showed.** A visit was matched with a public table and a shared one, which was then made anew. The same call, sent again, gave a receipt with no tables and no word of that.

**Cause.** The guard dropped every table if its caller might not see one of them.

**Fix.** It leaves out only the hidden tables, and renumbers the pairs of the others. The sender of a direct visit now adds the nodes' pairs to a table by its name, for by its place they would have gone to the wrong one.

**Test.** `test_a_resent_batch_keeps_the_tables_that_its_sender_may_still_see` and `test_a_direct_visit_gets_its_own_pairs_though_one_table_is_hidden_by_then`, in `tests/cluster/test_lost_answers.py`.

**Cost.** The pairs of a hidden table are found and thrown away.

**Independent check.** A tester resent a visit that was matched with four tables, two of them hidden by then and one with columns and a filter. Both public tables came back with the same pairs, also when the receipt was looked up.
