# A withdrawn alert returns at a plain restart

**Found by** an independent tester of the connectors.

**How it showed.** A partition had had only a repeat of an alert, which was then withdrawn. The next start read that partition again, and stored it.

**Cause.** A partition with no batch had no place, and the look saw only the rows that the catalog shows.

**Fix.** Every partition has a place ([1131](../1131-a-place-is-only-a-short-cut.md)), and the store refuses an alert that it once had ([1130](../1130-the-commit-decides-whether-an-alert-is-new.md)).

**Test.** `test_an_alert_that_was_taken_out_does_not_return` in [`test_repeats.py`](../../tests/kafka/test_repeats.py).

**Cost.** See [1130](../1130-the-commit-decides-whether-an-alert-is-new.md#what-it-costs).
