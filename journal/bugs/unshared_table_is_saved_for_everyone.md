# A private table was saved under a public name

**Found by** an independent tester.

**How it showed.** Its owner shared it with everyone, asked for its rows, unshared it, and saved that result under a plain name.

**Cause.** The client kept the verdict from when the result was prepared.

**Fix.** A prepared answer now lists its tables. The client has them judged again before it saves or ingests the rows under a public name, and the gateway does so once more just before a save commits. The client must ask too, for a gateway sees only an upload if the rows were read already.
A name in another user's space counts as private whether or not a table has it, so the question tells nothing about that space.

**Test.** `test_a_result_is_judged_again_when_it_is_stored`, in `tests/cluster/test_staying_private.py`, fails on release 0.6.

**Cost.** One more call when a result is stored under a public name.
