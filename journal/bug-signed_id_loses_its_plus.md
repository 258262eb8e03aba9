# An id loses its plus sign

**This is open.** It has not been fixed yet.

**Found by** the developer who mended [other changed ids](bug-csv_ids_become_floats.md).

**How it shows.** A CSV's ids `+12` and `-13` are stored as the integers 12 and -13. Beside `13`, `+12` is rightly kept as text.

**Cause.** We have not traced it. The reader seems to take a plus for padding unless the column also has a positive number without one.

**Test.** [`signed_id_loses_its_plus.py`](../tests/known_issues/signed_id_loses_its_plus.py), which is expected to fail.
