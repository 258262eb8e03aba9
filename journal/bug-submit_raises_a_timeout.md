# `submit` can raise a timeout itself, where its future should

**This is open.** Nothing is lost, and the error says rightly what to do.

**Found by** [an independent check](0190-the-check-of-the-new-ledger.md), whose sender had a timeout of 0.3 s on a crowded machine.

**How it shows.** The documents say that only a wrong argument raises from `submit`. But it raises `OutcomeUnknown` if the timeout ends while it copies the rows.
A list comprehension of `submit` calls then stops, and loses the futures of the batches that are already under way.

**Cause.** `Sky.submit` copies the rows under the call's timeout, and lets any error of that step through. It should return a future that has failed.

**Its test** is [`submit_raises_a_timeout.py`](../tests/known_issues/submit_raises_a_timeout.py), which is expected to fail.
