# The rebuilt engine on 100 machines

## The question, written before the run

The ledger, the write path and the stored format have all been rebuilt, and have only run as processes on one machine. That leaves four questions which one machine cannot answer.

1. Does the benchmark's night meet its p99 of 250 ms on the whole sky? One machine holds a hundredth of the 2.7 billion rows, all of them in memory. A real node reads most of its rows from disk the first time, and now has to decompress them on its only core.
2. On one machine, two nights of three [stalled in storing and copying](0123-the-loads-at-full-length.md). Was that the one disk that twenty servers shared, or is it in the engine?
3. What binds the camera when each server has one core and pays for its network with it?
4. What does the loss of a rack with a gateway and the ledger's leader cost, with the new ledger and real round trips?

The sky needs about 90 disks of 8 GiB, so no smaller cluster answers the first.

**The prediction.** The median falls from 80 to about 45 ms, because the ledger is cheaper. The p99 stays between 300 and 500 ms, because the bulge's visits cost nodes as much as before.
Five gateways cannot carry 1,200 batches a second at 3.8 ms each, so the camera fills them at about 600 while the nodes are idle.
