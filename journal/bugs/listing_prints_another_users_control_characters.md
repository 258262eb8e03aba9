# A listing printed another user's control characters

**Found by** an independent tester.

**How it showed.** A column name with a newline and an escape forged a line of `skyweave catalogs`.

**Cause.** Only the keys of `skyweave batches` were escaped.

**Fix.** One function escapes users' text for `catalogs`, `queries`, `batches`, error messages and the tables that are printed on a terminal. The last two keep their newlines.

**Test.** `test_a_listing_escapes_the_control_characters_of_a_columns_name`, in `tests/web/test_rights_in_use.py`, fails on release 0.6.

**Cost.** None.
