# A sender that outlived its cluster cut visits by the old chart, and the new cluster stored them

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `old_chart_corrupts_a_new_cluster`, a cluster was made anew on the same machines while a sender stayed connected. Its next visit was stored with
two columns exchanged, and with the old, narrower margin, so pairs were missed.

**The cause.** A chart was known only by the version that created its catalog, and a new cluster counts its versions from 1 again.

**The fix.** A chart names its cluster, and so does each visit that is cut by it. A gateway gives no route for another cluster's chart. The sender then fetches a new one by itself.

**The test** is `a_chart_of_another_cluster_gets_no_route`.

**The cost.** Charts, outlines and briefs are 17 bytes longer.

**Independent check.** The script passes, with no column exchanged and all 166,388 pairs found. It had to be adapted in one respect: it now takes the ledger members' addresses from what etcd advertises.
The test failed with the check taken out. Reading found no other way for an old chart, order or pair to reach the new cluster.
