# A withdrawal skipped the first name of a list

**Found by** an independent tester.

**How it showed.** `withdraw --ids-from` with three names, one on each line, withdrew two and reported success.

**Cause.** The first name was taken for the header of the only column.

**Fix.** A header that is not the catalog's own name for its ids is looked up, and the list is refused if it is an id. A sender that may not read the catalog must use a usual name, such as `id`. A blank line in such a list is no longer refused, since an id cannot be missing.

**Test.** `test_no_name_in_a_list_of_ids_is_taken_for_its_header`, in `tests/test_changing_rows.py`.

**Cost.** One more search, for a text file with another header.
