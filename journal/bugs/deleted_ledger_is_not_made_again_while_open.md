# A ledger's file that was deleted under an open store was not made again by that process

**Found by** [an independent check](../0792-the-promises-on-format-13.md#what-is-broken), which says how it showed. Nothing was lost.

**Fix.** A query is answered from the spare, and a write makes the file again, if nothing has taken its name and the segments are in place and vouch for the spare. [The rule](../0884-the-spare-tells-damage-from-intent.md) says why that is safe.

**Test.** [`test_spare.py`](../../tests/embedded/test_spare.py).
