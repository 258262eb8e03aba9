# A sender who may not read could not send an astropy table with units

**Found by** an independent tester of the clients.

**How it showed.** In the script `ingest_token_denied_astropy_table`, a token with only the `ingest` right was denied for any table that had a unit, though the same table was stored from a file. Commit 5aa71dc has it too.

**Cause.** To convert positions to degrees, the Python package asks which columns the catalog has them in. That needs the `read` right.

**Fix.** If that is denied, it goes by the names that were given (`_names_in`, in `python/skyweave/sky.py`). It converts no column that it has only guessed.

**Test.** `test_a_sender_who_may_not_read_can_send_a_table_with_units`, in `tests/cluster/test_direct.py`, was seen to fail without the fix.

**Cost.** Such a sender must name position columns that are not in degrees.

**Independent check.** The first fix went by the usual names, and so converted a column called `ra` in a catalog whose positions were elsewhere (`served_leftovers`). That is now refused, with the remedy. Nine other cases were right or refused.
