# Times were changed on their way

**This is fixed.**

**Found by** a review of the manual's warnings.

**How it showed.** A leap second was stored after a later time, INT96 lost its nanoseconds, and a pandas `Period` was written as a bare count.

**The cause.** A timestamp has no leap second, so it ran on into the next day. INT96 was always read in microseconds, to reach every year. Only Parquet keeps a period's note.

**The fix.** A leap second becomes the last nanosecond of its day, which keeps its date and its place before later times. No timestamp can hold it exactly, and two times within it become equal. A column of INT96 is read in nanoseconds if it has any, and is refused if it has far years too. A period is written as pandas prints it, or refused if its frequency is a rare one. The web services' own encoders still give its count.

**Its test** is `test_a_leap_second_stays_before_the_times_that_follow_it` in [`test_stated_values.py`](../../tests/files/test_stated_values.py).

**The cost.** Opening a file reads its INT96 columns twice.

**Independent check.** INT96 files of one writer clashed if only some had nanoseconds. A folder now has nanoseconds if any of its files does. As separate batches of one catalog they are still refused.
