# Positions that are sexagesimal, nested or oddly named

**The problem.** `12:30:49.4`, `RAh` with `RAm`, `TARGET_RA` and `candidate.ra` leave no doubt, and were all refused.

**Where to mend it.** The obvious place was the guess that gateways and clients share. But that guess also chooses which columns of a table for SQL are converted to degrees.
A released statement with `degrees(target_ra)` would then have converted twice, silently. So this is a step of the client, for matches and batches only,
and it runs only where the usual guess finds no pair of numbers. A later batch asks for its catalog's names first, so a sexagesimal column that is not the catalog's position stays text.
The price is that uploads to TAP and xMatch do not get these forms.

**Own names.** A name is cut into words. Two columns are a pair if they differ only in the word for the axis, and the table must have just one pair.
A list of surveys' prefixes would never be complete, so the list is of words that mean something else, such as `err`, `pm`, `offset` and `field`.
That list cannot be complete either. A table whose only pair is something unlisted, and which has no position at all, would be matched by that pair. The command prints which columns it took.

**Sexagesimal RA** is in hours by custom. If its column's unit is `deg`, either the unit or the custom is wrong, so it is refused until `unit` says which.
A column is sexagesimal if at least half of its first angles are. Otherwise it is a column of decimals with a flaw, and the error names that row as before.
The sign is read from the text, since `-00` has none as a number.
