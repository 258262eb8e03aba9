# A mutual match with an uploaded field on the left killed the gateway too

**Found by** the independent search of commit 5aa71dc.

**How it showed.** It was suspected from reading, and has no script. The test below proves it.

**Cause.** A mutual match names the rival left rows within twice the radius, and the request carried them all.

**Fix.** The same as for [an upload on the right](right_upload_kills_gateways.md).

**Test.** The third case of `test_an_upload_that_is_all_within_reach_of_one_cell_is_matched`.

**Cost.** Nothing more.

**Independent check.** A mutual match with an upload of 60 MB on the left agreed with brute force at both poles, the RA
seam and a corner of faces, at radii on either side of the margin.
