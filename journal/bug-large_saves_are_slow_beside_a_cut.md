# Wide matches and large saves can still time out while a rack and a machine are cut off from the other nodes

**This bug is open.** It breaks P60 of [the promises](../docs/promises.md). It has no script in `tests/known_issues`, for only whole nights have shown it. This one needs root and takes 13 minutes:
`python -m tests.audit.rough links --seed 716`, on four busy cores. The seed does not fix the timing, so that may also pass.

**How it shows.** On `f79db1c`, a save of a match with 118,264 pairs timed out at 60 s, and so did its repeat. A rack and one more machine could reach the gateways and the ledger, but not the other nodes.
Other saves of that size took from 8 to nearly 60 s under the same cut. Before it they had taken about 6 s at most, and under the night's later cuts they took up to 47 s.
The save succeeded when it was sent again at the end of the night. No answer was wrong, and ingests and queries went on.

Night 831 of [the independent check](../docs/promises.md#the-nights) met it too, on `18965ba`. Under the same kind of cut, a match of a tiny cone at 20" timed out at 30 s, and another took 22 s.
The cores had some time to spare then. A short night of only that cut, on seed 823, did not show it.

**The cause** is not known. In the rough night the cores were hardly ever idle, which may be a part of it. But the saves were slowest under this cut, and not at the end of the night, when the catalogs were largest.
Every call that timed out was a match wider than the margin, for which nodes fetch rows from each other. So the likely cause is that such a match waits for one fetch after another that must fail.

**What was tried.** The same night has shown two causes, and both have been mended: [pieces that could not be fetched](bug-saves_fail_when_nodes_cannot_reach_each_other.md),
and [saves that queued behind such fetches](bug-saves_queue_behind_fetches_that_must_fail.md). Its three plays had nine, one and two timeouts. Nothing has been tried since the third.

**What to do meanwhile.** Ask again, or save the same `Result` again, with a longer timeout. That is always safe.
