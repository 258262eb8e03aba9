# What a link, a copy or a length hid

[The check of the five rules](0791-what-users-put-in-and-get-out.md) left three cases open. Each gives a wrong answer under default settings, so each is now fixed.

## Links to a table's files

A folder of links to a Delta table's files gave its deleted rows, and links into an Iceberg table were not refused. We judged a file by the name under which it was found, and by that name with its folder resolved.

| option | what is wrong with it |
|---|---|
| Also judge the fully resolved path | A table that DVC or a model hub has checked out is itself made of links. Both ends of the chain then lie outside it, and only the middle is in it. |
| Refuse every link into a table | Links to just the live files were read rightly before. |
| **Follow one link at a time, and let the first name that lies in a table decide** | It costs one `readlink` for each file and each folder. |

Our first plan dropped a link to a dead file silently, as a dead file is dropped. But links are a snapshot. If the table has been compacted since they were made, the dead files' rows are now in files
that have no link, and the answer would lack them. So a link to a dead file is dropped only if every live file is linked too, and is otherwise refused.

Only Parquet, Avro and ORC were judged, so Spark's streaming output in CSV was read with its uncommitted files. Now every file is judged. A hard link is a copy, and nothing leads from it to its table.

## CSV copies

`SELECT *` of a file with "RA in hours", written as CSV, was matched as degrees. So was a table that *declared* FK4, which is worse. A declared unit is converted before the statement runs, unless another column is renamed to `ra`.

- Refusing to write would stop `skyweave sql ... | head`, and plain conversions of a format.
- A line of units under the names makes pandas read every column as text, without a word.
- Renaming the column to `ra_hours` states what a doubt only suspects.
- **Chosen:** a comment above the names, which the reader hears as any remark.

pandas needs `comment="#"` for it, so it is written only if the position is in doubt, and not for a unit that the first rows rule out. An error in mas gets none. Nearly every export of Gaia would have it,
and an error is used only if someone names it, with its unit. TAP's CSV is left as its standard defines it.

We found one more on the way. In a copy of a folder, one file's degrees cleared another's hours, in FITS, ECSV and VOTable too, for only Parquet keeps the verdict on each file.
No comment can say that, so such a copy is refused as soon as its rows show the mixture.

## AU and pc

`a > d` compared AU with pc as bare numbers, and so did km, light years and the radii and masses of the Sun and planets. The reason to leave it was that `a / d` is meant as arcseconds,
and would be refused if it were a pure number. But that is just the definition: **a parsec is an AU for each arcsecond.** With that as its dimension, `a / d` is an angle, `sep * d` is a length,
and `4.74 * pm * d` is a speed, so each is now checked too, and `sep_in_mas * d_in_pc < a` is caught. Where parsecs meet a plain length, the angle is a radian.

The price is that `a > 0.1 * d` is refused, since nothing says that 0.1 is in arcseconds. The manual gives `a / d > 0.1`.

## Real files

We counted again [as before](0700-free-text-only-casts-doubts.md#real-files), with the same packages' files, after these changes and [those to late remarks](0882-late-remarks-without-a-second-reading.md). Of 814 distinct files, `SELECT *` gives 507 the same
as release 0.5 does, and both refuse the other 307. A match counts the same rows for 250, both refuse 563, and the one answer of NED's is still newly refused. `crates/formats/src` is 943 lines longer than in that release.
