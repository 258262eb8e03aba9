# A load could not finish if a batch created its catalog with another margin at the same moment

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `load_stranded_by_a_different_margin`, two gateways differed in `--margin`. A load's first part and a batch were both acknowledged, and every other part was then refused for its columns.

**The cause.** A gateway gave way to an unfinished load just before it proposed a commit, but the ledger did not. Two commits that crossed on their way to the log both passed.

**The fix.** The ledger makes that check, and the gateway's is gone. The batch that comes second is void. Its sender sends it again by itself, and it is cut as the load is. The same holds if the order of the columns differs.

**The test** is `a_batch_cannot_create_a_catalog_with_another_margin_than_its_unfinished_load_has`.

**The cost.** New commits follow a stricter rule than those of format 9, which keep their effect. A load that is stranded already must still be retracted and sent again.

**Independent check.** The script passes: none of 60 loads was stranded. The test failed with the ledger's check taken out.
Two loads that race, and a load that races a save or a drop, were followed through the code, and nothing was found.
