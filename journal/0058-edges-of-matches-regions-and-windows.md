# The edges of matches, regions and windows

Four answers were wrong at an edge, and one kind of work escaped the sharing of a gateway.

## A self-match that keeps every left row

A self-match gave each pair once, with the smaller id on the left, even with `keep="left"`. A row whose partners all had
smaller ids was therefore never on the left, and with a region it could be missing altogether.

- **Add a row of nulls for such a row.** Each pair would still come once. But nulls mean "no partner", so the answer would
  contradict `keep="unmatched"`.
- **Give each left row all its partners.** Chosen. It is what SQL's `LEFT JOIN` gives without the pairs of a row with itself,
  and what `find="nearest"` already did. A pair then comes both ways round. `keep="matched"` is unchanged.

The second matcher and the brute force had the same mistake, for all three were written from one sentence. The new test compares
with a `LEFT JOIN` and with a search of the region.

## The boundary of a cone

Separations are held in arcseconds. `distance()` divides by 3,600, a cone multiplied its radius by 3,600, and the two roundings do not
always undo each other. A tolerance would have moved the disagreement to the next number. Instead, a radius in degrees now becomes
the widest angle that reads back as no more than it, which is what the planner already did for `distance(...) <= r`.

That alone would have lost a row that is exactly `r` degrees due north of the centre, since its distance could read back as just over `r`.
So degrees are now rounded down in that case, which changes some separations along a meridian or the equator in their last bit.

## Polygons

Only edges that clearly crossed were refused. Every other way in which an outline can meet itself puts a vertex on an edge that is not
its own, so one more test covers them all. It also refuses a "keyhole" outline, which reaches a hole along a doubled edge and used to be
allowed on purpose. A rule that tells touching from crossing at a shared vertex would be much longer, and a MOC can have holes.

## `RANGE` frames

DataFusion adds an offset to a key in the key's own type. On overflow the frame runs on into the nulls, and an unsigned key stops at zero.
Narrow keys were being refused, but the 64-bit keys and the times that were allowed had the same fault.

- **Refuse more.** Whether a key overflows depends on the rows, so nearly every `RANGE` would have to go.
- **Cast the key in the plan.** Before types are settled, a `CASE` of an integer and a float looks like an integer. Afterwards,
  an offset that was too large has already become `UNBOUNDED`.
- **Wrap the key in a function**, whose type is settled along with the rest. Chosen. Integers and decimals become 256-bit decimals. Times have
  no wider type, so the function checks them and refuses the statement if a bound would overflow.

A window over 300,000 integer keys then took 0.5 to 0.7 s, against 0.3 to 0.5 s for the same keys as doubles, on a busy machine.

## Planning was not admitted

Running a statement took a place first, but preparing one did not even know its user. One user with 150 threads prepared a statement that takes
80 ms to plan, on a gateway with two cores, while a second user counted the rows of a tiny catalog for 18 s. Each line is one run on a busy machine.

| | the second user's queries | median wait, s | longest, s |
|---|--:|--:|--:|
| before | 2 | 10.9 | 13.6 |
| preparing takes a place, and planning takes a turn | 3 | 7.1 | 8.8 |
| and each plan is made on a thread of its own | 157 | 0.10 | 0.24 |

I expected the second line to be enough. But the plans still occupied all the threads that statements run on, and those seldom look for new work
while they have their own. The other user's statement waited there, before it could even ask for its turn.
