# A retraction that lost a race with a drop was acknowledged with the drop's version

**Found by** the independent search of commit 5aa71dc.

**How it showed.** It was seen once, and had no script. Two calls were given one version, though each retraction is promised one of its own, and the retraction had done nothing.

**The cause.** The ledger took a dropped catalog for an earlier attempt at the same retraction.

**The fix.** Such a retraction is now `NotFound`, and says at which version the catalog was dropped. That is what it would have been told a moment later. One that took effect before the drop still gets its own version when it is repeated.

**The test** is `a_retraction_that_a_drop_has_overtaken_is_told_so_and_is_given_no_version`.

**The cost.** None. The entry changed nothing before either, so old logs build the same state.

**Independent check.** The test failed with the old rule put back. Neither rule changes the state, so an old log is read alike by both.
