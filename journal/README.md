# The journal

Each numbered file here records one key decision: the problem and how we knew, the options with their numbers, the choice,
and what we guessed wrong. They are numbered in the order in which they were written.

Entries 0032 to 0054, and [the performance figures](../docs/concepts/performance.md), name commits such as `e035480` and `15276e8`.
Those commits are not in this repository. The work of that period arrived as one commit, `6eade04`, and its separate
steps were lost. So the figures are of earlier states of that code, and the designs that lost there cannot be checked out.
The exception is relaying every visit, which `--relay-visits` still does.

[The index](INDEX.md) lists every decision, and [the bugs](bugs/README.md) have a folder of their own.
