# A retraction said that there was no such batch, and left its rows, if the load had just become whole

**Found by** an independent check of another fix.

**How it showed.** An independent check of [the fix for retractions in doubt](retraction_is_left_in_doubt.md) retracted a load of two parts while its last part was being sent. It has no script.
In 38 of 200 tries the retraction ended as `NotFound`, though the key had been there all along, and the rows stayed visible. A script that took that to mean "already gone" would have kept bad rows.

**Cause.** A retraction first learns the latest version, and then touches only what had the key at that version, so that a late attempt can do no harm.
If the last part came between those two steps, the unfinished load was gone, and the batch was too new.

**Fix.** The ledger now says that such an attempt is outdated. No attempt with that version can ever take effect, so the client begins again with a newer one, and retracts the whole batch.

**Test.** `a_load_that_becomes_whole_while_it_is_being_retracted_is_retracted_all_the_same`, in `crates/client/src/session.rs`. It was seen to fail with the fix taken out. With the fix, all 200 retractions succeeded and left no rows.

**Cost.** Two more round trips in that race. Such an entry changed nothing before either, so old logs build the same state.

**Independent check.** It was only read. The client asks again at most once for each time that the load is made whole, because the next rehearsal knows of the batch.
An attempt that knew only of the unfinished load can never retract that batch, so it is right that it leaves no doubt.

**Independent check.** In [the trial of crowds](a_crowd_of_appends_buries_the_ledger.md), 329 loads were retracted at a random moment around their last part, which was sent twice. Every retraction succeeded, and left no rows.
How many of them met this very race was not counted.
