# The baseline

The first commit that does the whole job is tagged `baseline`:

    e39a1550cb54d24f8690197b76fbde5c198dc62b make: install the definitions that protoc imports

Every later gain is measured against it. Its segment files have an older format than today's, so it needs
a cluster of its own.

## The load

`skyweave bench night --scale 0.05 --seed 2027`: a twentieth of the reference sky and night on a twentieth
of the nodes. That is 100 million optical and 35 million infrared rows, three earlier nights, 1,000 visits
with 2 million detections in 36 s, and ten queries a second.

The machines were 20 nodes, 5 gateways and 5 ledger members in 5 racks, each with one core and 4 GiB, and
a sender with 8 cores. TLS and tokens were on. Their processors differ by up to a factor of two, and their
network costs them CPU. In every run below but two, every visit and query was checked and right, and none
failed. For the baseline's night 8 and the private copies' night 6, the check's verdict was not read
before the machines were released, so only their timings are known.

## Its figures

| night | p50 ms | p99 ms | max ms | CPU s per million | MB per million |
|---|--:|--:|--:|--:|--:|
| 3 | 34 | 828 | 1,522 | 42 | 657 |
| 4 | 28 | 291 | 418 | 28 | 540 |
| 5 | 30 | 385 | 489 | 29 | 452 |
| 6, with the leader's rack killed at 18 s | 31 | 373 | 543 | 28 | 424 |

The costs are of nodes and gateways, with the queries and without the ledger. The kill took four nodes, a
gateway and the ledger's leader. The slowest visits after it spent 0.5 s in their commit, which is the election.

On one machine, as 30 processes, at scale 0.02 with 10 million detections and the same kill: p50 12 ms,
p99 191, max 515.

## Where the time goes

A median visit spends 0.7 ms being sorted and cut, 7 being staged, 11 committing, 6 matching and 3 on the
sender's link. The tail is all in the match, and all in the run through the bulge, probably because queries for the
telescope's field keep the same few nodes busy.

## What has changed since, and what that cost

Nights differ from one another by more than these changes do, and a cluster can play each only once. So
each figure has its night's number, and none of this is a measured gain.

| build | p99 ms (night) | CPU s per million |
|---|---|--:|
| baseline, on data that a later build loaded | 238 (4), 169 (6), 502 (8) | 30 |
| a lane for visits; columns checked after every use, with XXH3 | 465 (3), **1,089** (5), **925** (7) | 34 to 46 |
| **the same with CRC-32: today's** | 155 (4), 180 (7), 166 (9) | 30 to 33 |
| today's, with the leader's rack killed | 255 (10); max 589 | 33 |
| today's, plus private copies of hot columns (commit `949560f`) | 660 (3), 460 (5), 403 (6) | 34 to 39 |

Today's build has not played nights 3 and 5, which were the hardest for the baseline.

- **Checking after every use (0006) first made the tail several times longer.** A visit through the bulge
  probes millions of stored rows' segments, and hashing them saturated those nodes. One machine had shown
  nothing, because there the hashing was spread over eight idle cores. The cheaper checksum was enough.
- **Private copies lost.** A column that three visits had used was copied into memory, checked once, and
  never again. But the copying falls exactly at the start of the bulge run, and first touching memory is
  slow here. Each run began with no copies, so a long-lived node might do better. They were removed.
- On a healthy cluster no rows now move between nodes. The baseline's own load left copies on stand-ins
  (0010), and its nights fetched 0.7 to 6.3 million rows.

The fullest node held 1.21 times the mean of stored bytes.

## What to try next

1. Match while the rows are being staged, and check blocks rather than whole columns.
2. Find why a commit takes 10 ms between machines and 3 on one. It is an append and then a read.
3. Send a node each row once, without the 16 bytes that it can work out for itself.
