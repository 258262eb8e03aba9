# Reading a table as its writer meant it

Testers had found 35 silent misreadings. They were mended by five rules: nothing is lent from one file or batch to another, whatever is stated is used or refused,
every byte is accounted for, an id comes back as it was written, and a guess is made only where no other reading is possible. Each bug's entry has its own choices.

## Ordinary files

The test data of astropy, pyvo and astroquery, with Rubin's sample alerts, gave 738 real files. Many are not tables, or are broken on purpose.
Each was read as a table and matched, and its values, types and units were compared with those of `5727d02d`. They were not compared with astropy's.

| | `5727d02d` | after the 35 fixes |
|---|--:|--:|
| read as a table | 417 | 430 |
| matched | 191 | 207 |

Rubin's 16 alerts are new. Three CDS samples are now refused, because they were cut short and their `ReadMe` still counts thousands of rows. One ECSV file has other values, and all the rest are the same.

Of 70 ways of saving one CSV, 50 gave the same result and 18 were refused. One had no rows. In the last, the ids were written as `1.0`, so the column `name` served as the id.

## What went wrong

The code did not shrink: `crates/formats/src` went from 13,508 lines to about 14,800.

The real files showed no regression, and an independent tester then found eight. Half came from choosing a column's type by its values: each file was right alone, but two files of one writer clashed.
A collection of single files cannot show that. Any new rule about types needs trying on a folder and on a later batch whose values differ in kind.
