# Rows are the same whatever their types

## The problem

A file without a key gets one that is the sum of its rows' hashes. So a grown file shows that it includes an earlier batch. But the hashes depended on the columns' types, which in a text file depend on all its rows. One new `12.5` changed the hash of every old `10`, and the old rows were stored again.

We had met this before, and had answered by guessing the earlier types: up to eight more readings of the file, tried only for senders that may not read. The others relied on a sample of rows, which misses a file of two rows, or one that has more than doubled at its top.

The lead of [0688](0688-a-fourth-search-and-its-fixes.md) was real too. Two racing runs meet in the ledger by the hashes of a few rows, and a 32-bit 17.3 in Parquet hashed otherwise than the 17.3 of its CSV. Even a later run did not recognise those rows.

## The options

| option | why not |
|---|---|
| Guess the earlier types for every sender | It mends the script. It knows only CSV and three types, and not a column that has gained its first value, or a Parquet file that was widened. |
| Know rows by their position | Forced photometry has the same positions in every visit. |
| Round every number to 32 bits | Times that are five minutes apart would be the same, and a new file would be refused. |
| Refuse to append without a key | It is the simplest, but users rely on appending. |

## The rule

Two rows are the same if they have the same values under the same names. A number counts by its value, even if it is text, and a missing value counts for nothing. `client/row_hashes.rs` has that in three strengths, by what a false match costs.

| for | strength | a false match costs |
|---|---|---|
| the key | exact values | a refusal, so no digit is dropped |
| a sample against the catalog | the same, but a 32-bit number is what it prints as | a refusal, so only the samples pay for printing |
| racing runs | numbers alone, to 32 bits | one more look |

The guessing is gone, and a table is hashed in one reading. Stores have keys that were made the old way, and their spelling does not show it. So that reading also takes the old sums, in the file's types and in the catalog's.

At first we compared those only with the catalog's latest keys. A test that pins the key showed what that missed: a batch that is retracted, or older than the last thousand. So the old key is looked up too, and a file that is stored under it keeps it.

## Words are no nulls

`NA` in a column that was read with `as_text` was stored as a null if the catalog had numbers there. The client already marked that column's type as settled, and two of the gateway's three uses of "guessed" heeded the mark. Now the third does.
