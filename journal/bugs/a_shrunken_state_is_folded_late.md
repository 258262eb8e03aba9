# The log stayed long after the state had shrunk

**Found by** seed 1655 of the simulation, which ended with "the log still has 534 entries". No answer was wrong, and nothing was lost.

**The cause.** The log is folded once its entries outweigh the last checkpoint. In that run, faults put the first fold off until entry 333, when the state took 60,880 bytes.
The state then shrank to 21,186, but the next fold still waited for 60,880 bytes of entries. An idle cluster needs over ten minutes to write those.

**The options.** Folding every few minutes would have a large cluster store a gigabyte again and again. Giving the checker the last checkpoint's size would have hidden a real waste, for the members keep the log and two checkpoints in memory.

**The fix** is in `steward/collecting.rs`. Five minutes after its last fold, and every five after that, the steward encodes the state. If that has lost a third of its size, it folds. The seed passes, with its limits unchanged.
A new steward does this only once it has folded for the first time.
