# A saved segment stays off a cell that is placed later

**Found by** seed 1348 of the simulation.

**How it shows.** A saved result's segment keeps three safe copies, but never moves to the nodes of its cell.

**Cause.** To spare the steward some work on coarse segments, one with no nodes of its own was counted as being in its place. Its cell was then placed for the first time, which makes the steward look at nothing again.

**Fix.** That exception is gone. Every segment without nodes of its own is looked at in each round, which is some thousands for hundreds of small catalogs.

**Test.** The first 3,300 seeds.
