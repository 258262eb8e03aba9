# Speed work that was taken out again

On `bbd2c46b`, seed 1013 of the simulation failed. With no fault under way, a call was told that a catalog's keys "were moved to files while one was being looked up; try again".
The likely cause is [the gathering of key look-ups](0300-small-batches-on-ninety-nodes.md), which makes a look-up wait longer. That was not proved. The race itself is older, so another seed may still meet it.

There was no time to bisect. So every speed change that alters a cluster's calls was reverted: that one, [the fixed teams](0320-crowded-cells-go-to-fixed-teams.md), which had had no fault test,
the query that pins once less, and the smaller chunks of a load. So was running the Rust tests side by side, which had never passed as a whole. The branch `cluster-speed-unproved` has them all.
