# pandas rounded long ids in a folder of answers

**Found by** an independent tester.

**How it showed.** Each file was read rightly, but the folder gave doubles if its first file had no null among the ids.

**Cause.** A column was noted as nullable only if that very file had a null, and pandas reads only the first file's note.

**Fix.** A nullable column of 64 bits is also noted if any value needs over 32 bits, or the file has no rows. Even Gaia's least id needs 33.

**What we did not choose.** To note every column of integers would be sure, but would change the type of every count and row number that users read.

**Test.** `test_pandas_keeps_long_ids_in_a_folder_whose_first_file_has_no_null`, in `tests/files/test_written_files.py`.

**Cost.** pandas gives such columns its type `Int64`, and not NumPy's.
