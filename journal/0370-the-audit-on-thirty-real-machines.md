# The audit on thirty real machines, again

## The question, written before the run

[This audit](bug-the_audit_of_thirty_machines.md) failed twice on 30 real one-core machines, and has since passed only as processes on one machine, with disks in memory.
Does the rebuilt engine keep its promises there? One machine cannot say, for it cannot lose a whole machine's unsynced writes, and its servers do not pay for their network with their only core.
The audit is defined on 20 nodes, 5 gateways and 5 members of the ledger, so no smaller cluster will do.

**The prediction.** Nothing is lost and no answer is wrong. There are far fewer segments than before, so healing takes seconds. If anything fails, it will be patient calls at a full gateway.
