# On a fast machine, the audit's flood might have met no refusal

**Found by** a developer or a checker (the record does not say which).

This was a fault of a test, and there is no script for it.

**How it showed.** `test_the_analysts_meet_what_they_are_there_for` requires that some statement of the nights was refused as `overloaded`. Only the flood brings that about: 240 streams, which each have three seconds.
It has not been seen to fail. But on a busy machine, with no fault and no other clients, one such flood had 234 streams served and only 3 refused. `5aa71dc` did much the same, with 14 to 30 refused.

**Cause.** A flood costs the servers 30 to 45 seconds of processor time. Thirty-two idle cores can do that before any caller gives up.

**Fix.** The 240 streams, their timeout and the assertion are as they were. Among them now come 60 more, which have half a second (`tests/audit/floods.py`). The flood is thus larger, and their answers are checked like the others.

**Test.** A machine three times as fast was imitated by a flood of a third the size. In two tries none of its 80 usual streams was refused, and 3 and 5 of its 20 hasty ones were.
