# A later file made the larger of 9 and 100 be 9

**Found by** a reviewer of catalogs that change, and reproduced by an independent tester.

**How it showed.** A second CSV file with words in a column of integers turned that column into text. `max` and `ORDER
BY` then compared characters, without a word.

**Cause.** A column that one file gives both numbers and words is marked, and is then never put in order. But a catalog
kept only its first batch's marks, and got none when the words and the numbers were in different files.

**Fix.** Joining a batch to a column whose type was only guessed marks that column if one has integers and the other
text, or if the batch is marked. Ids, names and flags are spared, as they are in one file. Refusing the batch was the
other choice, but the manual promises to take it.

**Test.** `test_words_and_numbers_from_different_files_are_not_put_in_order`, with
`test_words_alone_and_names_are_still_put_in_order` for what must not change.

**Cost.** Ordering such a column needs a cast. A column that an earlier build has already turned into text has no mark
until a later file gives it numbers.

**Independent check.** A tester found that `0930` in one file and `1001` in the next were marked, though they have no word.
The mark is now kept only if the column has held text that is no number.
The same tester found a cost that remains. A gateway cannot tell that a column was named in `as_text`, so a later file
of digits that is sent without that option marks it, and nothing clears a mark. Ordering it then needs a cast in SQL.
