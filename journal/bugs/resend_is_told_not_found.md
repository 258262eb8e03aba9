# A resend was told `NotFound`, though its batch was stored

**Found by** a developer, by reading the code.

**How it showed.** A call ended with `OutcomeUnknown`, and had committed. A private table that it wrote to, or was matched with, was then unshared. The resend raised `NotFound`, which its sender took for the verdict.

**Cause.** Grants are checked before the key is looked up. [Settling](../0520-settling-a-call.md) covered only the attempts of one call.

**Fix.** If the hidden table is one that the stored batch was matched with, the resend gets its receipt without that table. If it is the catalog itself, the connection first settles its earlier calls with that key. The refusal stands only if they stored nothing. Otherwise it raises `OutcomeUnknown`, which names the version. A receipt would vouch for rows that nobody may compare.

Another process cannot show that it made the first call, and so still gets `NotFound` for a hidden catalog. To tell it more would show a private table's keys to anybody.

**Test.** `test_a_resent_batch_gets_its_receipt_though_a_matched_table_is_hidden` and `test_a_resend_is_not_found_only_if_the_call_in_doubt_stores_nothing`, in [`test_lost_answers.py`](../../tests/cluster/test_lost_answers.py).

**Cost.** None for a batch that is let in.

**Independent check.** A tester found [a doubt that never ended](resend_after_a_drop_is_in_doubt_for_ever.md) after a drop, which is mended.
