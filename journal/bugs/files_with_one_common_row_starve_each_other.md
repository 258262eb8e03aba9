# Files that began with the same numbers held each other up

**Found by** an independent tester of the fixes to files without a key.

**How it showed.** 300 different files began with one standard star, whose rows differed only in words. Sent from 32 threads with a timeout of 5 s, about 60 timed out. This was a regression.

**Cause.** [The hashes of a look](../0690-a-look-holds-until-the-commit.md) left out words, so each commit voided all the others. Their senders began again at once, and only one could win each round.

**Fix.** Words count too. A sender whose look no longer held waits for a random time, which doubles up to a second.

**Test.** The tester's script, which is timed, and so is not in the suite.

**Cost.** Files that share the very same first or last row, and come at once, are still stored one after another. A key avoids that.
