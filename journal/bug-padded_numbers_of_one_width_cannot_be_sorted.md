# Padded numbers of one width cannot always be sorted

**This is open.** **Found by** an independent tester of the fixes to files. It is a regression from one of them.

**How it shows.** If a later CSV's leading zero turns a column of integers into text, sorting it is refused even if all have one width, when they have over 15 digits or an earlier release stored them. Use `CAST(n AS TEXT)`. Sorting is also refused if the release stored the codes `007` and `010`, and a later CSV brings `108` and `NA`.

**Cause.** The catalog [notes a width](bug-padded_numbers_sort_by_letters.md) of at most 15 digits, and an earlier release noted none. An unknown width is refused, since guessing it gave wrong answers.

**Test.** [`padded_numbers_of_one_width_cannot_be_sorted.py`](../tests/known_issues/padded_numbers_of_one_width_cannot_be_sorted.py), which is expected to fail.
