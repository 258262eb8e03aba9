# A pattern over a HATS collection read the margin's copies too

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `pattern_reads_hats_margins.py` gave 20,298 pairs for 20,000 stars.

**Cause.** Only a folder that was itself a HATS catalog was recognised. A pattern took every Parquet file that it
matched.

**Fix.** The walk does not enter a folder whose HATS properties call it a margin or an index, unless the path spells out
that folder's name. It does the same in a bucket.

**Test.** `test_a_pattern_leaves_out_the_margin_of_a_hats_collection` in `tests/files/test_folders.py`.

**Cost.** Two more look-ups for each folder, and in a bucket one request for each file of properties. A margin that was
copied without its properties cannot be recognised. A batch that was stored wrongly in this way is a `Conflict` if it is
sent again under its key, because its rows now differ.

**Independent check.** Its script passes. Twelve folders and patterns over an exported collection gave each row once, or
a refusal.
