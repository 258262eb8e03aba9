# What a small batch costs on its way in and out

## The problem

On machines of one core it is the gateways that fill. A camera's batch has 62 rows of 110 columns, and cost a gateway 1.76 ms on a quiet machine, where a model of the least work needs a tenth of that.
The aim was 0.6 ms. **It was not reached.** The steps that we changed take about half as long, which saves a sixth of the whole. What is left is spread over a dozen steps.

## How it was measured

`skyweave bench camera --scale 0.1`, without readers, played on five nodes and two gateways with TLS. `perf` sampled the gateways 999 times a second for 12 s, with their stacks, and each sample went to the first line of the table that its stack names.
The builds were those of `make quick` at `opt-level` 2, which inlines less than a release does. **The machine's load average was 190 to 650 on 32 cores,** so caches were cold and all times are high: the whole batch took 2.6 ms before any change.
The changes were made in one build, because a build took five to ten minutes. Each line of the table can have been moved only by the change beside it.

## What each change gained

These are microseconds for a batch, at 300 batches a second and in groups of about 23. The lines that no change touched were up to a quarter lower in the second run, so about that much of each gain is noise.

| step | before | after | the change |
|---|--:|--:|---|
| fit the heading to the catalog | 174 | 26 | The gateway remembers the fit |
| check and sort the rows | 178 | 54 | No column's description is copied to measure it, and flags and text pass as numbers do |
| write to the log | 95 | 7 | One line for a group, and no span for a batch |
| decode the rows | 110 | 58 | A body leaves out the columns that its heading has given |
| take the fingerprint | 93 | 53 | The values are reached without a copy of the description. The hash is the same |
| join the group's rows, and free them | 118 | 80 | Copies of a run share its columns |
| encode the log segment | 84 | 32 to 37 | Words are read and written without a call to copy them |
| encode the receipt | 113 | 48 to 65 | The same. Pairs leave out their schema, and objects go as a plain body |
| fit the commit | 59 | 32 | The key of a compiled match is written without growing its buffer |
| check the token | 50 | 36 | Once for a call, and not twice |
| **these together** | **1,074** | **about 440** | |

The two ranges are from later runs, at 126 batches a second and in groups of 11.

Three pairs of runs then played the builds from before and after at the same time, on the same cores. The senders were starved, so groups had only three batches, and the work for each group swamped the rest.

| for a batch | before | after |
|---|---|---|
| ms in the gateways | 6.60, 7.07, 6.69 | 6.18, 6.28, 6.11 |
| kB between the senders and the gateways | 39.9, 40.5, 39.8 | 37.6, 37.3, 37.7 |
| the gateways' writes to sockets | 3.3, 3.2, 3.7 | 2.6, 3.0, 2.7 |
| openings of files | 1.8, 1.8, 2.0 | 1.0, 1.2, 1.1 |

## The rule for a remembered fit

A fit is a function of the heading, the sender's options, the catalog's columns and what those have held. All four are in the key, so no entry can be out of date, and nothing has to clear one.
Only a fit that leaves the columns as they are is kept. What a table's rows show, such as their range, is not part of it: each batch gets a copy that has seen no rows.

## What we did not build

**A lasting stream for each sender.** We expected to need one, because a packet and a wake-up are what a small machine pays most for. A trace of the gateway's sockets showed otherwise.
Each detector has its own connection and one batch under way, so a stream would have nothing to put together. A call was already one read and two writes, of which the second had only the 32 bytes that end it.
So we removed the spare packets from HTTP/2 instead:

- The gateway holds its short writes until the end of its turn, so a receipt and its end leave together.
- The sender looks one frame ahead, so its last bytes carry the end of the request.
- A connection that has carried something both ways in the last five seconds is not pinged. With 189 senders and twelve gateways, that was 38 round trips a second for each gateway, beside its 100 batches. This count is arithmetic.

A stream would still save HTTP/2's headers, gRPC's copy and the token, which we put at 280 µs of 2,400. It would need its own windows, its own accounts of memory and its own check of revoked tokens, beside those that Flight SQL must keep.

**Rows that stay packed until their group is joined.** Decoding, checking, hashing and joining the columns now take 245 µs, and might take 120. But a batch must fail alone, and its fingerprint must read every value, so there would be a second way to check rows, for plain columns only.

**Sending a heading once.** It is 1.7 kB of a batch's 37. A gateway that has forgotten one must ask for it when the rows are already on their way, which takes a further kind of attempt.

**One thread on a machine of one core.** A build with one had 13.5 switches for a batch against 19.8, and took 4.49 ms against 4.80, in groups of three. But the second thread is what answers a ping while the first is busy, so we kept it.

**Keeping freed memory for 20 s.** Page faults fell from 4.9 to 3.9 for a batch in gateways, and rose in nodes.

The node that passes a log on already sends the bytes that it received, so nothing changed there.

## A wrong guess

The first change to the narrowing of numbers built each word with `array::from_fn`. That was not inlined, and encoding a log took 196 µs where it had taken 84. Only the profile showed it. Matching on the word's bytes does what was meant.

## What binds next

This is a gateway's time in groups of 11, with the tail matched on the gateway, of 2,370 µs in all.

| | µs for a batch |
|---|--:|
| associating, matching and dealing out the pairs | 500 |
| HTTP/2, TLS, sockets and the token | 470 |
| waking threads, and the runtime | 390 |
| decoding, checking, joining and encoding the rows | 345 |
| the ledger, on two gateways | 170 |
| calls to nodes | 110 |
| the rest | 385 |

**The size of a group now matters more than anything in a batch.** In groups of three a batch cost 4.8 ms, and in groups of 11 it cost 2.6, so a group costs about 10 ms on this machine, and a batch about 1.6.
Following the ledger takes about 45 µs for a batch on every gateway, so twelve gateways would spend over half a millisecond on that alone.

A batch takes 37 kB between its sender and its gateway and 95 kB at the nodes, where the aim was 100 in all. Three copies of its rows are over 60 of those, and no encoding shortens noisy floats.
