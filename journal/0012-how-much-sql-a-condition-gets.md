# How much SQL a condition gets

## The problem

`where=` was first handed straight to DataFusion. An audit then sent 2,000 alternatives joined by `OR`
with a read-only token. Planning overflowed a gateway's stack, the client moved on to the next gateway as
it is meant to, and one query killed all five.

## What was tried

1. **A limit on bytes** (64 KiB). This was in place, and a depth of 2,000 fits in 20 KiB.
2. **A limit on words and operators** (256), and no `repeat` or `replace`. A second audit got past it in
   minutes: a type nested 3,000 deep inside one string for `arrow_cast`; 40 nested `CAST`s, on which the
   parser backtracks for ever; 25 chained `BETWEEN`s, each of which doubles the plan; and `lpad` to 2 GB.
3. **A list of what is allowed.** Before parsing, every word but eleven keywords is quoted, so it can
   only be a name. Functions and operators come from short lists, and brackets go eight deep.

The third is kept. Forbidding what had been found was a race that we would keep losing.

## What it leaves

No `CAST`, `CASE` or regular expressions in a condition. Full SQL will meet the same attacks, and cannot
answer them with a list. It will need planning on a thread with a deep stack and a deadline, and a limit
on memory for each user.
