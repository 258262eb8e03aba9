# A lone batch waited beside busy gateways

**Found by** an independent tester of healing.

**How it showed.** A batch that came alone to an idle gateway waited 50 ms or more for company, while other gateways took over 300 batches a second for its catalog.

**Cause.** [Every group of a busy catalog stayed open](../0411-one-group-for-a-patch.md), whether or not any other batch had come.

**Fix.** A group stays open only once it has two batches. Just after a crowd, the first waits up to 31 ms for a second, as was always promised.

**Test.** `a_lone_item_waits_for_no_crowd_that_is_only_foretold` in `gateway/write/gathering.rs`. The test beside it had pinned the old wait, and now pins the new one.

**Cost.** At a gateway that has seen no crowd for two seconds, the first batch of a visit leaves as a group of its own. That was not measured.

**Independent check.** The changed test is as exact as the old one, which contradicted the promise. The fix itself was only read.
