# Outer matches, the nearest with no radius, and conditions on both sides

STILTS and astropy have all three, and people ask for them first. Each could have been built in Python from several matches.
That would have had to be written again for the command, could not have been saved, and would have needed unique ids. So all three are in the engine.

**The outer match** is two matches under one version and one save: one keeps the left rows, and one has the sides exchanged and keeps the unmatched.
Remembering which right rows were paired would take memory as large as the answer. The exchange is right only if pairing is symmetric, so `nearest` is refused in favour of `mutual`.

**No radius.** The easy way was to search one degree and give nulls beyond. That is silently different from astropy on any sparse table.
A second round for the lonely rows would need them all on the gateway. Instead the planner doubles a distance for each cell until the ledger shows more than `k` rows
that are surely within it, and the join uses its k-d tree beyond three degrees, where windows of keys are not proven. A filter on the right makes those counts useless, and then
every segment is named. One node may so have to hold the whole right side, which is why that is limited to 50 million rows. The limit is a judgement, and was not measured.

**A condition on both sides** reuses the test of pairs that SQL's joins had. It is applied before the nearest is chosen, because filtering afterwards is a line of pandas,
and choosing among the pairs that pass cannot be done afterwards at all. Such a search looks at every pair within the radius.
A self-match tests each pair both ways round, for `left.mag < right.mag` would otherwise lose half its pairs to the order of their ids.
`mag - right_mag` used to filter the right side by zero. Now that someone may mean a colour by it, it is refused.
