# A restored store leaps over the numbers that were lost

## The problem

A store goes on after its back-up. If it is then restored, it used to give the lost versions' numbers to new batches, so [a saved `since` or a published `at` silently meant other data](bugs/follower_skips_batches_after_a_restore.md).
A stale number and a sound one were the same bytes. Either the number or the interface had to change.

## When to leap

| option | what it breaks |
|---|---|
| Consumers save a cursor with a digest | Nothing, but every program that saves a number stays wrong |
| The restore makes a version of its own, beyond the gap | The next batch gets the current version plus one. But the current version is no longer the back-up's, so every result of a restored store has a number that its original never had, and that a second restore of the same back-up refuses. Whatever checks a restore by its version must change, our own audit among them |
| **The store stays at the back-up's version, and its first change leaps** | Only the first change is not numbered one higher than the version before |

Both kinds of leap break a program that expects the back-up's version plus one. We chose the last, because nothing that only reads can tell it from the old behaviour. The second was reasoned about, and not built.

The manual reads the state before a change as `version - 1`, and so does the search of a retracted batch. So the last number of the gap is another name for the back-up's version.

## How far

A back-up does not know how many versions were lost, nor how often it has been restored. A fixed leap gives two restores the same numbers. A random one can put the later restore below the earlier, which misleads a consumer that keeps the highest version it has seen.

So versions go on from the microseconds since 2020, by the gateway's clock. No store makes a million versions a second, so that is past all that any earlier restore can have used. It stays below 2^53, which JavaScript can count, and has 15 digits until 2051.
A clock that is before 2024, after 2162 or behind the back-up's own version is not believed. The leap is then random, between 2^40 and 2^44. We did not want to refuse a restore, in an emergency, for a clock.

The ledger's entry carries the number, so every replay agrees. Restores by earlier releases carry none, and keep their numbers. Checkpoints and back-ups list the gaps, at 16 bytes for each restore.

## What is left

Two stores that both go on are two stores. One that was restored a minute before the other reaches the other's numbers after 60 million versions.
A copy of a folder is not a restore. A folder that is put back whole is the same bytes as one that was never used again, so it counts on. A running follower and a held result notice both by their digests.
