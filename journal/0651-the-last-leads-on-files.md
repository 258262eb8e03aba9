# The last leads on files and clients

Earlier testers left leads that they had seen once, or had only read in the code. Those that no other entry settles were tried on this build.

| lead | what came of it |
|---|---|
| WINTER's alerts, which repeat a field, cannot be matched | They can |
| `null=0` misses `-0.00`, and `null=nan` a NaN with its sign set | Both are nulls |
| With `skip_invalid`, a line of `hrs` and `degs` is skipped as a row | It gives the units |
| A commented line of units with a blank is ignored | It is refused |
| IPAC's `EQUINOX` with a remark is ignored, and text that runs past its bar is cut | Both are refused |
| One Latin-1 byte spoils a block's UTF-8 | Both rows are read rightly |
| `EPOCH` in the `meta` of astropy's ECSV and Parquet is ignored | It counts |
| An extension with `EPOCH` loses the primary header's `RADESYS` | FK4 there is refused |
| A resend with the text `NA` for a stored null gets the receipt | From memory, it is a `Conflict` |
| `to_pandas` gives a time in a structure as an integer | It did, and [is fixed](bugs/time_in_a_structure_becomes_an_integer.md) |
| A part is told to leave out a retracted `replaces` | It was, and [is fixed](bugs/load_is_told_to_leave_out_what_it_replaces.md) |

Two were only read, and left. `12` under `F6.2` in a FITS ASCII table is 0.12, as the standard says. An absolute `hats_primary_table_url` is followed to the folder that it names, and the collection is refused if no catalog is there.

JDBC was not tried, and nor was Flight SQL over a slow link. `verify --at` of a dropped catalog [stays refused](bugs/verify_at_uses_newer_columns.md), with a remedy that works.
