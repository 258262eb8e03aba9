# Reading a FITS table side by side

**The problem.** FITS_LDAC was the one kind of file that we read more slowly than astropy ([0332](0332-sorting-and-reading-in-the-cache.md)). One thread read 4 MiB at a time into a zeroed buffer,
and another core then fetched those bytes from memory again. Each column of numbers was copied twice more.

The file has 5 million rows of ten columns, 400 MB, and is in memory. Our call is that of `bench/readers.py`, which also uploads the table and counts each column in SQL.
The builds took turns on ten cores of a busy machine, at `opt-level=2`. Each figure is the second best of four calls, and there were two rounds.

| each change is added to the last | processor time, s | wait, s |
|---|--:|--:|
| before | 0.58, 0.68 | 0.27, 0.35 |
| each job reads its own rows, 128 KiB at a time | 0.56, 0.65 | 0.18, 0.23 |
| a column of fixed width keeps no note of each row's end | 0.47, 0.54 | 0.17, 0.27 |
| numbers are turned round in place | 0.43, 0.49 | 0.15, 0.22 |
| astropy's `Table.read`, in the same eight turns | 0.26 to 0.62, median 0.37 | the same |
| STILTS, `tpipe omode=checksum`, once | 5.0 | 4.9 |

We expected the first change to save processor time, by keeping the rows in the cache. It saved only waiting.
A file that is gzipped, remote or has a DATASUM is still read in order.

**On a large file the wait is now about half of astropy's, but the processor time is still 1.2 to 1.6 times as much.** At a million rows the waits are equal.
astropy leaves the rows as the file has them. In our profile, plain copies of memory and the kernel's reading now come before the work of making columns.
Mapping the file would spare the kernel's copy. It was not tried, because a file that is cut short under a mapping kills the process.
