# A refusal told a guest how full the owner's space was

**Found by** an independent tester.

**How it showed.** A user who could write to one small table was told the size of all its owner's tables.

**Cause.** The refusal had the same words for everybody.

**Fix.** The space that limits a write knows whether the writer is a guest, and then gives no figure.

**Test.** `test_a_guest_is_not_told_how_full_a_space_is`, in `tests/web/test_rights_in_use.py`, fails on release 0.6.

**Cost.** None.
