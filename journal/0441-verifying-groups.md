# Verifying groups

`skyweave verify` checked motions, errors and probabilities, but not groups. Three things had to be decided.

**How to ask.** A match has two sides, and a grouping has up to 16 catalogs. A subcommand `verify groups` would have broken `verify groups other` for anyone with a catalog of that name.
A flag on the same command would have shown dozens of options that mean nothing for groups. So groups are a subcommand whose name is `--groups`, and they share their options with `skyweave group`.

**What to compare.** Ids may repeat, so a claimed row cannot be traced to one stored row. The reference therefore makes each group a sorted list of catalogs and ids, and compares the two multisets of lists.
It finds its components by a search in breadth over its own k-d tree's pairs, and shares nothing with the engine's rounds.
It does not check the value of a `group_id`, which depends on the order in which rows were stored. That also lets it judge another program's groups. `tests/test_groups.py` checks the values.

**Pairs at the radius.** Rounding may put such a pair in or out, and one pair can join two large groups. A pair within 1e-9" of the radius counts as a link just if some claimed group has both its ends.
If the ids of such a pair also repeat elsewhere in one group, a right answer could be called wrong. We accepted that.

For Hipparcos with Gaia in 2016, it confirms 488,060 groups at 2" and 244,112 at 600", in about 3 s each. STILTS gives the same.

A new test kills a rack during a match of 2 million rows, one of which has an error of a degree, and then groups and verifies a chain round the sky.
Its first run failed on our guess that brute force would give that row over 100,000 partners. It gives 50,702, which the test now requires. The checks of the engine's answer were not changed.
