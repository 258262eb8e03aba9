# Two kinds of CSV with no text in their ids are refused

**This is open.** It is a refusal, and nothing is lost.

**Found by** an independent tester of the fixes.

**How it shows.** A CSV of no rows that is the first part of a new catalog makes its ids integers, so a later part with text ids is refused. And `skyweave verify` takes an id that is the empty text, in a CSV of pairs, for a missing one.

**Cause.** A CSV has no types. A column of no values has to be given some type, and an empty field is read as a null.

**What was tried.** [An empty CSV](bug-empty_csv_refused_by_text_ids.md) is now taken by a catalog that exists, and [other awkward ids](bug-verify_rejects_an_id_of_na.md) are verified. These two are what those fixes leave, and nothing more was tried.

**Its test** is [`csv_ids_that_are_empty.py`](../tests/known_issues/csv_ids_that_are_empty.py), which is expected to fail.
