# Stalled save holds up every look at the ledger

**Found by** the full test suite, in which a test of stalls never ended.

**How it showed.** While the reader of a save had stalled, nobody else could read that gateway's ledger, until the save was ended after 60 s.

**Cause.** A fix of this release had a save check its sources' grants again just before its commit. That ran inside the stream of replies, which moves only when its reader polls it. Callers share a look at the ledger under one lock, and the stalled save held that. The test had passed at first, because it depends on the poll at which the reader stops. We first blamed a new `yield_now`, and then the simulated clock. Printing the time of each poll showed that the test itself was waiting for the ledger.

**Fix.** The look runs as a task of its own. The lock in `pin` still needs its holder to be polled, in both kinds of log, so any other stream that reads the ledger must do the same.

**Test.** `a_save_whose_reader_stalls_during_the_commit_is_ended_in_doubt_and_keeps_its_rows` in `crates/gateway/tests/mishaps/stalls.rs`.
