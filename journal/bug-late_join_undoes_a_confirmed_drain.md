# A late attempt at a join undid a later drain

**Found by** an independent tester of the core.

**How it showed.** A `join` was held up on its link, was tried again, and succeeded. The node was then drained. The first request arrived, and put it back in service. A late `drain` undid a `join` in the same way.

**Cause.** Other changes void older attempts by their version, but these two make none.

**Fix.** They carry a call's number. If one succeeds while another of its attempts may be on its way, its client [closes the call](0520-settling-a-call.md) before it returns. A call that ended with an error can still land later.

**Test.** `test_a_late_join_or_drain_does_not_undo_the_other`, in `tests/cluster/test_lost_answers.py`.

**Cost.** One more entry for such a call.
