# A crowd of appends could bury a ledger that was only slow

**Found by** runs of the tests on a busy machine.

**How it showed.** It has no script. On a busy machine, `concurrent_appends_are_read_once_each_in_order` once failed with "the ledger kept overtaking an append".
With ten of the logs' tests on one core, it and one other failed in three runs of three, with "no quorum of the ledger served a request".

**The cause.** A handle sent all its appends at once. An append passes only if the head has moved less than 128 revisions since its sender last looked, so some of a crowd of 200 had
to try again, and the same ones could lose every time. Each that waited for more than 100 ms also sent further copies, which made the ledger slower still.

**The fix.** The appends of a handle take turns, 16 at a time and in their order of arrival. One waits for as long as those ahead are being answered. If the quorum is missed, its wait
counts against its own five seconds, so a long queue is refused as soon as a short one. It is refused, and not left in doubt, for nothing of it was sent.

**The tests** are the two in `crates/ledger/tests/logs/etcd_crowds.rs`. The ten tests on one core then passed.

**The cost.** One gateway commits at most 16 entries in the time of one commit, which is 3,200 a second if that is 5 ms.

**What is left.** When a request has been answered, its other copies are withdrawn, and etcd logs "failed to write status" for each. That does no harm.

**A test that was wrong.** `an_append_whose_answer_is_lost_learns_its_position` also failed once. It took any revision between its own look and the entry for a second commit of that entry.
But a pin that takes more than 100 ms is sent again, and the late copy makes a revision too, which is harmless. With each of etcd's syncs delayed by 150 ms, it failed in three runs of three.
It now counts the writes of the head, which every commit of an entry makes and nothing else does, and it passes with the same delay.

**Independent check.** The replaced test is as strict as the old one, and would also see a copy that committed after the answer. With the test of the entry's key taken out of the transaction, it failed with "a later copy committed too".
The turns were only read, and their two tests run. An append that waits has sent nothing that could commit, so it is rightly refused and not left in doubt.

**Independent check.** A later one was a trial of crowds, on a real cluster for 100 s. Forty-eight threads sent visits, and eight sent loads of three small parts, some of them twice at once. Meanwhile up to five members
of the ledger crawled, up to three were paused or one was killed, or a gateway crawled or was killed. All 18,242 visits were acknowledged, each with a version of its own, and each was stored once. Both tests failed with the turns taken out.
