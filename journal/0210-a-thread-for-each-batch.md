# A backlog took a thread for each batch

## The problem

With full receipts, [the camera's benchmark aborted](0123-the-loads-at-full-length.md) because it could not map a new thread's stack.
We found the cause by counting, and did not reproduce the abort. A Rust thread takes four mappings, and Linux allows a process 65,530, which is about 16,000 threads.

| threads | at most |
|---|--:|
| one for each batch under way | 8,192 |
| one for each light curve or query under way | 6,600 |
| eight in each of 199 connections | 1,592 |
| one for each table that is being read, in each connection's own pool | 512 for each connection |

The last line is the client's, so users paid it too. Even a table of 55 rows in memory went to another thread three times: to be made repeatable, to be read, and to find that it had ended.
[`Sky.submit`](0135-submit.md) also held a thread for each of up to 512 batches.

## What we did

The steps of an ingest are now one asynchronous function. `ingest` waits for it and `submit` spawns it, so nothing is written twice, which was the reason for not doing this before.
A small table in memory is read where it is sent. The benchmark sends through the same code as `submit`, and no longer has a limit on the batches under way. Its queries still take a thread each.

Lowering the benchmark's limit would have hidden the client's part, and would have made an overload lighter than the one asked for.

## A wrong turn

The first version had one thread that handed all 189 parts of a visit to their connections. On a crowded machine, parts left 1 to 2 s late at the median.
With a thread for each detector, as a real camera has, that was 10 to 40 ms.

## Several senders, and object ids

A pair with the camera's own catalog depends on the versions that other senders' batches got, so no sender can check its share alone. Each writes what it was told to a file, and any machine checks the files together.
Object ids are checked by replaying each field's batches in the order of their versions, with the reference matcher's pairs. New objects' ids must rise over the whole night, which also shows that none is given twice.
