# Bytes that change and change back

## The problem

A large column of plain numbers is used in its mapped file. Its checksum is verified at its first use, and again after each use, together with the file's time of modification.
So a wrong answer needs bytes that are wrong while they are used, right again a moment later, and changed both times without a trace. We know of two ways:

- The kernel drops a page and reads it again twice within one piece of a query, and the disk gives wrong bytes, with no error, only the first time.
- Another program has the pack mapped for writing, with that page already dirty, and changes it and changes it back.

It was listed as an open bug. We had to fix it or show why not.

## What we tried

Only a copy closes it, for then the bytes that are checked are the very bytes that are used. The store can already read that way, for when a process is short of mappings. We switched that on for every read,
and ran both ways alternately, seven times each, in one process on three cores of a busy machine. The catalogs were random, and in the page cache. These are seconds of processor time: the median, and the range.

| query | in place | copied first | change |
|---|--:|--:|--:|
| Count the pairs of 8 million rows with 8 million, within 1" | 0.197 (0.171 to 0.203) | 0.214 (0.185 to 0.223) | +9% |
| The same for 200,000 with 8 million | 0.049 (0.043 to 0.051) | 0.048 (0.043 to 0.052) | none |
| The mean of one column of 8 million | 0.048 (0.044 to 0.050) | 0.059 (0.051 to 0.154) | +23% |

That is not the whole cost. Copies count against a piece's memory, where mapped pages do not, and rows that spill to a scratch file are used in place in the same way. We measured neither.

## The decision

It stays, as a stated limit in the guarantees. Every large query would pay, to guard against a fault that is no likelier than a flipped bit in the copy itself, and faulty memory is not promised either.
The cost is smaller than we had guessed, though. If a redesign of reading removes the mapped path for another reason, this limit should go with it.
