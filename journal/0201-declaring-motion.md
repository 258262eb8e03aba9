# Declaring an epoch and a proper motion

## A number becomes a column

Each visit of a night has its own epoch, and their rows are merged into common segments. An epoch kept with the catalog would allow only one. An epoch kept with each batch would have to
follow its rows through groups, merges and back-ups. So a number is stored as a column, `epoch_jyear`. The batch's fingerprint then covers it, and the same key with another epoch is a `Conflict`
with no code for that. The price is a column that the sender did not write.

## Recognised columns change nothing by themselves

Programs already ingest tables with `pmra`, `pmdec` and `ref_epoch`. If recognising those made receipts move, or refused a row with a null epoch, such programs would get other answers or errors.
So a layout records whether its sender declared anything.

- A declared motion is checked row by row as it arrives, and its receipts are at the epoch of the left rows.
- A motion that was only recognised is used once a match asks for an epoch. A row that moves and has no epoch makes the catalog's bound infinite. Every such match then reads that row and names it,
  unless a filter leaves it out. A row that is still and has no epoch is refused only if its epoch is needed and it is read.

## The epoch of a file

A VOTable's `COOSYS` and a FITS header's `EPOCH` may say when the positions were measured. To use that for every file would give catalogs a column that nobody wants, and change the receipts of existing programs.
So it is used only for a table that has motions and no epoch, and it counts as recognised, not as declared. An `EPOCH` of 1950 or 2000 is passed over, because that keyword is also the old name of `EQUINOX`.
The year is not kept in the column's metadata, where a later file with another epoch would silently have been given the first one's.

## A motion is not added later

The ledger has no bounds for the rows that a catalog already has. A match at an epoch is therefore refused if a catalog has Gaia's columns but was not created with them, as by an earlier release.
Our first version missed one such case: a visit with an epoch got a receipt against that catalog in which nothing had moved. That is refused too now.
