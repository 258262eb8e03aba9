# A stranger who began a thousand handshakes at once held up the ledger

**Found by** an independent check of another fix.

**How it showed.** It was found while checking the fix of `stranger_kills_ledger`. With bursts of 1,000 handshakes at each member's
peer port, on a busy machine, an ingest waited 14 s in one run and 16 s in another.

**The cause.** The front answered all of them at once, and shook hands with etcd for each. The members' own messages waited behind that work.

**The fix.** Callers are dealt into 16 queues by their address, and eight from each are answered at a time. In the same attack the longest
wait was then 0.6 s. The port that a member holds before it becomes etcd now has the gate too.

**The test.** `a_crowd_from_one_address_is_put_through_to_etcd_a_few_at_a_time` in `crates/launcher/tests/ledger_members/front.rs`.
Before, all 100 callers were put through.

**The cost.** A new connection waits behind a flood if its address is dealt into the same queue.

**Independent check.** Both ports of all five members were sent bursts of 500 greetings from 200 addresses, so that every queue had its share, for half a minute. The longest ingest took 0.6 s.
A member that was killed half-way came back during the flood. That was with [the cheaper keys](handshakes_starve_the_ledger.md). It was not tried with secrets from an earlier build.
