# A revoked token went on reading

**Found by** an independent tester.

**How it showed.** A reader had one batch of a private table when its token was revoked and the table unshared. It then read all four million rows.

**Cause.** The token and the grants were judged only when a call began.

**Fix.** A run's ticket notes each table that the run reads, and both the token and those tables are judged before every reply (`Ticket::check_rights`). The token is judged by the port that let it in, so an expiry, the list of revoked users and retired secrets count too. A back-up's stream checks its token likewise.
I first thought of listing every private table that the caller could see when the call began, which needs no word from the planner. An unshare of an unrelated table would then have ended the answer.
A tester of the fix found that the name of a `WITH` table was noted too. Only a table that has been found is now.

**Test.** `test_a_reading_ends_with_its_right`, in `tests/web/test_rights_in_use.py`, fails on release 0.6.

**Cost.** One signature and one small file for each reply. What the gateway has already sent ahead can still be read.
