# A result gives other rows if the store that is served to it is replaced by an older copy of its folder

**This is open.** It is what remains of [a wider bug](bug-result_outlives_a_restore.md).

**Found by** a developer, while mending that bug.

**How it shows.** A notebook is connected to `skyweave serve`, and holds a result. The server is stopped, and started at the same address on an older copy of the store's folder.
Once the copy has taken enough batches to reach the result's version, reading the result again gives the copy's rows, without a word.

**Cause.** A result names its store and its version, and a copy has the same name as its store.

**What was tried.** Naming the store mended this for `skyweave restore`, which always gives the target a name of its own. To tell copies apart, the ledger would have to keep a hash of the history for every version,
as for [their back-ups](bug-a_store_backs_up_after_its_copy.md). That changes its format, and was not tried.
A result could instead carry a digest of the keys and fingerprints of the batches that its catalogs had at its version, which the ledger already keeps. That was not built either, for there was no time to show
that expiry, a retraction or a restore never changes the digest, and any such change would refuse a sound result.

**What to do meanwhile.** Go back by restoring a back-up, or have everyone make their queries again.

**Its test** is [`result_outlives_an_older_copy.py`](../tests/known_issues/result_outlives_an_older_copy.py), which is expected to fail.
