# A column that was converted from hours was still refused in SQL

**Found by** an independent tester of [the fix that caused it](whole_sky_in_hours_passes_in_parts.md).

**How it showed.** A sky in hours was selected by a statement, and its `ra` was multiplied by 15 under the same field. `distance` then refused it as hours.

**Cause.** The client notes on the column that it fills the sky in hours. That note came back in the answer, and a later statement trusted it over the values.

**Fix.** An answer no longer carries the note, so every table is judged by its own rows. We first had the client take the note off once the rows no longer fitted it.
That failed, because the statement is planned, and refused, before the client reads any row.

**Test.** `test_an_answer_in_hours_is_doubted_until_it_is_converted`, in `tests/files/test_positions.py`. It fails without the fix.

**Cost.** None.
