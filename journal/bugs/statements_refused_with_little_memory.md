# Which steps refuse a statement that has very little memory

**Found by** the developer of [large statements](../0451-large-statements-beside-a-night.md), who did not find the step at fault in each.

**What was tried.** `python -m tests.random_sql --cluster --working-memory 2 --seeds 0..600` gives a statement 0.7 MiB. No answer was wrong, and ten statements were refused.
Each was run again by itself, with a build that printed the step whose request for memory had failed.

| step | statements |
|---|--:|
| a window | 5 |
| the last half of a grouping, the merge of sorted runs, the held side of a join, and computed rows | 1 each |
| none, for it was answered when it ran alone | 1 |

All ten are answered with `--working-memory 8`, and the default is 1,024.

**Verdict.** A window cannot use the disk, as large-results.md says. We take the other four to be steps that found too little left beside the rest of a large statement, and that page now says so too. Nothing was changed.
