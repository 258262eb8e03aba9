# Polars' own to_arrow() hands over the addresses of objects

**This is open.** It is what remains of [a bug that is fixed](bug-polars_objects_stored_as_addresses.md) for Polars' own tables.

**How it shows.** In `polars_to_arrow_gives_addresses`, the caller converts a Polars table with a column of Python objects to Arrow, and
sends that. Eight meaningless bytes are stored for each value.

**Cause.** The values are lost in Polars, before Skyweave is called. What Skyweave is given, it stores exactly.

**Why it cannot be fixed here.** We looked for a mark in what Polars 2.2 gives, both from `to_arrow()` and as an Arrow stream. The column is a plain
`fixed_size_binary[8]` with no metadata, and so equals an honest column of the same bytes. To refuse that type would refuse hashes and
packed ids. To guess from the values would refuse some of those by chance, and to follow them as pointers could crash the caller.

**Until then.** Pass the Polars table itself.

**Its test** is [`polars_to_arrow_gives_addresses.py`](../tests/known_issues/polars_to_arrow_gives_addresses.py), which is expected to fail.
