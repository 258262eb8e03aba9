# A whole name gained a point when its column became text

**Found by** an independent tester of the clients. It was a regression from [letting names become text](later_csv_with_name_1_10_is_refused.md).

**How it showed.** CSV files had the names `1.1`, then `2`, and then `1.10`. The stored `2` became `2.0`, so a search for it found nothing.

**Cause.** Doubles were turned into text on the guess that they had been written as Arrow writes them.

**Fix.** They become text only if the catalog has noted that each has a fraction, and so has one spelling. A whole one may have been `2` or `2.0`, so the later file is then refused, with its remedy.
The note uses the same spare values as [the width of integers](padded_numbers_sort_by_letters.md).

**Test.** `test_whole_names_that_became_doubles_are_never_respelt`, in [`test_every_byte.py`](../../tests/files/test_every_byte.py), fails without the fix.

**Cost.** A catalog that `5727d02d` began with such names has no note, so it refuses a file with `1.10`. That release stored it as `1.1`.
