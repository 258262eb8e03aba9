# The journal

Each numbered entry records one decision: the problem and how we knew of it, the options with their numbers, the choice, and what we guessed wrong.
An entry tells of its own time, and is not rewritten when the code changes. For the design as it is today, read [the architecture](../ARCHITECTURE.md) first.

[The index](INDEX.md) lists every decision, and [the bugs](bugs/README.md) have a folder of their own. `make references` writes both lists.

## Twelve decisions to read first

### Finding every pair once

1. **[A cell keeps copies of the rows just outside it.](0002-margin-width.md)** That margin lets a node match its cells without asking any other. It is drawn with integers and errs only towards too much,
   because other systems have lost pairs to geometry that was not quite exact.
2. **[A pair belongs to the cell of its left row.](0003-who-owns-a-pair.md)** So no step removes duplicates, and everything about a left row, such as its nearest partner, is decided in one place.
3. **[The join sweeps rows in the order in which they are stored.](0005-the-join.md)** A visit looks up a few hundred rows among half a million, so building a tree or sorting into zones would be the whole cost.

### Storing a batch whole or not at all

4. **[Rows are stored three times, and then one entry of the ledger publishes them.](0007-the-commit-protocol.md)** Nodes take no part in the decision, and never learn which of their segments are visible. A query names the ones that it wants.
5. **[The ledger takes any entry, and applying it decides.](0014-the-steward.md)** Every condition is plain code that each gateway runs alike. That is what lets repair and merging delete files safely, even when a process wakes from a long pause.
6. **[Raft never sees a member restart.](0071-why-the-ledger-is-safe.md)** Each process joins under a new identity, so an old or empty disk cannot vote twice. The price is that a cold start waits for all five members.
7. **[Only the ledger's record says what became of a call.](0520-settling-a-call.md)** Clients used to infer that from the last error, and new features kept making those rules false.

### Making the night fast

8. **[Loaders announce their cells, and reading the ledger places them.](0010-placement.md)** Hundreds of loaders fill the nodes evenly without waiting for each other. [Crowded cells later got fixed teams of nodes](0320-crowded-cells-go-to-fixed-teams.md).
9. **[A large visit goes straight from its sender to the nodes.](0035-the-visits-route.md)** A gateway's one core could not relay it in time. Scaled-down tests had hidden that.
10. **[Small batches share a file, an entry and their calls.](0120-groups-of-small-batches.md)** A camera sends 189 at once, and each used to pay for six syncs and an entry of its own.
11. **[Each leaf of a statement in SQL is an ordinary query.](0022-sql.md)** So SQL has the same failover, fair turns and guarantees as `match`, from the same code.

### Knowing that it works

12. **[The production code runs under a simulator, from one seed.](0019-the-simulation.md)** Real processes meet a few dozen faults a minute and cannot repeat one. A seed can be replayed.

## Commits that cannot be checked out

Entries 0032 to 0054 name commits such as `e035480` and `15276e8`, which are not in this repository. The work of that period arrived as one commit, `6eade04`, and its separate
steps were lost. So the designs that lost there cannot be checked out. The exception is relaying every visit, which `--relay-visits` still does.
[The changelog](../CHANGELOG.md) gives the version numbers of the commits that were released.
