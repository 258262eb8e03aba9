# Full joins, lists, saved sides and partitions

## A `FULL JOIN` on distance

It tried every pair, which was reported to take 36 s for 1,000 rows with 100,000. That now takes 0.09 s, and the `LEFT JOIN` 0.07 s. It is the `LEFT JOIN` together with the right rows that have no partner, each of which is a match. That reads both inputs twice, and a `LIMIT` inside one could give
other rows the second time. So such parts are computed once, as those of a repeated `WITH` table are. Each such join doubles the plan below it, so four may follow one another.

## `array_agg` and `unnest`

Both were left out because they can make values of any size. A group's lists are counted in the statement's memory, so `array_agg` needed only to be kept out of windows. `unnest` repeats a row's other
columns for each item, so it got a cost in the pacing. It is allowed only as a whole item of a select list, because the passes that rewrite names take every other expression to give one value.
DataFusion's other functions of lists were not needed, and stay switched off.

## Matching a saved result

- **Store it in cells when it is saved.** Every save would then shuffle its rows, although most are never matched.
- **Have the client download it and upload it.** That already worked, and moves every row over the client's link twice.
- **Let the gateway read it as an upload.** Chosen. The rows come in no fixed order, so a result with no id is refused where an upload would be numbered.

A run says whether this is allowed. Python and the commands allow it. Cone search, xMatch and the console list only catalogs, and the simulation's clients do not ask for it, so no fault test covers it yet.

## Partitions

Large answers were already read in stripes, each a run that leaves out the rest of the sky. A partition is such a run as bytes, with its version and digest, so it needed no new path on any server.
Regions would have been simpler, but SQL and saved results take none.

## FITS from TAP

Its header needs the number of rows and the width of each text, so it cannot be streamed. It is held in the user's share of the memory for jobs, up to 64 MiB. Parquet is streamed, and has no limit.
