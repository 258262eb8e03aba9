# One reader's costly condition kept a node's core from everybody else for minutes

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `costly_condition_blocks_other_users`: a filter on the right side of a match, or a condition on its
pairs.

**Cause.** A turn at a core lasted until its piece was done, and only a left filter's cost could make a piece smaller. A
nearest match cannot be divided by its right rows at all.

**Fix.** One rule covers all long work, on nodes and gateways alike (`cluster/turns.rs`). Work that has kept another
waiting for a second goes into overtime: it goes on as an ordinary thread, and its core is given to the next. No user has more
under way than there are cores, so such work holds up only its own user.

**Test.** `work_that_does_not_end_keeps_no_other_user_from_the_core`, and two tests in `turns.rs`.

**Cost.** Others wait up to a second, and then share the processor with what is in overtime. That keeps its memory, so at
most eight are in overtime for each core. Nine users who all run such work on one core still make a tenth wait.

**Independent check.** The script passes. The queue was read for ways to lose a core or to wait for ever, and none was
found. With more than eight such users on one core, others still wait, as is said above.
