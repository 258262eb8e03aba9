# A mirror of a store of commit 5aa71dc can be refused when it is refreshed

**This is open.** Nothing is lost, and no answer is wrong.

**Found by** an independent tester of the recent fixes, with the real program of that commit.

**How it shows.** A mirror of such a store is read with this build. The original goes on under `5aa71dc` until it has folded its log twice, is upgraded, and is copied over the mirror again.
The mirror is then refused, as a copy that "has gone its own way". The guarantees say that a mirror which is only read may be copied over again. It may, if the original is upgraded before it goes on.

**Cause.** When the mirror is read, it notes a hash of its last entry. The earlier build trims that entry from the original and keeps no trace of it, so the new ledger cannot show that it ever had it.

**Why it is not fixed.** A store that has batches of its own looks just the same, once a copy that parted from it under that commit has been copied over it: it has a note of one entry, and a ledger that has trimmed that position.
The earlier build wrote nothing else by which to tell them apart, and the copying has replaced the only ledger that could say what the note stood for.
Accepting such a ledger [was tried](bug-copies_of_an_old_store_look_alike.md), and the store then lost its own batches and deleted its packs. The refusal is the lesser harm.
A mirror could instead keep a list of all its batches beside its segments, and compare that. It would be a new format, would still fail once a catalog had expired, and was not tried.

**What to do meanwhile.** Copy the original into an empty folder, once. Or upgrade the original no later than its mirror.

**Its test** is [`mirror_of_an_old_store_refused.py`](../tests/known_issues/mirror_of_an_old_store_refused.py), which is expected to fail. It strips from each store what the earlier build did not write, so it does not need that program.
