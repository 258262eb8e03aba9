# A steward whose errands all failed kept the office

**Found by** an independent tester of healing.

**How it showed.** The steward's links lost every packet of over 1,500 bytes, and then a node died. Its copies were never made again, although two other gateways could have seen to that.

**Cause.** Whether a steward was well placed went by its greetings alone, and those are small.

**Fix.** A steward whose errands or census keep failing on more than a rack and a node offers the office to the others. [The decision](../0550-when-the-steward-gives-way.md) says why it does so only once in ten minutes.

**Test.** `a_steward_whose_greetings_arrive_but_whose_work_does_not_gives_way` in `crates/cluster/tests/mishaps/ailing.rs` failed before the fix. The two tests after it check that the office does not move needlessly.

**Cost.** If three racks have useless nodes, the office passes once to each gateway, and each change leaves out up to five beats.

**Independent check.** An independent tester gave two gateways of three the same faulty links, and killed a node. The office reached the sound gateway, and all 554 endangered segments had been repaired after 79 s.
