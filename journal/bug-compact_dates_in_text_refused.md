# A column of text such as 20210101 cannot be compared with a date

**This is open.** It is a refusal, and no answer is wrong.

**How it shows.** In `compact_dates_in_text_refused`, `where="night > day"` fails with "Error parsing timestamp". Text such as `2021-1-1` does too. 5aa71dc answered it.

**Cause.** [A fix](bug-date_against_text_or_a_number.md) reads such a column as times, so that it keeps its time of day. Arrow reads fewer spellings as times than as dates.
The fix stays, because the bug that it mends gave wrong answers.

**What is left to try.** Read each value as a time if it has a colon, and as a date otherwise. There was no time to build and test that.

**Until then.** Ask in SQL, with `CAST(night AS DATE)`.

**Its test** is [`compact_dates_in_text_refused.py`](../tests/known_issues/compact_dates_in_text_refused.py), which is expected to fail.
