# Some handovers in the simulation are late

A gateway that trusts a visit's pairs from before a change must be caught in 120 of 600 seeds. After a set of unrelated fixes, it was caught in 118.

We first looked for a fix that hid the planted bug. But 900 further seeds caught it in 206, which is 137 for every 600. So the usual count had drifted, from [174](0055-why-the-fault-tests-failed.md) to about 130, and any change of timing had about one chance in six of failing the test.
We did not find which earlier change caused the drift.

To lower the limit, or to count other kinds of wrong answer too, would have weakened the test. Instead, the simulation now delays one handover in six by up to half a second, so that more commits come between a visit's route and its handover.
It does so in all runs but those that measure waits, whether or not a bug is planted. So the real code meets that race more often too. The bug is now caught in 174 of the same 600 seeds, and the limit is unchanged.
