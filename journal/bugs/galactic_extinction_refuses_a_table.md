# Galactic extinction refuses a table

**This is fixed.** It was a needless refusal.

**Found by** an independent tester.

**How it showed.** The comment "AB system, corrected for Galactic extinction" had a table refused as galactic.

**The cause.** A word such as "system" made a frame of "galactic" wherever it stood in the line.

**The fix.** That word must now stand just after it, or be its subject, as in "coordinates are galactic".

**Its test** is `test_other_words_and_what_a_table_declares_leave_no_doubt`, in [`test_remarks.py`](../../tests/files/test_remarks.py).

**The cost.** None was seen.
