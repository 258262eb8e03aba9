# Where the time goes at full size

## The question, written before the run

The release `1bbd0934` misses its waits on small machines: the night by a little, and the camera by far. Before anything is made faster, we want one table that says where the time goes.

1. How far is each wait from the least that this hardware could need?
2. In which phases are the typical request and the slowest hundredth?
3. Are the machines of each role computing, sending, on disk or waiting? Earlier runs gave only how busy they were.
4. Are the last requests last because of a slower machine, more work, a fault, or a wait for others?

One machine cannot answer these. It holds a hundredth of the sky, its loopback is nearly free, and its cores are all alike. The sky needs about 90 disks of 8 GiB, so no smaller cluster than 100 plays the night.
The camera then takes 47 of the same machines, and the rest are given up.

**The prediction.** The night's p99 is 260 to 320 ms, all of it in the bulge, and half of that in the last node's join. Over the whole night nodes are idle for three quarters of the time, and at its peak for under half.
The camera's p99 is 3 to 5 s. Its slowest batches all go through two or three gateways, which are those on the slowest machines.
