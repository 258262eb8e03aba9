# A column that was converted from hours is still refused in SQL

**This is open.** It has not been fixed yet.

**Found by** an independent tester of [the fix that caused it](bug-whole_sky_in_hours_passes_in_parts.md).

**How it shows.** A sky in hours is selected by a statement, and its `ra` is multiplied by 15 under the same field. `distance` then refuses it as hours. An ingest did too, which has been fixed.

**Cause.** The client notes on the column that it fills the sky in hours (`client/src/answer.rs`). That note comes back in the answer, and a later statement trusts it over the values.

**Test.** [`mark_of_hours_outlives_its_conversion.py`](../tests/known_issues/mark_of_hours_outlives_its_conversion.py), which is expected to fail.
