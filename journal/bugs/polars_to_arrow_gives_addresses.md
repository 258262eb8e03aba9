# Polars' own to_arrow() handed over the addresses of objects, which were stored

**Found by** an independent check of another fix.

It is what remained of [a bug that was fixed](polars_objects_stored_as_addresses.md) for Polars' own tables.

**How it showed.** In the script `polars_to_arrow_gives_addresses`, which was a known issue, the caller converted a Polars table with a column of
Python objects to Arrow, and sent that. Eight meaningless bytes were stored for each value.

**Cause.** The values are lost in Polars, before Skyweave is called. The column is a plain `fixed_size_binary[8]` with no metadata.

**Fix.** This entry used to say that no fix was possible, because following the values as pointers could crash the caller. An independent check found that
this is not so: if the kernel is asked to copy the memory into a pipe, a bad address is only an error. So the first 64 values of such a column are
followed, and the table is refused if one of them leads to a Python object in this very process (`python/skyweave/_addresses.py`).
Nine kinds of object were all noticed, in columns of 1 to 100,000 rows, even after the Polars table had been deleted. None of 96,000 random values was.

**Test.** `test_the_addresses_that_polars_makes_of_objects_are_refused_but_other_bytes_are_not` in `tests/files/test_ways_in.py`, which was seen to fail first.

**Cost.** A few system calls for each of those values that could be an address, and nothing for any other table. An honest value is refused if it happens to be the
address of an object. With ten million objects, that is about one in ten million of the values between 2³² and 2⁴⁷, and none outside them.
A stream or a dataset is looked at too, batch by batch, and so is a Polars table into which the addresses were read back. Those cases were added to the test later, and it
failed until they were mended. [A file of the addresses](addresses_in_a_file_are_stored.md) cannot be told from an honest one.

**Independent check.** The addresses were refused in a record batch too. Honest eight-byte values in the range of addresses were stored. If the Arrow table is then turned into a pandas one,
the addresses become Python `bytes` of no fixed length, and were still stored as such. Those are now refused too, and the test has that case. The test was later run on 5aa71dc, where it failed.
