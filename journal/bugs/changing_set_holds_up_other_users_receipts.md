# One user's changing set of regions left another's receipts without their tables

**Found by** an independent tester.

**How it showed.** One user changed a set of 100,000 regions twice a second, and matched a batch with it each time. Another user's receipts, of a set of a few cones, waited ever longer, and then came without their table.

**Cause.** Each version of a set was queued to be read whole. All users shared that queue in order of arrival, and a reading stayed in it after its callers had left.

**Fix.** The callers now wait for the turn, and not the reading, so nothing stays queued for a call that has ended. Each user has a line of their own. Only the first of each line waits for the gateway's one turn at a large set, and a set of up to 1 MiB needs no such turn.
The work of building the index counts against that user's turns at the cores.

**Tests.** The two in `gateway/src/read/region_sets.rs`.

**Cost.** After a set has changed, its reading begins with the first batch's own table, and no longer with its group's search just before. A large set is still read whole after each change, which now delays its own users, and another user's large set by one reading.
