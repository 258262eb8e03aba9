# Late remarks without a second reading

## The problem

To [hear a remark among or after the rows](0700-free-text-only-casts-doubts.md#remarks-that-come-late), each ECSV file and VOTable was read through when it was opened. Nobody had timed that.
We matched files of 152 columns, as Gaia's are, with one star. The table gives the least processor time of three runs, in seconds, on a busy machine. Release 0.5 is a release build, and the other two are built by `make quick`.

| file | to open: 0.5 | before | now | the whole match: 0.5 | before | now |
|---|--:|--:|--:|--:|--:|--:|
| gzipped ECSV, 120,000 rows, 117 MB | 0.05 | 1.17 | 0.06 | 1.58 | 2.41 | 1.41 |
| VOTable in TABLEDATA, 138 MB | 0.03 | 1.26 | 0.12 | 2.28 | 3.19 | 1.76 |
| VOTable in BINARY2, 127 MB | 0.04 | 0.08 | 0.03 | 1.01 | 0.86 | 0.77 |

So the cost was real: over half as much again for the form in which Gaia's bulk files come. The ECSV file's bytes were read twice too, 229 MiB for 118. Now it is 122.

## Options

| option | why not |
|---|---|
| Skip the pass if the position declares its unit | A late "errors in mas" would be lost, and that is a wrong answer. |
| Make the pass only once a call uses a column that is open to doubt | Only the catalog knows which columns a later batch uses as errors. |
| Keep the unpacked text from the first pass | It needs the disk, at several times the file's size. |

**ECSV** is searched for its first 8 MiB. A later comment is met while the rows are read, and the file is refused only if that comment would have marked a column. The remedy is to move it up.
No program that we know of writes comments there, and a file that a person has edited is small, so it is judged just as before.

**A VOTable** does have text after its rows, from every TAP service, so a refusal would not do. Its pass now skips whole rows by searching for the bytes that could start a comment, and parses only round those.

## What is left

A VOTable's bytes are still read twice. That costs little from a disk, but one that is gzipped or remote is unpacked or fetched twice.
