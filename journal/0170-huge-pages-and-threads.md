# Huge pages are for large allocations only, and the threads stay as they are

## The problem

mimalloc asks the kernel for huge pages over its whole arena. Each new thread takes fresh parts of that arena, so the kernel clears several pages of 2 MiB before the thread does any work.
A virtual machine may first have to get those pages from its host. In a profile of 140 visits of 40,000 rows, page faults took 19 of a visit's 106 ms, and 8 of those were where mimalloc first touches a page of small objects.

## Options

| option | what happened |
|---|---|
| mimalloc's `no_thp` feature, or `MIMALLOC_ALLOW_THP=0` | It calls `prctl` for the whole process. In the Python module, importing Skyweave would take huge pages from NumPy and from every child process. It also slows a large join, as the next table shows. |
| Stop asking after mimalloc has started, and ask again inside each allocation of 4 MiB or more | Chosen. It costs two system calls for each large allocation. |

This is 9d90355 joining 20 million rows with 7 million into one Arrow table of 4.9 million pairs, on eight cores of a busy machine. Each figure is processor seconds, from three alternating rounds.

| | the first join in a process | the next three |
|---|---|---|
| huge pages everywhere | 0.76, 0.81, 0.78 | 0.64 to 0.68 |
| none | 0.97, 0.99, 0.98 | 0.74 to 0.93 |

The chosen option wins back about half of that. On a sky half as large, with each answer kept, a join had 2,800 to 3,100 page faults and took 0.21 to 0.22 s. With no huge pages it had 15,000 and took 0.24 s.

Saving a join makes no large array, and showed no difference: 0.11 to 0.15 s with huge pages, and 0.10 to 0.17 s without.

With the chosen option, page faults took 12.7 ms of a large visit instead of 19.5, and the advice took about 0.5. That is one profile of each on a busy machine, and [the copies](0171-what-a-visit-costs.md) changed between them too.
Turning huge pages off altogether gained nothing for such visits: 133 ms against 136, side by side. What is left is the first touch of memory that a node really needs at its peak.

Advice divides a mapping in three. mimalloc grows a very large allocation with `mremap`, and its source warns that kernels before 6.17 unmap the target and then fail if the source spans several mappings.
So our allocator copies a large allocation that outgrows its place, and never lets mimalloc move it.

On a system whose setting for huge pages is `always`, the kernel still gives them to small allocations.

## Fewer threads

We expected much from fewer threads, for waking them was 28% of a profile. These clusters of ten nodes ran side by side on a busy machine, with their data in memory, and with so many threads for visits in each server and in the sender.

| threads | ms for 100 rows | ms for 4,000 rows | switches in gateways, for 100 rows | switches in nodes, for 4,000 |
|--:|--:|--:|--:|--:|
| 6, as now in a server on a large machine | 32.5 | 43.5 | 66 | 84 |
| 2 | 32.3 | 42.7 | 53 | 77 |
| 1 | 30.7 | 41.8 | 33 | 57 |

One thread halves a gateway's switches, but saves only 5% of the time. It would leave pings unanswered while a large parcel is decoded, and would limit a server's traffic to what one core can encrypt.
Two save 2% at most. So the numbers stay as they were.
