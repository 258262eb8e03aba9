# A column of text such as 20210101 could not be compared with a date

**Found by** an independent check of another fix.

**How it showed.** In the script `compact_dates_in_text_refused`, which was a known issue, `where="night > day"` failed with "Error parsing timestamp".
Text such as `2021-1-1` did too. 5aa71dc answered both.

**Cause.** [A fix](date_against_text_or_a_number.md) reads such a column as times, so that it keeps its time of day. Arrow reads fewer spellings as times than as dates.

**Fix.** A function of ours takes the place of that cast (`TimeOrDate` in `query/src/numbers.rs`). It reads each value as a time, and if that fails as a date.
Text that is neither is still an error.

**Test.** `test_a_column_of_text_is_compared_with_a_date_in_any_of_its_spellings` in `tests/test_conditions.py`, and the first two statements under
"A column of text is read in every spelling of a date" in `tests/test_forms.sql`. They were seen to fail first.

**Cost.** None that was measured.

**Independent check.** Text such as `59215`, `210102`, `2021010105`, `20210101T050000` and `2021-1-1 05:00:00` was compared with a date, and none was silently taken for one.
Text is read to the microsecond, so `2021-01-01T00:00:00.0000001` is not after its date. The test failed on a build from before the fix.
