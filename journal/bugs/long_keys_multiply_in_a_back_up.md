# Back-ups of very many batches with long keys could have taken a gateway past 4 GiB

**Found by** a developer or a checker (the record does not say which), by reading.

**How it showed.** It was found by reading, and then measured at a twentieth of the size. With 40,000 batches whose keys had 1,000 bytes, a gateway held 65 MiB.
One back-up took 80 MiB more, and three at once took 200. The limit on records allowed about 800,000 such batches. That comes to about 3 GiB with one back-up,
and to over 4 GiB with two. The full size was not run.

**Cause.** A back-up writes the records of all batches into one message, which is then copied for the network. An ordinary record is far smaller when it is written
than it is in memory, but a long key is not, and the limit counted it only once.

**Fix.** A record counts as the larger of what it takes in memory, and three times its key, its names and its fingerprints (since replaced by [key files](../0130-keys-in-files.md)).
Those now come to a third of a gibibyte at most. Ordinary batches count as they did.

**Test.** `batches_are_refused_before_their_records_fill_the_gateway`, in `crates/cluster/tests/requests.rs`, now allows 5 to 7 such keys in 20,000 bytes. It used to demand 10 to 20.

**Cost.** A cluster takes about 350,000 batches with the longest keys, and not 800,000.

**Many back-ups at once.** At that limit each back-up takes about 700 MiB until its first message has left, and nothing limited how many began together. One is now refused as `overloaded`
while its gateway is short of memory, and the client tries again. `crates/cluster/tests/short_of_memory.rs` shows that, and failed without it. This too was not run at full size.
On a gateway of several cores, as many back-ups as it has threads can still pass that check in the same instant.

**Independent check.** The new way of counting was read, and its sizes were worked out by hand. Nothing was run, and the refusal of back-ups was not looked at.
A record counts exactly as before while its key, names and fingerprints come to 136 bytes or less. A visit with a key that the client made, matched with `optical` and `infrared`, has 51.
It counts as at most 611 bytes, so the reference night takes under a thousandth of the limit, and as 308 once its version has expired.
That makes about 3.5 million visits, which is nine and a half years at a thousand every night. **Ten such years do not quite fit** at the usual limit, unless keys have 20 bytes or fewer, but they did not before this fix either.

The changed test is as strict. Each of its keys now counts as 3,000 bytes, so 7 are stored, and the old way of counting would store 16 and fail. The range of 5 to 7 is narrower than the old one, and every other assertion is kept.
No test shows that ordinary batches count as they did.

A second check read the refusal of back-ups, but did not run it. It comes before the lease is taken and before anything is sent, so it leaves nothing behind.
