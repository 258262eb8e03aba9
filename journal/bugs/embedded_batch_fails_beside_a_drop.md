# An embedded batch was refused beside a drop

**Found by** an independent tester of the night.

**How it showed.** It raised `Unavailable: outdated`, where a cluster sends the batch on to the new catalog.

**Cause.** An embedded store gets only one attempt, and this refusal was not among the races after which it begins again.

**Fix.** It now is, and the batch may begin again up to 100 times. A stream cannot be read twice, and is still refused.

**Test.** [`test_beside_a_drop.py`](../../tests/embedded/test_beside_a_drop.py).

**Cost.** None.
