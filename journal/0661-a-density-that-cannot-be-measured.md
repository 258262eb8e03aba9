# A density that cannot be measured is asked for

**The problem.** Three rows in a pixel may be a field of 3', or a sparse survey. Thirty rows within 10" may be a cluster's core, or one star seen thirty times. Each guess that was added for one of these hurt the other.

Only the last option was built.

| option | verdict |
|---|---|
| Let the right rows' errors say whether they are one star | Errors are often too small, and stars move. A light curve would then become a dense field, and its true pairs would get a probability near 0 |
| Take a row's other candidates for a sample of the field | That has the same fault with repeated detections |
| Refuse whenever a pixel has few rows | Any large sparse survey has such a pixel |
| Refuse every right table of a dozen rows or fewer | It refuses first trials whose pairs are sure at any density, and misses the 10" field |
| **Try both readings in a small table, and refuse if they disagree** | Chosen |

What tells a survey from a tiny field is the rest of the table. So the plan tells each unit about how many rows the right table has, and stops counting at 4,000.
The count only decides on a refusal, and never changes a probability. So at an older version it may be the ledger's estimate.
At first it included retracted rows, which a tester showed to hide a tiny field. A snapshot now carries its catalog's count without them.
