# Several gateways together could bury a slow ledger in copies of their requests

**Found by** a developer, while looking into a failed audit.

**How it showed.** It was found by looking for the cause of the two spells in [the audit of 30 machines](the_audit_of_thirty_machines.md), and has no script.
A model of a ledger took 4 ms for each transaction. A hundred senders should then each have waited 0.8 s. Instead, appends ended in doubt after 5 s, with "no quorum of the ledger served a request".

**The cause.** A request that has no answer after 100 ms is sent to one more member, and so on, in case a member is silent. But all members share one queue of transactions.
Once that queue was longer than 100 ms, every request added copies to it, which made it longer still. [Taking turns](a_crowd_of_appends_buries_the_ledger.md) bounds what one gateway has under way,
but not the copies, nor the number of gateways.

**The fix** is in `crates/ledger/src/etcd/hedging.rs`. While answers keep coming, a transaction waits twice as long as others have lately needed, up to a second, before a copy is sent.
When answers stop, it is 100 ms again. One transaction every two seconds never waits longer, so members that are slow are still left for quicker ones.

**The tests** are in `crates/ledger/tests/logs/etcd_overload.rs`. The first was seen to fail without the fix. Its 2,000 appends now take about 4,500 transactions, where 4,000 is the least.
The other two show that slow and silent members are still left.

**The cost.** If a member falls silent while the ledger is slow, it may be left up to a second later. That this caused the audit's spells is likely, and not proved.

**Independent check.** It was only read. It changes when copies are sent and who is asked first, but not which answers are believed or when a request is in doubt.

**Independent check.** In [the trial of crowds](a_crowd_of_appends_buries_the_ledger.md), members ran for only 40 ms at a time. No visit failed, was lost or was stored twice.
