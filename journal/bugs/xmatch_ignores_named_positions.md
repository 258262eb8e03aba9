# xMatch ignored the position that was named for a catalog

**Found by** an independent tester of the web services and files.

**How it showed.** A request named a catalog's `ra_now` and `dec_now` as `colRA2` and `colDec2`. It got the pairs of the stored `ra` and `dec`, without a word.

**Cause.** Those parameters were read only for an upload.

**Fix.** To name another of a catalog's columns is refused, as it is in Python (`web/src/xmatch/side.rs`). A name that is no column's is still ignored, for clients send one for every table.

**Test.** `test_a_catalog_is_not_given_another_position`, in `tests/web/test_xmatch.py`, was seen to fail without the fix.

**Cost.** None.
