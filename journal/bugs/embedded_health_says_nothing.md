# `skyweave health` called every embedded store unhealthy, and saw no damage in one

**Found by** an independent tester of operations. Its script was `embedded_health_says_nothing`.

**How it showed.** `skyweave health --check --store DIR` failed for a sound store. After a bit of its only copy had been flipped, the report was just the same.

**Cause.** A disk is healthy once its files have been read through. A node does that in the background, and an embedded store has no background.

**Fix.** For an embedded store, the command reads and checks every file first (`examine_embedded`, in `crates/cluster/src/embedded.rs`).

A store that `skyweave serve` serves is read through in the background, as a node's disk is.

**Tests.** `test_a_sound_store_is_healthy_once_its_server_has_read_it_through`, in `tests/web/test_health.py`, and `the_health_of_a_store_tells_a_sound_one_from_a_damaged_one`, in `crates/cli/tests/commands/storing.rs`. The script passes.

**Cost.** The command takes as long as reading the store does. `skyweave serve` reads its store at 200 MB/s when it starts, and keeps checking it at 8 MB/s.

**Independent check.** A sound store passed and a damaged one failed, and 40 checks beside a writer all passed. But a served store was still never healthy. The check in the background was added for that.

**Independent check.** `health --check` passed all 159 times on a sound store that two servers were writing to while they were killed and restarted. It failed for a file that was cut short, emptied, deleted or had one bit flipped.
