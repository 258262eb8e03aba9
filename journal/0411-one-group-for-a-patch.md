# A busy catalog's groups stay open

## The problem

With 35 gateways, a visit of 189 batches made about 46 groups on some 20 patches. A gateway gets between 1 and 17 of a visit's batches, spread over about 30 ms, and guessed how many from the last visit that it had seen.
Each group costs three files and an entry that every gateway applies.

## The options

All runs are of `skyweave bench camera --scale 0.1 --seed 211` for 8 or 10 s, with full receipts and readers, on ten nodes with TLS. They used development builds on a busy machine, so trust the counts more than the times.

| gateways | batches a second | design | batches in a group | syncs for a batch | its ms in gateways |
|--:|--:|---|--:|--:|--:|
| 35 | 400 | each gateway guesses | 4.1 | 1.51 | 5.9 |
| 35 | 400 | **the ledger's count decides** | 6.4 | 0.97 | 6.2 |
| 35 | 600 | the same | 5.4 | 1.13 | 5.5 |
| 35 | 600 | the same, with patches twice as wide | 13.1 | 0.53 | 4.0 |
| 5 | 1,200 | each gateway guesses, in two runs | 14.9, 15.3 | | 2.48, 2.41 |
| 5 | 1,200 | the ledger's count, in turn with those | 25.8, 22.7 | | 1.84, 2.00 |

The last line also has the cheaper sorting below, and [fewer pings](0410-a-full-gateway-keeps-its-rate.md).

Every gateway knows from the ledger how many batches a catalog has. While the *other* gateways add over 300 a second, its groups stay open for 50 ms.
So a lone sender, an embedded store and the benchmark's night never wait for this. The price is that a few senders who each wait for their receipts are slowed once they pass that rate together.

A fixed 50 ms was not enough on starved cores, where a visit's batches came in over hundreds of milliseconds and groups fell to 4.2. So a group stays open twice as long as storing one takes, up to 400 ms. We did not measure that alone.

**Wider patches won here, and we did not take them.** One gateway would then get up to 64 detectors of a visit. In the galactic plane that is 5 MB in and 5 MB out, or about 170 ms of a small machine's link, which one machine cannot show.
To try them, set `FEWEST_GATEWAYS_FOR_THAT` in `crates/client/src/patch.rs` above the number of gateways. Only the senders need that build.

## A gateway's processor time

This is a profile of five gateways at 1,000 batches a second, before these changes. Allocating memory is 15%, spread among the other lines.

| | share |
|---|--:|
| checking, fingerprinting and sorting a batch | 9.9% |
| of that, putting each of its 110 short columns in order | about 6% |
| reading HTTP/2 | 8.3% |
| applying the ledger's entries | 6.5% |
| fitting a heading to its catalog | 4.4% |
| a group's matches | 4.3% |
| TLS handshakes, in a run this short | 3.8% |

A group sorts all its rows again anyway. So a batch of up to 512 rows now only notes its order, and its columns are moved once. We did not time that alone.
An embedded store still copies them at once, because they may be its caller's own memory.

**Five one-core gateways are unlikely to carry 1,200 batches a second.** At 1.9 ms each they would need 46% of a core, and [on real machines](0290-a-hundred-machines.md) the network takes about as much again. Ten should.
More gateways than the load needs cost more in all, because each applies every entry, greets every node and shakes hands with every sender.
