# Two kinds of sound Avro file were called damaged

**Found by** an independent tester of the clients. It was a regression from checking each block's count of records.

**How it showed.** A file was refused if it had a field of the type `null`, or a block of no records, as an idle writer makes.

**Cause.** Each block is decoded as one list of records. The library cannot put a `null` field in a list's structure, and a count of zero already ends a list, so the end that we added was left over.

**Fix.** Such fields have no bytes, so the library is not told of them, and they are put back afterwards. An empty block gets no second end. A `null` field inside a nested record is still refused, as it was by the last release.

**Test.** `test_an_empty_field_or_block_is_no_damage` in [`test_alerts.py`](../../tests/files/test_alerts.py).

**Cost.** None is known.

**Independent check.** A field of the type `null`, first or in the middle, is read with the other columns in their places, and so are files with empty blocks at the start, middle or end.
