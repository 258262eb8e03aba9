# A scanner gave a computed column the old unit

**This is fixed.**

**Found by** a review of the manual's warnings.

**How it showed.** A scanner that turned `flux` into mJy gave a catalog that said 1000 Jy.

**The cause.** pyarrow keeps the table's notes, and does not say which columns it has computed.

**The fix.** The first values of each column that has a unit are looked for in the file that they came from, and the scanner is refused if they are not there. Refusing every scanner that has units would have stopped plain ones, and dropping the units would have changed what motions mean.

A table that was made from a scanner no longer knows its files, so nothing can be compared there.

**Its test** is `test_a_column_that_a_scanner_computes_does_not_keep_the_old_unit` in [`test_stated_values.py`](../../tests/files/test_stated_values.py).

**The cost.** Those columns of the first file are read once more, as far as needed.

**Independent check.** A tester computed a column after up to 200,000 zeros or NaNs, and swapped in another column, and those scanners were refused. The old unit stayed only with a reader made from the scanner, which no longer knows its files, and when the one computed value was also in the file.
