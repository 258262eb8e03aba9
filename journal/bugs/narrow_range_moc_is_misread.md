# A MOC with narrow ranges was read as a speck of sky

**Found by** an independent tester.

**How it showed.** A file as CDS's own tool writes it selected no rows.

**Cause.** Ranges of 32 bits count cells of order 13, and those of 16 bits cells of order 5. All were taken for order 29.

**Fix.** They are scaled by their width. Two refusals of sound MOCs went too: CDS's Java library fills its table up with zeros, as in its `GW190425.fits`, and a MOC's text may begin with `s`.

**Test.** `test_a_moc_file_is_read_as_the_tools_of_cds_write_it`, in `tests/test_regions.py`.

**Cost.** None.
