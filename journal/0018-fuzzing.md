# Fuzzing

## The problem

Anyone with a token can send a gateway any bytes, and a file can hold anything. Arrow and Parquet are
written for honest input, and a derived `Deserialize` goes round a type's constructor. An abort cannot be
caught, so one call could end a gateway, and one bad entry in the ledger would stop all of them.

## The choice

A target is a function of bytes, in `crates/fuzz`. The tests give each some seeded mutations (14 s in
all), and `make fuzz` gives the same functions to libFuzzer. Its coverage options work on stable Rust, so
a short script does what `cargo fuzz` would. The build of its own took about four minutes on 32 shared cores.
`bolero` was not tried. There is no address sanitizer; an allocator refuses anything over 2 GiB instead.

The gateway is real, behind its real ports. After any call that changes the ledger, another follower
decodes the new entries and every catalog is read back. The seeds of raw calls are recorded from the real
client, so the target needs no change when a message does.

## What was found, and by what

| input | what happened | found by |
|---|---|---|
| a schema with an unknown type | a panic on the gateway | seeded mutations |
| list views of list views | a panic in Arrow's `take` | seeded mutations, and libFuzzer |
| a Parquet dictionary that declares 2^31 values | abort, asking for 34 GB | seeded mutations |
| damaged levels in a Parquet map | an invalid array, with no error | seeded mutations, after 195 s |
| a compressed buffer that declares 2^50 bytes | the gateway aborts | reading |
| one run of 2^40 rows | the gateway aborts | reading |
| no rows, of a type whose null takes a terabyte | committed; matching it aborts | reading |
| a column of lists 61 deep | committed, and the embedded store never opens again | reading |
| a batch with RA and declination exchanged, against its heading | accepted | reading |
| a cone of radius NaN; `missing` ranges out of order | answered | reading |
| a footer with 2^31 row groups, or a schema 65,536 deep | abort; stack overflow | reading |

After the fixes, libFuzzer found nothing in one run of 4 minutes, a core for each target: 136,000 Parquet
files, 113,000 CSV files, 38,000 raw calls, 3,200 sequences of senseless calls and 299,000 HTTP requests.
Nor did 300,000 seeded mutations of Parquet. Coverage was still growing, and senseless calls are slow (13
to 25 a second), so longer runs are worth having.

## Wrong guesses

- I expected coverage to find the most. It found nothing that the seeded mutations had not, and missed both
  of their Parquet findings, though the first only before the allocator had its limit.
- I thought that a deep type would poison a cluster's ledger. On the wire its heading is unreadable at the
  same depth, 61, so only the embedded store could commit it.
- The first abort that I put down to runs was in the sender, which reserved 16 bytes for each row.
- The test of ports failed at first because etcd admits its authority's own certificate. Whoever has that
  key can make any other, so the test leaves it out.

## Not done

- Packs, ledger entries and requests to nodes are not fuzzed. The first two have checksums, and the last
  come only from holders of the cluster's certificates, through the same code for parcels.
- The look over a Parquet footer goes by the kinds that its fields declare, and the decoder by their numbers.
  A file made for the purpose may get between the two. One row may also hold a list of billions of nulls.
- CSV inputs were all smaller than one block.
- The cost of validating every decoded column of Parquet, and of weighing every batch, was not measured.
