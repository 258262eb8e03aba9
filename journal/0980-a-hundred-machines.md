# The camera and the night on a hundred machines

## The questions, written before the runs

[The last runs on real machines](0871-the-camera-on-real-machines.md) had a build that was not fully optimised, and senders whose pings added to an overload. They found every gateway full at about 1,000 batches a second.

1. What does a true release build take on 100 machines, and how should they be divided between gateways and nodes?
2. Does the rate grow with the number of gateways, and what does a full gateway or leader spend its core on?
3. Does the brief's night meet its 250 ms, now that visits are trimmed and merging pauses at a peak?

One machine cannot say, for its loopback is nearly free and it has too few cores for 30 gateways. The targets are defined on 100 machines.

**The prediction.** 30 gateways answer 1,200 a second with a p99 of 2 to 4 s, most of it from the cold start, and no division of the machines gets past 2,000 a second.
