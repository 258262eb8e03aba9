# `replaces` accepted the key of a withdrawal

**Found by** an independent tester.

**How it showed.** The withdrawal was then listed as retracted, but none of its rows came back.

**Cause.** Only `retract` refused such a key.

**Fix.** Both now ask the same function.

**Test.** `test_a_withdrawal_cannot_be_replaced` failed on release 0.6. The simulation accepts this refusal only of a batch that names a withdrawal.

**Cost.** None.
