# What is known of a column travels with it

## The problem

Errors, motions, radii and epochs each had their own way to get a unit that was not declared. And what a file said of a column was lost whenever it was stored, matched, computed with or written as CSV.
Thirteen scripts showed an error in mas that became arcseconds, or a fast star that stood still.

## The rule

[`unit_for`](../crates/batch/src/motion_units.rs) is now the one function that gives such a column a unit. It takes the declared one, or else the one that ends the name, or else the usual one.
It refuses a column that is in doubt, and names the argument that settles that. Every step that cannot keep a unit leaves the mark `may_be_in` in its place.

| step | what it keeps |
|---|---|
| storing or matching | the marks of any column that could be an error, a radius, a motion or a second position |
| a statement | the marks of its operands, and a new one for an angle or a rate that does not come out in the usual unit |
| FITS, ECSV and VOTable | the marks, in a column's description |
| CSV | a comment, if a column's bare name would be read in another unit |

We could have given a computed value its real unit. But `2 * err` may be a multiple and `err * 1000` a conversion, and a wrong unit is worse than a refusal.

## The comment in a CSV

A comment breaks pandas, and its absence can give a wrong match. So this is a real trade-off.

| option | verdict |
|---|---|
| No comment for errors and radii, as in release 0.6 | An error in mas is silently 1000 times too large. |
| A comment for any angle that is not in arcseconds | Nearly every export of Gaia has a parallax, and `l` and `b`. |
| **A comment beside a position, for a small angle that is no parallax, and for degrees under a name such as `err` or `size`** | Chosen. Gaia's errors need none, because their names are refused anyway. |

A separation from `distance(...)` is declared to be in degrees. One that is scaled to arcminutes gets no mark, because a common query would then have a comment. TAP's CSV has none at all.

## What failed

The property test, which sends one row through random chains of steps, found a fault that no script had. `to_astropy` kept a mark in a column's `meta`, and the way back heard it as free text, in which "degrees or radians" was only a remark on radians.
After that fix, 3,000 seeds passed. The suite runs 120.

## Real files

We read the 629 distinct files with a table's ending that the wheels of astropy, astroquery, pyvo, gammapy, desitarget, PyOngc and cdspyreadme and our own tests have, with release 0.6 and with this one.

| call | the same | refused by both | newly refused |
|---|--:|--:|--:|
| `SELECT *`, by its number of rows | 333 | 296 | 0 |
| a match with no options, by its number of rows | 150 | 479 | 0 |

Written as CSV, 17 of those 333 now start with a comment and did not before. Most have errors in mas or in degrees, as SIMBAD's answers do. Six have only a remark about degrees that marks their whole table.

We also wrote 63 textbook formulas over columns with units. Ten were refused. Two now run: `1 / parallax` beside kpc, and a law with a fitted power.
Two of the other eight do mix their units. Six have a conversion folded into a constant, as in `206.265 * parallax`, and their message now says how to spell that out.

## What it cost

`crates/formats` and `crates/batch` have about 415 more lines together. We had hoped for half of that.
