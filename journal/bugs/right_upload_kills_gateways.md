# A match with an uploaded field on the right killed the gateway, or always failed

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `right_upload_kills_gateways`: at a radius over the margin, an upload of 1.3 GB took a gateway past 4
GiB, and one of 30 million positions was `Unavailable` however often it was tried.

**Cause.** A unit names every segment that its left rows may match, and a request carried all the uploaded ones in one
message. A coarse cell beside the field named the whole field. So did any cell at a very wide radius, or over a pile.

**Fix.** A request now carries at most 32 MiB of an upload. Units that name more are answered on the gateway, which
reads the upload in place from its files and fetches the stored segments one at a time (`gateway/carrying.rs`). Dividing
such a unit would have done for `find="all"` only: a nearest neighbour must see all its candidates.

**Test.** `test_an_upload_that_is_all_within_reach_of_one_cell_is_matched` checks three kinds of match against brute
force.

**Cost.** Speed: those units use the gateway's cores and not the nodes', and what they fetch counts against the user's
share of `--working-memory` and `--upload-disk`.

**Independent check.** The script passes, with the right number of pairs. Uploads of 60 MB were also matched with a
catalog of several batches, one of them retracted, at both poles, the RA seam and a corner of faces, at radii from 6" to
3,000", with ties, conditions and saves. There were 24 matches, with every `find` and a `keep` drawn at random, and 12
were answered wholly on the gateway. All agreed with brute force.

**The test's bound.** The test at first shared its file's bound of 1 GiB on the gateway's growth, and met that only on a few cores. On 32 the gateway grows by
1.3 to 1.8 GiB while it builds the upload's segments. Its stocks account for about 1.1 GiB of that, and the rest was not traced. The gateway of 5aa71dc reaches
5.3 GiB and fails the match. Making the large pieces one at a time changed nothing, and was taken out. So the test now has a bound of its own, of 2.25 GiB.
An independent check found no promise broken, but noted that this bound would pass a gateway that kept the whole upload. A second test therefore holds a gateway
of one core below the upload's own size, 1,200 MiB. It grew by 930 to 990 MiB in three runs, which is too near 1 GiB for that to be the bound.

**The growth was traced later.** Part of it was [a fault](cutting_reads_back_every_run_at_once.md). The rest is the upload's own 341 MiB of working memory, two segments that are being built, the
messages on their way in, and 400 to 700 MiB of freed memory, which the allocator keeps for some seconds unless the budget is tight. That last part varies by chance, so this test keeps its bound. A third test has
the allocator keep nothing, and holds a gateway of 32 cores to the first bound of 1 GiB.
