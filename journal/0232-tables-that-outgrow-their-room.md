# A group keeps a table that outgrows its room, and does not begin one that cannot fit

## The problem

If any node cut a group's table short, the gateway threw all of it away, and each batch asked again by itself. When the broker's load fell behind, its groups grew, and this made it fall further behind:
in a profile of that state, the gateways spent more on single requests than on the groups'. Some of those may have been other work, for we did not count them.

## The options

| option | why, or why not |
|---|---|
| the gateway asks for the rest in a second round | not built. It would wait for more memory while holding some, and it costs a round trip |
| each batch gets the rest of the units, narrowed to its own version | not built. A table whose answers must meet cannot be divided so |
| **the node goes on, within the room of the whole request** | the gateway has set that room aside already, and most tables use little of theirs |
| **the gateway leaves out a table that is expected to be too large** | it is then found once, as fast as its sender reads |

A node that still cannot finish a table now sends none of it. A test has 20,000 pairs in a table with room for 8,000, beside seven small tables, and no batch is matched alone. The gain in time was not measured by itself.

## An upload at a wide radius

[0161](0161-spreading-wide-matches.md) left a match at 11" waiting 1.39 times as long as one at 10", because the gateway cut an upload into segments and then searched them to get the rows back.
An upload of up to 512 KB with no region is now put end to end instead.

For 1,000 targets against 25 million rows in an embedded store, 10" and 11" took 26.4 and 33.7 ms of processor time before, and take 15.3 and 16.6 now.
So the ratio fell from 1.28 to 1.09. The fall at 10" is that of [single rows](0230-reading-single-rows.md). This was not timed on a cluster.
