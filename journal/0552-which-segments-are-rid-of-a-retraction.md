# Which segments are rid of a retraction

## The problem

[Retracted rows outlived their expiry](bugs/expired_retraction_is_in_new_back_ups.md). To rewrite a segment for them is easy. But the ledger knows only a range of versions for each segment, and that is the same
afterwards. So the steward would rewrite it again for ever.

## The options

Only the last was built.

| option | why not |
|---|---|
| The steward remembers what it has rewritten | Each new steward, and each opening of an embedded store, would rewrite it all again |
| Nodes look at the column of versions | The same, with reading in the place of writing |
| A new field of each segment | It changes the formats of entries, checkpoints and back-ups, and costs every gateway memory for each segment |
| **The segment's name says it** | |

## The choice

A rewrite's staging is a UUID of version 8, whose first 48 bits are the oldest version that could then be read. The rewrite left out every batch that had been retracted by that version. Older names are of version 4,
and count as 0. No format changes, and no answer depends on the mark: a wrong one would only keep hidden rows, or cause one more rewrite.

Only segments within a margin of the batch's footprint are rewritten. Otherwise one replaced visit would rewrite nearly the whole catalog.

An embedded store looks at the latest 1,024 expired retractions of each catalog as it opens, and goes further back only while it finds something to rewrite. That bounds the time of an opening.
