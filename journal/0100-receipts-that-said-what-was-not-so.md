# Receipts and answers that said what was not so

Three scripts of an outside tester showed one kind of fault: a call succeeded, and its caller came away believing something false.

| script | what happened |
|---|---|
| `resend_after_retract` | A retracted batch was sent again, got an ordinary receipt, and was not in the catalog |
| `batch_with_later_catalog` | `match(batch=, keep="unmatched")` with a catalog made after the batch called every row hostless |
| `rerun_without_a_key_doubles` | The same `skyweave ingest`, run twice, doubled the catalog |

## A retracted batch

Storing the rows again is ruled out, for a late retry would undo an operator's retraction. An error is ruled out too: a sender in doubt
is owed a receipt, and a pipeline that replays a night would stop at it. So the receipt has a new field. Every receipt, by the relay, the direct
route or a look-up, is made by `receipt_for`, from a state that was read after the call began, so one line covers them all.
The command is run by people and by shell scripts, which look only at its exit code, so it prints the receipt and then fails.
The simulation's atomicity checker now holds every receipt to this.

## A later catalog

The rule was "a later catalog had no rows at the time, so there are no pairs". It came from [an earlier fix](bugs/unread_pairs_cannot_be_read.md), and needed two
more ([one](bugs/later_catalog_changes_a_result.md), [two](bugs/later_catalog_is_not_found.md)) to decide which later catalog was meant and to make sure that the gateway had heard of it.
With `keep="unmatched"` it is a wrong answer that looks like a discovery. Now a name means what it meant at the batch's version, or is `NotFound`, and both of those fixes are deleted with their tests.
A resend that names a later catalog is `NotFound` too, as one that names no catalog at all always was. Its message says that the batch is stored.
An honest retry never meets this, for its first attempt could only commit if its catalogs existed.

## The same files twice

| what could stand for "the same" | why not, or why |
|---|---|
| the path, or the path with size and time | A renamed copy doubles the catalog, and a pipeline that reuses `visit.csv` is refused |
| a hash of the files' bytes | It misses a gzipped or regrouped copy, and takes `band=g/a.csv` for `band=r/a.csv`, whose folder is a column |
| the gateway compares the ledger's fingerprints | It needs no second reading and finds rows under any key. But the fingerprint heeds order, and two runs at once both pass |
| **a key made from the values, blind to order** | The ledger's rule that a key is used once then settles races, and nothing new is stored |

We use the last two together. The key catches every run without a key, in any order and at once. The comparison catches a first run that had a key, or was
made by Python or by an earlier release, whose keys were random. The key is the count of rows and the sum of a 64-bit hash of each. A collision would refuse a batch, or in a race give it another's receipt; among a million
batches of one catalog that all have the same count, the chance of any is 3 in 100 million.

The gateway tells a rerun from this run's own retry by `as_of`: a batch that was there when the run began is not its own. That refusal comes before any row is sent.

The second reading costs about 0.23 s of processor time for 2 million rows (69 MB of Parquet). In three alternate runs into an embedded store, on a busy machine and a development
build, the load took 0.57, 0.60 and 0.64 s with a key, and 0.66, 0.69 and 0.84 s without. A refusal took 0.19 to 0.29 s. A load that has a key pays nothing.

Not caught: a folder that has gained a file, since only whole batches are compared, and rows that first came under a key of the user's own and now come in another order or came in parts.
Either would need more in the ledger. Standard input needs nothing, for a pipe is refused as "not a regular file". `--part` has always needed a key.
Python keeps making a new key for each call, as its interface promises.

## Independent check

A tester who wrote none of this ran the command on an embedded store, and found no fault. A rerun was refused with its rows and columns reordered, with `1` written as `1.0`, `nan` for an empty field, and an RA of 370 for 10.
Two values swapped between rows counted as new, as they should. A retracted batch and a part of a retracted load each got a receipt that said so, and exit code 5.
A later catalog was `NotFound` in `match`, `search`, `verify`, a statement and a subquery. Clusters and races were not tried.
