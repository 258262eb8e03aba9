# A column of astropy's that is called `08` or `09` is refused, or loses its unit

**This is open.**

**Found by** two independent testers of the clients.

**How it shows.** An ECSV with such a column is refused. In astropy's Parquet, the column loses its unit without a word, and is refused if it is masked.

**Cause.** It seems that astropy writes these names without quotes, since they are no numbers in YAML 1.1, and that our parser of YAML 1.2 reads them as 8 and 9. That was not traced.

**What was tried.** Nothing, for it was found too late. Reading a name as the text that was written is left to try.

**Its test** is [`column_called_08.py`](../tests/known_issues/column_called_08.py), which is expected to fail.
