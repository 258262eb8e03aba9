# A damaged Avro file was read for ever

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** An uncompressed alert whose end was zeros kept a core busy, even after the call's timeout.

**The cause.** The library's reader of files makes no progress once a block has given all its records and still has bytes. It does not check a block's marker either.

**The fix.** Skyweave reads the blocks itself, checks each marker, and gives the library each block as one message. That must use all its bytes and give just the records that it counts. Checking the markers alone would have left a hole of zeros in the middle of a block.

**Its test** is `test_a_damaged_block_is_refused` in [`test_alerts.py`](../../tests/files/test_alerts.py).

**The cost.** Each block is copied once more. That was not timed.

**Independent check.** An independent tester overwrote a random span of 400 files of many blocks, plain or deflated, with zeros, ones or noise. Of those, 306 were refused and 94 gave the full number of rows, whose values were not compared. None took over 0.7 s, and the process was idle afterwards.
