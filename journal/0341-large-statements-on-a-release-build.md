# Large statements on a release build

[The first figures](0272-statements-on-disk.md) were of a development build, and we hoped that this explained part of the miss. It does not. These are of a release build of `9183c3c`, on six cores of a busy machine.

## Against DuckDB

Both programs had 1 GiB, and both wrote Parquet. Each statement ran three times, and the answers agreed. The aim of twice DuckDB's wait is **missed by all four**.

| statement | Skyweave | DuckDB |
|---|--:|--:|
| 7.4 million pairs joined to catalogs of 30 and 10 million | 6.8 to 8.0 s | 1.1 to 1.5 s |
| `count(DISTINCT id)` of 30 million | 9.8 to 12.2 s | 0.8 to 1.4 s |
| a sort of 30 million by two keys | 50 to 78 s | 1.9 to 2.5 s |
| those pairs grouped by their left id | 1.3 to 2.4 s | 0.3 to 0.4 s |

The gateway's part runs on one core, and DuckDB uses about four. That is most of the gap for the join and the groups. In the sort's first 25 s, 72% of the time goes to comparing rows in DataFusion's merge.
We suspect that it merges too many small runs, for it joins them only if there is one key. In the count, half goes to one large hash table, and a fifth to clearing pages.
The next steps are to gather larger runs before a sort, and to divide groups into buckets that fit a cache and run side by side. Neither was tried.

## Beside a night

Ten local nodes and their gateways shared the six cores, at scale 0.03. The first statement joined 14.8 million saved pairs to 60 and 21 million rows, and gave the mean that a match with columns gives.
No server passed 1,021 MiB. The join took 26.7 s alone and 37.9 s beside a night of 300 visits, against an aim of 30 s. That night had no wrong answer, and its p99 was 110 ms, where it had been 30 ms alone.
Other work raised the machine's load to 870 during the joins, so only the memory and the answers count. The waits must be measured again.

## With little memory

Of 510 random statements on gateways with a `--working-memory` of 2 MiB, none was answered wrongly, and 12 were refused for want of memory.
