# Versions expired up to a second early

**Found by** an independent tester of the core.

**How it showed.** With `--keep-versions 0.0003`, which is 25.92 s, a receipt said `expired` after 25.6 s.

**Cause.** The steward's beat cut the time to whole seconds.

**Fix.** It rounds up.

**Test.** `a_version_is_kept_for_the_part_of_a_second_too`, in `crates/cluster/tests/mishaps/upkeep.rs`.

**Cost.** None.
