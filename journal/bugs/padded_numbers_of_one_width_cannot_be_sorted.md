# Padded numbers of one width could not always be sorted

**Found by** two independent testers of the fixes to files. It was a regression from two of those fixes.

**How it showed.** A later CSV's leading zero turned a column of integers into text, and sorting it was refused although all had one width, if that was over 15 digits.
Sorting was also refused if 5727d02d had stored the codes `007` and `010`, and a later CSV brought `108` and `NA`. While mending that, we found the same refusal in new catalogs, once one file of codes had an `NA` and another had no leading zero.

**Cause.** The catalog [noted a width](padded_numbers_sort_by_letters.md) of at most 15 digits. And an `NA` in any batch counted as a word among the numbers, though in a single file it does not.

**Fix.** Every width of a 64-bit integer is noted. A placeholder is no longer a word, and a column that has had only placeholders takes the width of its first codes.
Text of 5727d02d has no known width, so a file that joins it with numbers and placeholders marks it only if those numbers differ in width among themselves.
A fraction such as `9.5` is no longer taken for a code of three digits.

**What cannot be told.** If 5727d02d stored the integers, its ledger says the same of `1230` and `1400` as of `99` and `1400`. Guessing gave wrong answers, so such a column is still not sorted once it has become text.
The changelog has the remedy, which is one batch with `as_text`.

**A lead that is no loss.** A file with `009` and `1200` has the integers 9 and 1200, as files.md says, and they read so at once. If a later file makes the column text, they become `9` and `1200`.
Refusing that later file would lose a batch and bring no zero back. The manual now says this.

**Tests.** `test_a_catalog_remembers_the_one_width_of_its_integers`, `test_codes_are_still_put_in_order_if_one_is_missing` and `test_a_fraction_is_no_code_though_it_is_as_long`, in `tests/files/test_mixed_columns.py`, failed first.
Catalogs of 5727d02d were tried by hand.

**Cost.** Six more values of the byte that says what a column has held now stand for widths.

**Independent check.** Codes with `NA` and codes of 20 digits now sort, and 700 random sequences of batches gave no numbers out of order.
