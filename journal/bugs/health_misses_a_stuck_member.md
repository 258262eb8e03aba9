# `health` passed while a member of the ledger was stuck on its disk

**Found by** a developer or a checker (the record does not say which).

**How it showed.** It has no script. The file system of one follower was frozen under load. No call failed, but after twelve seconds `health` still said that the cluster was healthy.
An operator would then have restarted another member, or lost a rack, with less to spare than they thought. With the leader and a follower frozen, it named only one of them.

**The cause.** It asked each member for a read. A follower that is stuck on its log still believes in its leader, and answers from memory.

**The fix.** A member that is behind two others must also move within two seconds, or it is named in `absent_ledger_members`. One that is only slow is not.

**The test.** `a_member_that_answers_but_stays_behind_is_absent_and_one_that_is_only_slow_is_not`, in `crates/ledger/tests/logs/etcd_roll_call.rs`.

**The cost.** `health` takes two seconds longer while a member is stuck, and a tenth of a second if one is a little behind.

**Independent check.** It was only read. A member is named only if it stays behind two others, so one that is stuck while nothing is being written is not noticed until the next write.

**Independent check.** A later one delayed every sync of one or two members by nine seconds, under a steady writer, so that each of the five had its turn. `health` named just those members each time, and none afterwards.
It named none whose syncs were only 100 ms late. No ingest failed. The test failed with the rule taken out.
