# `submit` raised a timeout itself, where its future should

**This is fixed.** Nothing was lost, and the error said rightly what to do.

**Found by** [an independent check](../0190-the-check-of-the-new-ledger.md), whose sender had a timeout of 0.3 s on a crowded machine.

**How it shows.** The documents say that only a wrong argument raises from `submit`. But it raised `OutcomeUnknown` if the timeout ends while it copies the rows.
A list comprehension of `submit` calls then stops, and loses the futures of the batches that are already under way.

**Cause.** `Sky.submit` copies the rows under the call's timeout, and let any error of that step through. It now returns a future that has failed.

**Its test** is `test_a_timeout_while_copying_is_raised_by_the_future` in [test_submit.py](../../tests/test_submit.py).
