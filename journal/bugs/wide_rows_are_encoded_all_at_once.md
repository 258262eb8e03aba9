# Wide rows were turned into XML all at once, so a test of memory failed when it was run alone

**Found by** [an independent check of the tests](short_timeouts_decide_some_tests.md). It has no script but that test.

**How it showed.** `test_wide_rows_are_written_as_xml_a_few_at_a_time` makes 30 cone searches at once, each for two rows of 7 MiB, and lets the gateway grow by 1,024 MiB. Run alone, it grew by 1,001 to 1,075 MiB.
After the other tests of its file, the gateway had freed memory to use again, which hid that.

**Cause.** The test was right. An answer over HTTP was encoded 4,096 rows at a time, however wide they were. Text may take six times its room as XML, so each call held 84 MiB until its reader had taken it, and no budget counted that.

**Fix.** Wide rows are encoded about 4 MiB at a time, in every format (`web/src/answer.rs`). That alone left the growth at 909 to 959 MiB, for one row still came to 42 MiB.
So a VOTable's TABLEDATA is now made in short pieces as the reader asks for them, even inside a cell (`formats/src/votable/tabledata.rs`). The growth was then 320 to 545 MiB, in four runs.

**Test.** That test, unchanged. `long_cells_are_written_in_short_pieces_that_cut_no_character_or_number` and `the_wider_the_rows_the_fewer_are_encoded_at_once` pin the two halves, and depend on no timing.

**Cost.** None is known, and the bytes that are sent are the same. As CSV or JSON, a row is still encoded whole.

**Independent check.** The bytes equalled those of the build before, in TABLEDATA, BINARY2, CSV and JSON, at the ends of pieces and with `MAXREC`. Memory was not measured again.
