# One user's table took the place of TAP_SCHEMA for everybody

**Found by** an independent tester.

**How it showed.** After a user saved `tap_schema.columns`, that name in lower case gave the copy to every user of TAP.

**Cause.** TAP's own tables come with a statement as uploads, and an upload hid only a catalog of the same spelling.

**Fix.** An upload in one of TAP's schemas hides a catalog of its name in any case. Refusing such names would have left those that are stored already.

**Test.** `test_no_table_takes_the_place_of_those_of_tap`, in `tests/web/test_rights_in_use.py`, fails on release 0.6.

**Cost.** None.
