# A table with no header lost its first row

**Found by** a developer, who [compared real files with astropy's reading](../0590-real-files-against-astropy.md).

**How it showed.** `1 3.4 hello` above `2 6.4 world` gave SQL one row, in columns called `1`, `3.4` and `hello`.

**Cause.** Without a comment above it, a first line was doubted only if it was all numbers.

**Fix.** It is refused if it has a number above numbers, and no sign of a header. pandas' `0,1,2` still counts as names, and so do numbers in quotes. Skyweave now writes such names in quotes.

**Test.** `test_a_table_with_no_header_does_not_lose_its_first_row`, in [`test_every_byte.py`](../../tests/files/test_every_byte.py).

**Cost.** `star,3.6,4.5` above `vega,1,2` is refused too, since it has the same two readings. No table that names its positions is.

**Independent check.** `Vega,1.5` above `HD1,1.1` still lost its row, because a word above digits counted as a sign. Only a word above numbers, or a usual name, counts now.
`Vega,sat,2.5` has the shape of the header `star,z,2026`, and is [a limit](../../docs/reference/files.md#what-no-reader-can-notice).
