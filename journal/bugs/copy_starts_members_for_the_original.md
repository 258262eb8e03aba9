# A copy of a cluster's folder could start members for the original

**Found by** an independent tester of the fixes.

**How it showed.** With the original's members dead, `cluster start` worked on the copy. A batch was then acknowledged into the copy's ledger and the original's nodes.

**The cause.** [The first fix](cluster_up_on_a_copy_gives_the_original.md) looked for a running copy only by calling its members, and only while none of its own processes ran.

**The fix.** `status`, `start` and `add` also look for any process that was started at one of the cluster's addresses, in another folder with the same secrets. The refusal names that folder.

**The test.** `no_command_on_a_copy_of_a_clusters_folder_reaches_the_original` now kills the original's members first.

**The cost.** Those commands read every process's command line. Another user's copy is still found only by its members.
