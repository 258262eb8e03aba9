# A catalog's columns change without rewriting anything

**The problem.** The first batch fixed a catalog's columns for good. Alerts of two schema versions could not share a catalog. A field
that was null all through the first visit could never hold a value, and a CSV column that happened to be whole refused 3.5 for ever.

## Where a segment's columns are

Segments have no names inside them, only numbered columns, with the keys after the user's.

| option | verdict |
|---|---|
| A segment has the columns that its catalog had at its version | Needs no new field. But a batch that loses a race must be cut again, and the parts of a load cannot be. A load of an hour would fail whenever the night added a column |
| Columns are only appended, and a segment notes how many it has | The same flaw, when two senders each add a fifth column |
| **Each segment names a *shape*, one of the layouts that its catalog has had or been sent** | Chosen. It is two bytes. A query's slice says where that shape has each column, as a count of shared columns and a list that is empty unless there was a race |

A reader compares the stored type with that of the query's version, and converts if they differ. A merge writes the columns of its
newest version, so an old version may have to read *wider* values than it had. Converting back is exact for its own rows, and the others
are hidden. Not merging across shapes would have avoided that, but a pipeline that changed often would have piled up small segments until it was refused.

## Who decides that a change loses nothing

The first design had the ledger join the two sets of columns as it applied a commit. That would have frozen the rules of types and the
spelling of units into the ledger's format: teach it one more spelling, and an old void entry would replay as a commit.

So a gateway decides, and the ledger only compares and sets. A commit says which version's columns it was judged against, and is void
if they have changed since. The gateway then fits the *same staged segments* to the new columns and proposes again. A race costs one more
entry, and no rows move.

## Deciding by values, not only by types

"Has only ever been null" cannot be read from a type: pandas gives an empty column `float64`, and our CSV reader `int64`. Nor can "these
integers fit a float". So the ledger keeps four bits for each column: it has had a value, one whose type was declared, an integer beyond 2^53, a real word.
A gateway finds them as it sorts. On the direct route the nodes do, in their vouchers, so that a sender still decides nothing. Old catalogs have all four set.

A heading is therefore not enough to refuse a type. A column that does not fit is let in, and refused at its first value.

Guessed integers may become text, because names such as `12` and `B7` are common. Guessed floats may not: `1.50` has already lost its
spelling, and one stray word would turn a night's magnitudes into text. Nor does text count that was only ever `---` or `NA`. To read that as null would be kinder, but
an old version could not give the `NA` back once its segment had been merged, so such a pair of files is still refused.

## Repeats

A fingerprint hashes the stored types, in the stored order. So each batch remembers its shape, and a repeat is converted to that before it is
hashed. Two attempts at one key that were cut with different columns cannot be compared at all. The later is told to send again, and is then a repeat.
To compare their fingerprints anyway would have been wrong both ways: `x = 1` and `y = 1` in the fifth column hash alike.

## Wrong guesses

- The first draft took a new catalog's last change of columns from the load that became it. A batch that had been judged while only that load
  existed then passed the comparison, though nobody had fitted it to the catalog. Creation now counts as a change, and `ledger/tests/state.rs` pins that.

- A test sent each key twice at once, and an embedded store answered `OutcomeUnknown`. Only a cluster's client makes further attempts. The client now
  sends once more after that one verdict, unless the table is a stream that cannot be read again.

## The simulation

Half of its runs now have senders that add and widen columns at once, in batches and in loads, and that replace batches, alone or as rivals.
Every answer with all its columns is checked value by value. With those senders in every run, 1,000 seeds kept every promise, and 863 of them changed a catalog's columns.
No bug has been planted for that checker yet. The cost of reading converted columns has not been timed.

## Not done

- A refusal for other columns is judged when it is given. If a slower attempt of the same call is still on its way, and somebody adds just those
  columns in that moment, it can still commit. The key then gives its receipt.
- The fields of a struct have no units, so none are compared.

## Independent check

A reviewer who wrote none of this read it for ways to lose a value, and tried them on the real programs.

**One fault was found and fixed.** `skyweave ingest` without a key refuses rows that the catalog has under another key, by comparing fingerprints.
Those depend on the columns, so after any change the same file was stored a second time without a word. That needed no `--evolve`: one CSV file
with a fraction in a column of integers was enough. The rows are now hashed again with the columns of each batch of the same length, if those
columns hold them exactly. Reading the stored batches instead would cost a read of every batch of that length, and this costs one hash for each shape.

**What held.** Thirty random histories of 120 batches mixed integers, floats, decimals, times, text, lists and structs, with empty batches,
null columns, shuffled columns, loads in parts and replacements. About 700 old versions had exactly the values that were sent, before and after
merges, and every batch got its receipt again. So did a history of CSV files whose ids became text. On a local cluster, six senders
raced to widen and add columns, each key twice at once, and 69 of their 94 accepted calls went straight to the nodes. No value or receipt was wrong.
TAP and cone search had the latest columns, and an export of an old version had its own. The first run of those histories merged nothing, because a store
is merged only once that saves 256 segments. They were run again beside a catalog of small batches, and some 75 packs then became fewer than 10.

**What may surprise.** Both follow the rules above, and neither loses a value.

- One stray word in a CSV file turns a column of guessed integers into text for good, without `evolve`. Then `max` and `ORDER BY` compare text,
  `n > 9` is refused, and so is a table that declares integers. 9d90355 refused that one file.
- With `evolve`, `MAG` is a new column beside `mag`.
