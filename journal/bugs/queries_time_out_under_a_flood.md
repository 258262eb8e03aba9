# Queries time out under a flood of visits

**Found by** the benchmarks of [a full gateway](../0410-a-full-gateway-keeps-its-rate.md), and [seen again](../0682-overload-on-one-machine.md) by a developer. It is **open**.

**How it shows.** Two gateways share one core, and a camera offers them almost three times what they can answer. They refuse the rest explicitly, and no answer is wrong. But 13 of 50 larger queries ran into their timeout of ten seconds.
In a later run none did. With the camera's usual 10 queries and 100 light curves a second, on a busy machine, nearly all of both failed, and so did four batches in five.

**Cause.** A query's threads get a seventieth of a busy core, so that [visits come first](../0025-visits-first-and-fair-turns.md).

**Why it is not fixed.** A thread that has lowered its priority cannot take a higher one back. A larger share for good would slow the visits of every crowded night, to help only a cluster that is already refusing them.

**What has changed.** A backlog now [runs on the same low threads](../0811-a-live-batch-passes-a-backlog.md), so it no longer starves queries outright. But each step of a query then waits behind its batches, and on two crowded cores small queries still took 11 s.

With [two lanes in the sender](../0960-two-lanes-in-the-sender.md), no query failed in floods on gateways that had a core each. This script still failed 2,368 of 2,750, and 1,249 once a full gateway held live batches to four places. In the first run they were refused because their one user's places were full of slow queries.

[Keeping a flood off the high threads](../1042-a-flood-that-kept-up.md) did not end it. The script then failed 2,530 of 2,750, on a build at opt-level 1.

**Test.** `tests/known_issues/queries_time_out_under_a_flood.py`.
