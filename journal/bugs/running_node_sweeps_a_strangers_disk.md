# A running node emptied another cluster's disk that was mounted in its folder

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `running_node_sweeps_a_strangers_disk`, three disks of a stopped cluster are put in the place of three disks
of a running one. The next sweep deleted every pack on them, and greetings overwrote their `highest-position`.

**Cause.** A store looked at its disk's label when it opened and when it staged rows, and at no other time. A sweep listed the folder,
found packs that the ledger did not name, and deleted them.

**Fix.** A store deletes only packs whose names it knows, and it learns names in one place, `Label::list`. That now refuses a listing
unless the store's own label, and no other, is in that very listing. A disk that is swapped at any moment therefore cannot be swept.
The position is read and written only between looks at the label, and a greeting fails while the disk is another's, so `health` shows it.

**Tests.** `a_strangers_disk_that_is_mounted_under_an_open_store_is_left_as_it_is` and
`a_strangers_files_that_are_copied_among_ours_are_not_swept`, in `crates/store/tests/store/labels.rs`.

**Cost.** A node looks at the label up to six more times for each commit that it hears of. Each look is one `stat`.

**Independent check.** The script passes, and the test fails when the fix is taken out. Only the disk's name was compared, though, and machines that are made from one image share that. A stranger's disk with the same name was still swept. A listing now heeds the label of the cluster and the node too, as `a_strangers_disk_is_not_swept_though_it_has_the_name_of_ours` shows.
