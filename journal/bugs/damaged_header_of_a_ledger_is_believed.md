# Damage to five bytes of the ledger's header was believed, and not mended

**Found by** [an independent check](../0792-the-promises-on-format-13.md#what-is-broken), which says how it showed. Nothing was lost.

**Fix.** Another format in the header counts as damage if the spare is of this format and the segments vouch for it. So does a version that makes SQLite take the file for read-only. [The rule](../0884-the-spare-tells-damage-from-intent.md) says why that is safe.

**Test.** [`test_spare.py`](../../tests/embedded/test_spare.py).
