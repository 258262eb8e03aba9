# A file with two coordinates in FK5 J2000 was refused

**Found by** an independent tester of the clients.

**How it showed.** The second `SkyCoord` of a table that astropy had saved was said to be one that only astropy can convert. It has no script.

**Cause.** astropy writes the second equinox as a YAML alias of the first. All aliases were blanked, because a few lines of them can fill any memory.

**Fix.** Up to 64 aliases are followed, if each stands for a map in braces of at most 256 characters that has no alias in it (`without_costly_aliases`, in `formats/src/ecsv/header.rs`).

**Test.** `test_two_coordinates_may_share_their_equinox`, in `tests/files/test_ways_in.py`, was seen to fail without the fix in all three formats.

**Cost.** None.

**Independent check.** Three formats and six headers full of aliases held. A file with about 40 coordinates is still refused. The check also found [that anchors alone can fill memory](nested_yaml_anchors_fill_memory.md).

**A second fix.** The number of aliases now grows with the header's length, so what they copy stays in proportion to it. `test_a_hundred_coordinates_may_share_their_equinox` shows it.
