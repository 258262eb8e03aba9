# A saved search forgets which columns were its catalog's position

**Found by** an independent tester of matches, who left it as a lead.

**How it shows.** A catalog has its position in `x` and `y`, and also has columns called `ra` and `dec`. A match with a saved search of it uses `ra` and `dec`, and so finds other pairs than a match with the catalog.

**Verdict.** It was reproduced, and nothing was changed. An answer is a plain table, and its position is found by its names, as saving.md says. Save such a search with the columns that you mean.
