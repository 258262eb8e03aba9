# Large answers and uploads

`bench.answers` matches 5.6 million optical rows of the bulge with 2.0 million infrared at 7". That is
116 million pairs, or 2.8 GB. It ran on a local cluster with TLS, while other work kept the load near 55
on 32 cores. So the memory figures are sound, and the rates vary by a factor of three from run to run.

| | [before](../bench/results/answers-unlimited.json) | [after](../bench/results/answers.json) |
|---|--:|--:|
| the gateway's peak, one slow reader | 669 MiB | 354 MiB |
| the same, twenty slow readers of five users | 21,512 MiB | 658 MiB |
| another user's small match meanwhile, median and worst | 0.16 s, 10.8 s | 0.07 s, 0.57 s |
| `batches()` with one gateway of one core, median of three | 17.8 M rows/s | 18.4 |
| `batches()` with four of them | 14.1 | 48.5 |
| `to_arrow()` with one | 15.4 | 18.3 |
| `to_arrow()` with four | 15.0 | 48.8 |
| an upload of 10 million rows at 1" | 1.9 s, 941 MiB | 2.3 s, 952 MiB |

The upload's 8,535,541 pairs are the same as scipy's. Its peak counts spilled files that are mapped.
I expected it to fall once requests took room for the rows that they carry. It did not, and I have not
found out what it is made of.

## Replies of 1 MiB

A reply that HTTP/2 has taken is out of the query's hands, and a stalled link keeps it whole. So pieces
are handed over in slices of 1 MiB, and a piece's room is freed after its last.

I hoped that small replies would also be faster, by staying in the cache. I could not show it. Through one
gateway with all the cores, seven alternating runs gave medians of 33.9 M rows/s before and 39.6 after
for `batches()`, and 26.4 and 21.9 for `to_arrow()`, among readings from 6 to 62. Six times the memory for
answers made no difference that stood out either.

## The bottleneck is the gateway's core

It spends 5 to 6 s on this answer, before and after. In a profile, 31% is copying, 15% is AES, and much of
the rest is the kernel. I did not try to remove the copies: where a gateway's link carries 50 MB/s, or
2 million pairs a second, only more gateways help.

So a large answer is read in stripes. `prepare` gives up to eleven keys that divide the left rows evenly,
from a sample of the cells. The client makes up to four stripes of them, and tells each gateway to leave
out the rest of the sky, as it would after a survey. With four gateways of one core that is 2.6 times as
fast as with one.

Giving each gateway every fourth cell would need no keys. But two gateways may know different tilings, and
would then disagree about which cells those are. A range of keys means the same to both.

The price is a place on each gateway, and that a stream breaks if any of the four does. `to_arrow()` repeats
only the stripe that broke. Uploads are not striped, for each gateway would need the whole table. SQL is
not, for its rows may be ordered or grouped.
