# RAND, LEFT JOIN with USING, and EXCEPT ALL

ADQL 2.1 has all three, and all were refused because DataFusion or our planning would have got them wrong.

**`RAND()`** must be drawn once for each row. But a match reads a row again in its neighbour's margin, an outer join reads it twice, and planning copies subqueries and the operand of a `BETWEEN`.
A hash of each row's identity would survive all that, but a joined or grouped row has no identity. So it is allowed in a query of one table, which is what sampling needs, and refused elsewhere.
A seed is refused, because it could not make a sample repeat. SQL still lacks it, since a `Result` is computed again at each reading.

**`LEFT JOIN ... USING`** needed almost nothing. The shared column had since been made the first table's in every clause, which is right for a left join.
`RIGHT` and `FULL` would need another column or a `coalesce` in each of those places, and are still refused with the remedy.

**`EXCEPT ALL` and `INTERSECT ALL`** number the copies of each row on both sides, and join on the number too. The numbering happens before the types are made one,
so sides whose values could then merge, such as long integers and doubles, are refused.
