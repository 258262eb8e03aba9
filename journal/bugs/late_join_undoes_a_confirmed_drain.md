# A late attempt at a join undid a later drain

**Found by** an independent tester of the core.

**How it showed.** A `join` was held up on its link, was tried again, and succeeded. The node was then drained. The first request arrived, and put it back in service. A late `drain` undid a `join` in the same way.

**Cause.** Other changes void older attempts by their version, but these two make none.

**Fix.** Each first asks for the ledger's position, and all its attempts name that. The ledger remembers where each node was last drained or put in service, and an attempt from before then changes nothing.

Our first fix had the client [close its call](../0520-settling-a-call.md) before it returned. A command that failed or was killed could not do so, and its attempt still undid a later one that was confirmed. That fix has been taken out.

**Test.** `test_a_late_join_or_drain_does_not_undo_the_other`, in `tests/cluster/test_lost_answers.py`.

**Cost.** One more round trip for each join and drain.
