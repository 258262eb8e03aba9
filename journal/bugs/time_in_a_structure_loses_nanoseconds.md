# `to_astropy` cut a time of day inside a structure to microseconds

**Found by** an independent tester of the documents.

**How it showed.** A column or a list of such times kept every digit, but a structure silently lost the last three. The release did so too.

**Cause.** Structures and maps became Python's objects directly, and Python's times end at microseconds.

**Fix.** A time of day that has nanoseconds becomes text at any depth.

**Test.** `test_and_of_one_inside_a_structure_or_a_map`, in [`test_whole_values.py`](../../tests/test_whole_values.py), fails without the fix.

**Cost.** None.

**Independent check.** `to_astropy` kept all nine digits of a time of day inside a structure, and its nulls.

**A later check.** Twelve shapes of times in structures, lists and maps, with nulls and with no rows, went through to_astropy with no error and no digit lost.
