# The audit, the camera and twelve large machines, on the final build

## The questions, written before the runs

1. Does the audit of thirty pass with all its 37 faults? [It has held through 30](0981-the-audit-of-thirty-holds.md), on a build from before rows could be withdrawn.
2. Does [turning new patches away](1020-a-busy-gateway-turns-new-patches-away.md) shorten the camera's tail on 47 and on 100 machines? One machine has too few cores for 30 gateways.
3. Do twelve machines of 8 cores take at least the rate of 100 small ones?

**The predictions.** The audit passes. The p99 at 5,000 batches a second falls from 4 to 7 s to about 2. The large machines do better than that, for only twelve gateways follow the ledger.
