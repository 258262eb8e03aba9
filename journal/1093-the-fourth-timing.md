# The last changes help a surge, and hurt a flood's neighbour

Three alternated pairs of runs compared `21b7115e` with `d5be3a00`, pinned on a quiet machine. Each trouble offered 12,000 batches a second for 10 s. Every answer was right.

| p99, in seconds | before | after |
|---|---|---|
| a flood: the other user | 3.2, 2.2, 3.0 | 11.8, 4.9, 8.8 |
| a flood: the flooder's live visits | 12.8, 13.6, 15.9 | 8.7, 14.2, 27.8 |
| a flood: small queries | 2.5, 2.4, 2.2 | 1.2, 0.6, 0.8 |
| a surge: live visits | 42.0, infinite, 43.5 | 22.5, 13.3, 6.6 |
