# Pickling the receipt of a stored batch raised `Denied` or `NotFound`

**Found by** an independent tester of the night.

**How it showed.** A worker that returned a resent receipt seemed to have had its batch refused.

**Cause.** Pickling reads the batch's objects, which the sender may not be allowed to, or which may be gone.

**Fix.** The copy keeps that error, and raises it only when its `objects` are asked for.

**Test.** `test_it_can_pickle_a_resent_receipt_whose_objects_it_may_not_read`, in [`test_narrow_tokens.py`](../../tests/cluster/test_narrow_tokens.py).

**Cost.** None.
