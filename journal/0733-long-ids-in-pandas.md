# Parquet files tell pandas which integers have nulls

**The problem.** `pd.read_parquet` gave the `right_id` of a left match as doubles, so Gaia's 5853498713190525697 became another star's id. pandas keeps integers beside nulls only if its own metadata names a nullable type.

| option | verdict |
|---|---|
| Mark every column that may be null | Nearly all may. Plain `int64` columns would change type in programs that work today |
| **Mark the columns that had a null** | Chosen. It is what `to_pandas` does |

That is known only after the last row. pyarrow takes the note from the Arrow schema in the footer, and not from the entry beside it, so the writer now adds that schema at the end. Files and the Parquet that TAP streams share this.
A file without such a column is as it was. Integers inside lists, and CSV, have no such note, and the manual says what to pass for CSV.

**Test.** `test_pandas_reads_long_ids_beside_nulls_exactly`, in [`test_written_files.py`](../tests/files/test_written_files.py).
