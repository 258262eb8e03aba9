# A load that release 0.5 began hid its objects' ids

**Found by** an independent tester, in release 0.6.

**How it showed.** Release 0.5 took the first part of a history, and 0.6 the last. A later visit founded objects with ids that the first part had.

**Cause.** Release 0.5 noted no highest id, and that was taken to mean that it was no higher than the later parts'.

**Fix.** It is [the same as for narrow ids](history_in_parts_shares_an_object_id_with_a_new_star.md). The visit is refused, as it is if 0.5 stored the whole load. A load that 0.6 has continued already cannot be recognised.

**Test.** That entry's test takes the same path through the code. The tester's script runs the real 0.5.

**Cost.** None.
