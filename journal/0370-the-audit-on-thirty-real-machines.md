# The audit on thirty real machines, again

## The question, written before the run

[This audit](bugs/the_audit_of_thirty_machines.md) failed twice on 30 real one-core machines, and has since passed only as processes on one machine, with disks in memory.
Does the rebuilt engine keep its promises there? One machine cannot say, for it cannot lose a whole machine's unsynced writes, and its servers do not pay for their network with their only core.
The audit is defined on 20 nodes, 5 gateways and 5 members of the ledger, so no smaller cluster will do.

**The prediction.** Nothing is lost and no answer is wrong. There are far fewer segments than before, so healing takes seconds. If anything fails, it will be patient calls at a full gateway.

## The run was not finished

It played commit `9183c3ca`. I left the machines unattended for too long, and they were taken back before I had fetched the records. **So the audit has not passed there.** This is what I had seen by then.

- After each of 15 kills and pauses, health came back within 30 s. After one node was rolled back it took 43 s. Eleven cuts and losses of power were scheduled, and I did not see their outcome. No wipe was played.
- One watch had finished its check, with no violation. It covered the first six kills. The other watches and the benchmark had not reported.
- The prediction about segments was wrong. There were 1.46 million after 26 minutes, and all five gateways were full while the median machine was 64% busy. `health` took from 3 to over 10 s.
