# TAP and ADQL

## ADQL is rewritten as syntax, not as text

The SQL parser already reads `TOP` and any function call, so ADQL needed no parser. I thought of printing the
rewritten statement and sending that as SQL, and did not try it: printing is one more place to go wrong, and
`skyweave queries` would show text that nobody wrote. A statement now says its language, and the rewriting
comes between the parser and the guard. That changed the protocol's number to 7. One switch was needed anyway,
since `LOG` is natural in ADQL and decimal in DataFusion.

Shapes are not values. `1 = CONTAINS(POINT, CIRCLE)` becomes `in_cone`, which the planner already knew, so it
needed no new rule. Five ways of writing a cross-match, each in three kinds of `FROM`, give one `CellsExec` and no join.

SQL refuses `||`, because a chain of subqueries could double a string in each. ADQL must have it. It is allowed
only in the outermost query and 16 times, and a row's cost now counts both halves.

TAP_SCHEMA is five small uploads that the web port adds to any query that names it. The planner knows nothing of it.

## The standard's way to tell of a failure is not enough

DALI says to close the table and add `QUERY_STATUS=ERROR`. I expected the clients to heed that. A test that cancels
a query in mid-stream showed that STILTS exits with 0. So I served 9,000 rows and an error from a toy server:

| the response | pyvo 1.10 | STILTS 3.4.7 | astroquery 0.4.12 |
|---|---|---|---|
| `OK`, the table, `ERROR` | raises, with the reason | **9,000 rows, and no word** | **9,000 rows** |
| no `OK` in front | raises, with the reason | fails, with the reason | not tried |
| as the first, then broken off | raises, without the reason | fails, "Premature EOF" | not tried |

The second is against the standard, and the third costs pyvo the reason. So the response is the standard's, except
to a client that calls itself STILTS, TOPCAT or astroquery, whose document is broken off. TOPCAT was not tried; it
has STILTS's code. Some other client that ignores the last status would still be fooled.

## taplint wants uploads by address

With only inline uploads declared, taplint gave one error: `upload-http` is mandatory. But the server must fetch
nothing. Declaring no uploads would hide them from clients. So `upload-http` is declared, and takes exactly one kind
of address: the result of one of the caller's own jobs, which is looked up in memory. Any other is refused in words.
That is narrower than a reader of the capabilities would guess.

Its 20 warnings are all of one sort. TAP_SCHEMA gives ids and positions a UCD, and positions the unit `deg`, but
an answer's columns have only what they were ingested with. To label them, each would have to be traced through the plan.

## Jobs

Results are in memory, shared by the gateway's usual rule, since a gateway keeps nothing and sync has no limit.
A job at first began as `QUEUED`. pyvo's wait then woke for the change to `EXECUTING` and slept a second, so every
job took 1.0 s. Now a job is `QUEUED` only once it has been refused a place.

I guessed that `--queries=3` leaves a user one place, and a test waited in vain for a second job to queue. It leaves two.
