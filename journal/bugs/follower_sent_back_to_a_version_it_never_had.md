# A consumer was sent back to a version that it never had

**Found by** an independent tester of restores.

**How it showed.** A back-up of version 1 was restored, and a consumer went on with that store. Then a back-up of version 4 was restored instead.
The consumer was told to "go back to version 4", did so, and never got versions 2 to 4.

**Cause.** The advice assumed that a lost version descends from the back-up. That is certain only of a number that has never leapt. One of 15 digits does not say where its leap began.

**Fix.** For such a number, the message says to go back to the last version that the consumer itself saw, up to the back-up's (`ledger/src/leaps.rs`).
That is always right, because no number is used twice: a version that both sides have is the same version.
We thought of telling a continuation from another restore by its distance from the back-up's number. But two restores that are a second apart differ by only a million, so that would be a guess.

**Test.** `test_a_consumer_that_does_as_it_is_told_misses_nothing_if_a_newer_back_up_follows_an_older`, in `tests/backup/test_lost_versions.py`.

**Cost.** After a second restore, a consumer must know which versions it has handled. It needs them anyway, to undo the later ones.
