# `skyweave health` called every embedded store unhealthy, and saw no damage in one

**Found by** an independent tester of operations. Its script was `embedded_health_says_nothing`.

**How it showed.** `skyweave health --check --store DIR` failed for a sound store. After a bit of its only copy had been flipped, the report was just the same.

**Cause.** A disk is healthy once its files have been read through. A node does that in the background, and an embedded store has no background.

**Fix.** For an embedded store, the command reads and checks every file first (`examine_embedded`, in `crates/cluster/src/embedded.rs`).

**Test.** `the_health_of_a_store_tells_a_sound_one_from_a_damaged_one`, in `crates/cli/tests/commands/storing.rs`. The script passes.

**Cost.** The command takes as long as reading the store does.
