# A table from another library is whole or refused

## The problem

Two ways were known to get a receipt for a part of a table.

- DuckDB 1 ends a stream with no error once its connection runs another query. Two threads on one connection stored a million rows of three million. A match of a relation with a reader found no pairs, and there Skyweave itself ran the other query. Our tests pinned DuckDB 2, which raises.
- A relation over a stream that a failed call had used gave what was left. We had three guards: a digest of each relation's first reading, an outline for samples, and the first row under each key. A union, a full join or a `LIMIT` passed them all.

## What the libraries show

We tried DuckDB 1.0.0, 1.1.0, 1.3.2, 1.4.5, 1.5.6 and 2.0.1.

| | DuckDB 1 | DuckDB 2 |
|---|---|---|
| a reader of 3,000,000 rows, with another query after its first batch | 1,000,000 rows and no error | the query raises |
| `to_arrow_table()` from three threads, 40 times | whole, or an error | not tried |
| a relation of 3,000,000 rows after `fetchone()` | 2,997,952 rows | there is no such method |
| the length of an Arrow scan in the plan | 1 or none, even for a table | a table's own, 1 for a stream or a dataset, and 0 under a sample |
| a plan with more than 16 scans | cut off at 240 characters | whole, as JSON |

The third and the last row were new to us. Polars shows `PYTHON SCAN` for a stream and for a dataset alike. With DuckDB 1.0 and 1.1 no relation could be read at all, for we asked for its stream in a way that they lack.

## The options

| option | why not |
|---|---|
| Mend the guards | A plan does not say which stream it reads, so a retry looks like a mended table. |
| Run the query twice and compare | A used stream gives the same remainder both times, and the first run uses up a fresh one. |
| Add a last row to DuckDB 1's stream, and look for it | A union keeps its order only under a setting that is the user's. |
| Refuse DuckDB 1 | It is what most users have. |
| Refuse a reader that ends on a batch of exactly a million rows | It misses other sizes of batch, and refuses sound tables. |

## The rule

Skyweave takes an end for the table's end only if nothing else could have caused it.

- A query whose plan could read a stream is refused before it takes a row. The three guards are gone.
- A relation of DuckDB 1 is never streamed. A new alias of it is read into memory, which also brings back any rows that were fetched.
- A reader is read to its end before a relation of the same call runs. While DuckDB 1 is imported, one with no batch is refused, for that is how a closed one looks.

It costs sound calls: a query over a pyarrow dataset now needs `to_arrow_table()` or `collect()`. For Polars and DuckDB 1 that is what we would have done anyway.

One case is out of reach. A reader that the user made of DuckDB 1 has the same class as any other, so we cannot see if another thread cuts it off in the middle. The manual says to pass the relation.

`make test` now runs `tests/test_libraries.py` with `requirements-oldest.txt` too.

## Code that only old programs needed

In the same spirit we deleted the old parsers, and the resending of a refused table in each form in which an old release had misread it. Such a resend is a `Conflict`, and `receipt` still finds the batch. The guards against storing a file twice with a lost sign or an unturned FK5 stay, for they protect rows and not programs.
