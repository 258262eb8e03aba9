# A receipt can have any table that a match can

## The problem

A receipt had only ids and separations. For the counterparts' columns, the nearest rows or a filter, a pipeline matched the stored batch again, with two calls for each table.
[The broker's load](0065-the-loads-of-real-pipelines.md) made 46 calls to gateways and 81 to nodes for each batch.

## The design

A `Match` describes one table, and is defined to equal the query of the stored batch at its own version. That query is always the last resort. The nodes of a direct visit,
the batch's group, and one request to each node for all the small tables are short cuts, and any of them may give up.

**A match is compiled before the batch is stored,** so a misspelt column stores nothing. A filter can still fail on some row, as by dividing by zero. Every error after the commit used to be
`OutcomeUnknown`, on which the client tries again, and this one would never pass. So that table alone is marked unread, and the others arrive.

**A task no longer depends on the batch.** It had the batch's version, to tell earlier rows from the batch's own. Each left row has a version too, so one rule now serves a batch and a group:
a row is paired with every row of an earlier batch, and with none of a later one. In a group's mutual match, only rows of the same batch are rivals. The gateway keeps each task,
under the description and the addresses of the two layouts.

**A node is sent a task once, and then only its name.** A binding has both catalogs' columns, which is more than a small batch's rows. The name is a random number and not a hash,
so that no sender can make two tasks collide. A node that has forgotten a name says so, and gets the request again. This is done only for the requests that serve several tables.
The brief of a direct visit still carries the layouts, and its nodes keep only the tasks that have filters.

## What it gained

The runs are `skyweave bench broker --local-nodes 10 --scale 0.3 --seconds 8 --batches-per-second 6`, twice each in turn. All processes shared three cores of a busy machine,
and our crates were at opt-level 1 with assertions, so only the ratios mean anything. The figures are for each batch, and include the cluster's idle work and its flushes.
They are for this change together with [spreading](0161-spreading-wide-matches.md). The shares of the two, and of the kept tasks, were not measured apart. Every answer was right.

| | further calls | with the receipt |
|---|--:|--:|
| calls to gateways | 46, 46 | 2.0, 2.2 |
| calls to nodes | 82, 81 | 22, 23 |
| ms on nodes | 143, 184 | 100, 121 |
| ms on gateways | 100, 108 | 56, 62 |
| ms in the sender, which also checks | 37, 46 | 15, 17 |
| kB through nodes | 3,146, 3,103 | 3,493, 3,761 |
| kB through gateways | 1,743, 1,738 | 1,665, 1,665 |

We expected the nodes' bytes to fall, and they rose. The faster runs had more flushes within their eight seconds (9 and 14 syncs a batch, against 7 and 8), which may be why.
In one run of 12 seconds at `--scale 0.03`, with about equal syncs, they fell from 2,208 to 1,796 kB.

## The deep field gained nothing

It has one table within the margin, so there was only one further query to save. These runs had `--scale 0.1 --detection-scale 0.25 --columns 12`, and half a million rows in each answer.

| | calls to nodes | ms on nodes | kB through nodes |
|---|--:|--:|--:|
| a further call | 184, 182 | 2,408, 2,360 | 20,011, 19,673 |
| with the receipt, at first | 293 | 2,774 | 21,573 |
| with room for light curves | 182, 186 | 2,515, 2,750 | 19,857, 20,074 |

A receipt's piece had room for 32 counterparts of each row, so every first piece was cut short. It now has room for 1,024 if the visit wants columns of its own catalog.
That mended the calls and not the processor time, which is still 5% to 15% higher. We have not profiled it. The last row's build also has other changes of the same hour.

A group cannot afford so much room. At `--detection-scale 0.05` the visits are small enough for groups, whose attempt is then thrown away: 83 and 86 calls against 68, and 690 and 739 ms against 570 and 621.
To keep what the group found, and ask only for the rest, would mend that.

## What went wrong

- **A group's keys came back as a column.** We took the group's rows to have the columns of the group's version. Another batch can add a column between their check and their commit, and the
  new column's number then pointed at the keys. The simulation found it in 1 of 60 seeds, before it was merged. The rows are now converted to the columns of their version.
- **The search of a pile assumed that a row passes over only itself,** and so shared `k + 1` neighbours among the pile. In a group it also passes over later batches. It now searches again if too few are left.
- **The simulation's checker of leases took each task for one piece of work.** With shared tasks, it held a receipt to the lease of the first batch that had asked for that table, in 5 of 60 seeds.
  Each receipt now has a job number, and the checker goes by the task and the job.

The simulation does not check a mutual match or a filter against the batch's own catalog, because the reference cannot express those. `tests/test_match_tables.py` checks them by brute force.
