# Times that are declared in text lose their nanoseconds in SQL

**This is open.** **Found by** an independent tester of the fixes to answers.

**How it shows.** In SQL, a VOTable's text of times is cut to microseconds in `USING`, `IN (SELECT …)`, `min` and `max`. So times that differ by less are taken for equal. Store such times as timestamps.

**Cause.** `read_as_declared`, in `query/src/times.rs`, casts to microseconds. This is a regression from comparing such texts as times. That fix stays, for comparing them letter by letter dropped rows with ordinary times.

**Test.** [`declared_times_lose_their_nanoseconds.py`](../tests/known_issues/declared_times_lose_their_nanoseconds.py), which is expected to fail.
