# Lines that are not rows

## The problem

VizieR puts a line of units and a line of dashes under the names of a TSV. Both became rows, so every column became text:
`count(*)` was two too many, and the greatest distance was `kpc`. A line of an ECSV that had been commented out was a row too.
Uploads had a second reader, which did not even know the comments above a header.

## The choice

[One module](../crates/formats/src/csv/layout.rs) reads all that stands above the first row, and keeps the comments for the code that
looks for frames in them. An upload is now a file whose bytes are in memory, with smaller limits and no threads, so its own reader is gone, and it may be ECSV.

A line of units is known by the rule below it. Without a rule it must have no number, and a usual unit above a column of numbers.
Single letters are not among those units, because `K` above `5` may be a spectral class.

## A `#` below the header

We guessed that astropy takes every such line for a comment. It does in ECSV and TSV, but astropy 8.0 reads `#1,1` in a CSV as a row.
It also writes a name `#1` to ECSV without quotes, and then drops that row when it reads its own file.

| option | what is wrong with it |
|---|---|
| always a comment | A CSV of pandas with a name `#12` or a colour `#ff0000` loses rows without a word, and so does one with Excel's `#N/A` |
| always a row, as before | `#2,30,-10` is matched, and turns the ids into text |
| refuse every one that has all its fields | It is safe, but refuses the ordinary case of a row that was commented out, which astropy reads |
| let the first column decide (chosen) | In ECSV and TSV, an unquoted name that starts with `#` is dropped, as astropy drops it |

The survey counts such lines and their types apart from the others, and decides once it has seen every block of every file. So the
answer does not depend on where a block ends. A comment may hold a lone quote, so such a line always ends at its line break, both for the
parser and for the code that cuts blocks.

## What else is of this kind

- A header among the rows, as `cat a.csv b.csv` leaves it, made every column text. It is refused, because the second file's units might differ.
- We wrote one small table in 63 ways, as spreadsheets and people save it. A title above the names was taken for the header, and the real names then made
  every column text. So a line of words above columns of numbers is refused, which also catches unusual units that have no rule. A row of totals
  and a row of empty fields are still rows, as they are for astropy, and `1,200` is still text.
- A second table in a file of VizieR's is refused, by its `#Column` comments.
- Reading `;` as a separator would have let `1,5` in as text, where the file had been refused before. So decimal commas are refused.
- `a.csv` beside `a.csv.gz` gave every row twice. We thought of reading only one, but either may have been edited, and comparing
  them costs a whole pass. The folder is refused. This is the one case in which a batch of the last release cannot be sent again as it was; its receipt can still be looked up by its key.

## Receipts

A batch that the last release stored must still get its receipt. A table that is now read differently can still be read in the earlier way, and
the client tries that after a refusal, as it already did for astropy's NaNs. For that reason a doubtful `# ` line is refused when the rows are read, and not when the file is opened.

The tests are in `tests/files/test_text_lines.py` and `tests/web/test_text_uploads.py`.

## Independent check

About 120 small files were written from the manual alone, and read plain and gzipped by this build and by 9d90355. A few went through TAP, and the 63 variants of one table through the command.
VizieR's layout was typed from memory, with CRLF, a byte-order mark, one column and no rows. It was read rightly. No real file was at hand. These went wrong, and are now tested in `tests/files/test_text_doubts.py`:

| input | what happened | now |
|---|---|---|
| VizieR's `#INFO` about a truncated result or an error | It became a comment, so a part was read as the whole. The last release had refused it, by chance | refused, as the VOTable is |
| a first row with no number above a rule, or with `deg` as a value | It was taken for units, and lost. The last release kept it | refused if it starts with a word above text, unless the rest shows it to be units |
| `,K` under the names, two lines of headings, units under a rule, or a unit of `1` | They were rows, and their numbers became text | units where that is plain, and otherwise refused |
| `#units,deg,deg`, a comment that a spreadsheet padded with commas, or `#1,"a` with its value going on in the next line | They were rows, or a row was cut in two | refused |
| a second header with a byte-order mark, with pandas' unnamed index, or in another order; two ECSVs of text that were joined | It was a row | refused |
| `=====,=====` among the rows | It was a row | a rule |
| a first row of limits, such as `<20.5,<21` | It was refused as a header | a row |

The exact words of VizieR's reports in TSV were not seen either. They follow those of its VOTables, and its way of writing an `INFO` as a comment.
Left as they are: in a TSV or an ECSV an unquoted name such as `#12` is still dropped, as astropy drops it, and `#,rad,rad` above numbers is a comment and gives no units.
A copy and its gzip are still both read if their names differ in more than the `.gz`, as `a.fit` and `a.fits.gz` do. A row of totals or of empty fields is still a row.
