# What grows with a catalog's age

## The problem

From 100,000 batches to a million, [a gateway's memory grew 2.8 times and a node's 4.2](0123-the-loads-at-full-length.md). The target is 1.2, at ten million.
Two readings cannot tell a slope from a step.

## It is mostly a step

We ran `skyweave bench age --local-nodes 3 --racks 3` on four crowded cores, at about 1,000 batches a second, and read every process's anonymous memory every 20 s.
The run was stopped at 820,000 batches. The counts between 100,000 and that are estimated from the rate.

| batches | the three gateways, MiB | the three nodes |
|--:|---|---|
| 100,000 | 169, 64, 37 | 62, 55, 52 |
| about 220,000 | 154, 89, 41 | 113, 65, 56 |
| about 400,000 | 142, 94, 41 | 124, 67, 55 |
| about 650,000 | 138, 96, 47 | 121, 73, 69 |
| 820,000 | 156, 88, 40 | 117, 77, 71 |

A gateway was restarted after the first line. Nodes briefly reached 120 to 200 MiB twice, and fell back. One node stepped from 78 to 113 MiB as it went from 20 threads to 30, and stayed there.
From 220,000 batches on, nothing grows that these readings can show.

On the quiet machine, 100,000 batches took eight seconds. By then the cluster had made no checkpoint and filed no key, so its first reading was of a cluster that had hardly begun to work.
We left the benchmark as it is, and so it will still miss its target there. **Ten million batches have not been run, and the waits were not measured.**

## Retractions

Every query and receipt listed all the retractions that its catalog had ever had, and so did each merge that the steward planned, each direct visit, and each count of a catalog's rows.
The ledger now keeps the stretches of retracted batches in a persistent map, and their rows as a total. A query takes out only the retractions after its version, and a merge looks only among its own versions.
This was not timed.

**Their memory still grows,** by about 200 bytes each. To drop one, three things are needed that we did not build: each segment must say how far it has been purged, a filed record must say that it was retracted,
and `follow` and the digests must read retractions from files. A pipeline that replaces one batch in a hundred would have 1.4 GB of them after ten years of one camera.
