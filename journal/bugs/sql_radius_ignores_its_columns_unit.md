# SQL ignored the unit of a radius

**Found by** an independent tester of the manual's warnings.

**How it showed.** A column in arcminutes was taken for degrees by `in_cone`, and for arcseconds beside `separation_arcsec`.

**Cause.** Only the units of positions were checked.

**Fix.** The walk that follows angles through a statement also carries their declared units, through names, sums and functions such as `greatest`. A wrong one is refused with its conversion (`sql/src/guard/units.rs`).

We chose not to convert. Statements that follow the manual say `g.r * 60` already, so a product must be left alone, and then `g.r` would have been converted while `2 * g.r` was not. For the same reason `2 * g.r` is still taken to be in the unit that is wanted: it cannot be told from a conversion.

**Test.** `tests/test_units_of_radii.py`. Its refusals fail on 5727d02d.

**Cost.** None.

**Independent check.** A radius lost its unit in `trunc`, whose exact form has another name by then. That is mended, and is among the test's cases.
