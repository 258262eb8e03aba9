# Times that are declared in text lost their nanoseconds in SQL

**Found by** an independent tester of the fixes to answers.

**How it showed.** A VOTable's text of times was cut to microseconds in `USING`, `IN (SELECT …)`, `min` and `max`. So times that differ by less were taken for equal.

**Cause.** Each of those places cast the text to a timestamp in microseconds, because nanoseconds end in 2262. This was a regression from comparing such texts as times.

**Fix.** [One rule](../0660-declared-times-stay-text.md): such a column stays text, and is compared as a count of nanoseconds that holds any year.
Looking for the same mistake, we found that `ORDER BY`, `coalesce` and `CASE` still went by the letters or by microseconds. The rule covers those too.

**Test.** The last two tests of `tests/web/test_uploaded_times.py`. Both fail without the fix.

**Cost.** A sort by such a column parses it, which was not timed. `min` and `max` are text again, as they were in 5727d02d.

**Independent check.** A tester found that `DISTINCT ON` still chose its row by the letters. That was mended, and the test has such a statement.
