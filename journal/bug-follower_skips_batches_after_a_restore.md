# A consumer that resumes after a restore misses batches

**Open.** Found by a review of the manual's warnings.

**How it shows.** A consumer saves the version that it has reached. The store is restored from an earlier back-up, and takes new batches under the lost versions' numbers. The consumer resumes, and never gets those batches.

**Cause.** A saved version is a bare number, and a restored store promises that its next batch gets the next one.

**What was considered.** Nothing was built. While both of those hold, no gateway can tell a stale `since` from a sound one, for the two calls are the same bytes. So one of them must go:

| option | what it breaks |
|---|---|
| a restored store leaps past the lost numbers, and refuses those in the gap | The promise of the next version, and the tests and checkers that rest on it. A back-up does not know how many were lost, and two restores of it need different leaps, so versions would become very large numbers drawn from a clock or at random |
| a consumer saves a cursor that has the version's digest, as a running follower does | Nothing, but it is a new interface, and a program that saves a number gains nothing |

**Test.** [`follower_skips_batches_after_a_restore.py`](../tests/known_issues/follower_skips_batches_after_a_restore.py), which is expected to fail.
