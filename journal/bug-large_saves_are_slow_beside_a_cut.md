# Large saves can still time out while a rack and a machine are cut off from the other nodes

**This bug is open.** It breaks P60 of [the promises](../docs/promises.md). It has no script in `tests/known_issues`, for only a rough night has shown it, which needs root and takes 13 minutes:
`python -m tests.audit.rough links --seed 716`, on four busy cores. The seed does not fix the timing, so that may also pass.

**How it shows.** On `f79db1c`, a save of a match with 118,264 pairs timed out at 60 s, and so did its repeat. A rack and one more machine could reach the gateways and the ledger, but not the other nodes.
Other saves of that size took from 8 to nearly 60 s under the same cut. Before it they had taken about 6 s at most, and under the night's later cuts they took up to 47 s.
The save succeeded when it was sent again at the end of the night. No answer was wrong, and ingests and queries went on.

**The cause** is not known. The cores were hardly ever idle, which is a part of it. But the saves were slowest under this cut, and not at the end of the night, when the catalogs were largest.
One guess is that the pieces of a save wait behind matches whose nodes try in vain to fetch from each other.

**What was tried.** The same night has shown two causes, and both have been mended: [pieces that could not be fetched](bug-saves_fail_when_nodes_cannot_reach_each_other.md),
and [saves that queued behind such fetches](bug-saves_queue_behind_fetches_that_must_fail.md). Its three plays had nine, one and two timeouts. Nothing has been tried since the third.

**What to do meanwhile.** Save the same `Result` again, with a longer timeout. That is always safe.
