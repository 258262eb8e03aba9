# A far date cannot be compared with a column in nanoseconds

**This is open.** It has not been fixed yet.

**Found by** a developer or a tester, after [the fix for other units](bug-times_meet_constants_in_the_wrong_unit.md).

**How it shows.** `t < '9999-12-31'` fails with "Overflow converting".

**Cause.** The constant is converted to nanoseconds, which reach only from 1677 to 2262.

**Test.** [`far_date_beside_nanoseconds_is_refused.py`](../tests/known_issues/far_date_beside_nanoseconds_is_refused.py), which is expected to fail.
