# Free text only casts doubts

## The problem

Release 0.5 parsed the comments of a CSV to find out which column a unit belonged to. It had 391 lines for that, with exceptions for `HR 8799`, for `h Per` and for any line with the word "convert".
Each exception had been a fix, and each was the cause of a later wrong answer: `# RA in hours; multiply by 15 to convert to degrees` was ignored, and so was `# RA in hours` above `RAJ2000`.
The other formats ignored their comments altogether. Eleven scripts showed stars matched degrees away from their places, and one showed a file in plain degrees refused for `# Position angles in radians`.

## The options

1. **Parse better.** That is what the last round did. It cannot end, because "RA in hours" and "RA, and the exposure in hours" differ only in meaning.
2. **Ignore free text.** This is the least code, and it is what astropy does. But a file that says `# RA in hours` is then matched wrongly without a word.
3. **Refuse any mention.** It is safe, but "exposures in hours" would stop every such catalog.
4. **Refuse a mention unless something that is not free text rules it out.** We chose this. A declared unit or frame, a name such as `RAJ2000`, an option, or one RA above 24 ends the doubt.
   Fourteen fifteenths of the sky lie above 24 degrees, so few tables in degrees are refused for hours.

## The design

Each reader hands its free text to `Remarks`, in the `batch` crate, and the columns get a mark that lists the topics. The rule lives there and not in `formats`, because every way in passes `Intake`:
files, streams, tables in memory, and uploads to TAP. `Intake` sees each RA before it is taken modulo 360, so −1 radian is still doubted and 359 is not.

Three things need the sender to read values first, and `positions/remarked.rs` does that. Each file of a folder is judged alone, because a neighbour in degrees would otherwise clear a file in hours.
A statement is judged by its tables' headings. And a match does not send the column `Equinox` at all.

No value rules out a frame, so three things keep that from refusing too much. "Galactic" counts only where it is not the adjective of something else. A column's own card or description is about that column alone.
A frame that another column has by its name or its UCD, as `GLON` has, is taken to be what the remark is about.

Errors and motions follow the same rule, so `# err [mas]` no longer converts. Degrees are in nearly every header, so they count for an error only in a line that speaks of errors, names the column, or has three of them.
A unit that ends a name, as in `err_mas`, is converted. We left `err_rad` as a doubt, because it is as often an error's radius.

A position in parts has the same shape of rule. If a half is whole and is followed by a column with no name, or if a commented "header" stands over `12 30 48.0 -10 30 36`, the table is refused.

## Real files

We rebuilt the part of [the last collection](0590-real-files-against-astropy.md) that Python's packages ship: the data and the tests of astropy, astroquery, pyvo, hats-import, desitarget, gammapy, PyOngc and cdspyreadme.
That gave 806 distinct files with a table's ending, of which many are images or no tables. The public repositories, which had most of the 2,548, were not fetched again.

| call | the same in both | refused by both | newly refused | newly read | read otherwise |
|---|--:|--:|--:|--:|--:|
| `SELECT *`: the number of rows, and the values of the first 3,000 | 495 | 311 | 0 | 0 | 0 |
| a match with no options: the number of rows | 252 | 553 | 1 | 0 | 0 |

The one is an answer of NED's that declares no frame and has the parameter `EQUINOX = B1950`. That is the frame of the name that was searched for, so the refusal is needless, and `frame="icrs"` settles it.

## What it cost

We expected `crates/formats` to shrink, and it did not. The guessing in `csv/` lost 389 lines. But seven formats now hand over their text, and Avro's unions, CR and mixed folders are new, so `src` gained 179 lines in all.
`batch` gained about 570, of which about 450 are the rule and its words. What went away is the parsing of sentences, and with it the place where exceptions were added.

About 50 cases in the tests pinned the old guesses, either that a comment gives a unit or that "exposure in hours" is harmless beside an RA of 1.5. They now expect a refusal, or are gone.

## What failed, and what is left

- A bare 1950 beside any word for a position refused "plates taken 1950-1958". A year beside another number is now a date.
- Hearing every FITS card refused a table whose own `RADEn` overrules the primary header's `EQUINOX`. Cards that declare a frame are not remarks.
- "A whole declination followed by `m`" refused a magnitude, and "followed by a column with no name" refused a comma at the end of each line.
- A part of a load whose RA fills 0 to 24 is now taken if its catalog declares degrees. If the catalog declares nothing, the part still needs `unit="deg"`. Its values are just those of the whole sky in hours,
  and the first part arrives before any other could show that the load is cut by RA. To let it in would bring back a wrong answer.

## Remarks that come late

At first three remarks went unheard: a column `Equinox` in an upload to TAP or xMatch, a comment past the first 2 MiB of an ECSV file, and an `INFO` after a VOTable's rows.
They had one cause. The mark is on the columns, which are fixed before the first row is read, and these readers made only one pass. The 19 tests for them all failed, with answers where refusals were due.

1. **Refuse when the reader meets the remark.** This costs no pass. But a reader knows neither the options nor which columns are the position, so `frame="icrs"` could not settle it. It would be a second rule.
2. **Read only the file's end.** A gzipped file has no end to seek, and a comment may be anywhere among the rows.
3. **Look through the whole file when it is opened,** as CSV already does for its types. We chose this, and the rule itself did not change.

The price is a second reading of each ECSV file and VOTable, with a second unpacking or download, even for a call that wants only the columns. That pass converts no value. We have not timed it.
A later `TABLE` of a VOTable is about itself, so it is passed over. If the pass over a VOTable fails, its error waits until the rows have been read, because they can say which row is at fault.

An upload is now a `Table` that can be read again, and goes through the same `judged` as a statement's tables do. So its values can also rule hours out, which in TAP they could not.
That reading comes before the gateway admits the query. An empty cell may stand for an array of 1 MiB, so the VOTable reader no longer fills the columns that were not asked for.

On the way we found that a comment inside ECSV's YAML, as in `# # RA in hours`, was dropped by the YAML parser. It is now heard.
