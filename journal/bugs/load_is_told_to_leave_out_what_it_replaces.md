# A load was told to leave out a batch that it had begun to replace

**Found by** the developer who wrote [replacing](../0107-replacing-batches.md).

**How it showed.** The batch that a load was to replace was retracted between two of its parts. The next part was told to leave it out of `replaces`, and got the same refusal when it did.

**Cause.** A load keeps what its first part named, and the message was that of a whole batch.

**Fix.** Such a part is told to retract the load and send it again.

**Test.** `test_a_load_whose_batch_to_replace_has_gone_is_told_what_to_do`, in [`test_replaces.py`](../../tests/test_replaces.py), follows that advice. It fails without the fix.

**Cost.** None.

**Independent check.** An independent tester began a load of three parts that was to replace two batches, and then had another batch replace one of them. The last part got the new advice. After following it, the load was stored under the same key, and the catalog had the right number of rows.
