# Speed work that was taken out, for a fault that was not its own

On `bbd2c46b`, seed 1013 of the simulation failed. With no fault under way, a call was told that a catalog's keys "were moved to files while one was being looked up; try again".

## The wrong guess

We blamed [the gathering of key look-ups](0300-small-batches-on-ninety-nodes.md), which makes a look-up wait longer, and did not read the trace. Every speed change that alters a cluster's calls was reverted:
that one, [the fixed teams](0320-crowded-cells-go-to-fixed-teams.md), the query that pins once less, and the smaller chunks of a load. The seed then passed, but only because its timing had changed.

## The cause

The trace shows that the call was a save, and that no look-up was under way at all.

1. A result was being saved under the name `scratch`, which was free.
2. Meanwhile, batches created a catalog of that name, and the steward filed some of their keys.
3. The ledger judged the save's entry like any commit, and first asked whether its key had been used in `scratch`. A save carries no look-up, because a saved result has one key, which is never filed.

So the entry was rightly void, but for the wrong reason. The caller should have been told that the name was taken.

## The cure

The ledger now refuses a save whose name is a catalog's before it asks about any key. Such an entry was void before too, so old logs replay as they did.

We then went through the other entries whose verdicts depend on a key. A gateway already looked a batch's key up again when a filing had overtaken its entry. It did not do so for a retraction,
which could meet the same error if its catalog's first filing came just before it. Now it does. Each of the two has a test in `crates/cluster/tests/mishaps/keys.rs`.

All the speed work is back in.
