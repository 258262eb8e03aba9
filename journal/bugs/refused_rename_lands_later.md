# A rename that raised `Conflict` took effect later

**Found by** an independent tester of the core.

**How it showed.** One attempt was held up. The next was refused because a load had taken the name. The load was given up, and the first attempt landed.

**Cause.** The client took every `Conflict` for a verdict on all attempts.

**Fix.** None of its own was needed: [the call is closed](../0520-settling-a-call.md) before any refusal is raised.

**Test.** `test_a_rename_that_a_load_refused_does_not_land_once_that_is_given_up`, in `tests/cluster/test_lost_answers.py`.

**Cost.** That of settling.
