# One build for all the tests, and a phase for those that time nothing

## The problem

`make test` took 31 minutes from a fresh clone, and the aim is 25. It did not say where they went. Two wastes were plain from reading it.
Our crates were compiled twice: with overflow checks for the Rust tests, and without for the Python tests. And six workers ran all the Python tests on 32 cores, because the fault tests among them need a machine that is not full.

## Building once

The plan was to turn overflow checks on in the release, so that one build would serve for everything. We measured their cost first, together with that of assertions, on an otherwise idle machine of 32 AMD EPYC cores.
The two builds took turns, three times each. The matches are of 20 million rows with 7 million, from Parquet files to a Parquet file.

| | without checks | with | ratio of medians |
|---|---|---|--:|
| a match at 1", user seconds | 4.38, 4.13, 4.51 | 4.53, 4.81, 4.96 | 1.10 |
| a match at 10" | 4.76, 4.64, 5.25 | 5.31, 5.73, 6.06 | 1.20 |
| a visit of 40,000 rows, ms in all roles | 85.9, 60.9, 68.9 | 69.3, 74.7, 83.6 | within the noise |
| a visit of 100 rows | 20.2, 21.7, 25.9 | 23.5, 19.4, 21.5 | within the noise |

| option | verdict |
|---|---|
| Checks in the release | No. With the assertions they cost the join a tenth to a fifth. Worse, every gateway applies every entry of the ledger, so one that overflowed would stop them all, at every restart. [0521](0521-format-12.md) refused them for that reason |
| The same, but not in `sky`, `store` and `ledger` | No. The simulation would then run the ledger without checks. Testing those crates with checks is a second build again |
| No checks anywhere | No. The Rust tests would be weaker than they were |
| **The Python tests run on the build with checks** | Chosen. The release does not change, every Rust test keeps its checks, and the Python tests gain them |

The price is that CI no longer runs the very program that `make build` makes, and that the fault tests meet their limits on a slightly slower one. `make audit` and the benchmarks still run the release.

## Untimed tests

A Python test now runs on all cores, beside the seeds, if [a rule](../tests/untimed.py) finds no sign of a cluster or a clock in its file, in what that imports from the tests, or in its fixtures.

We did not use a mark that authors write. A file with such a mark later gains a timed test, which then fails now and then, for a reason that nobody sees. The rule errs the other way:
a file that only mentions a timeout runs among the fault tests, as it always did. If the rule misses a cluster, `Cluster` refuses to start, so the mistake shows at once.
The fault tests keep their six workers and their limits. More of their neighbours are now other fault tests.

## What each step gains

| step | gain |
|---|---|
| one build | 138 s of compiling, measured by itself. The seeds ran beside that build, so the whole gains less |
| the untimed phase | About 3,300 tests left the six workers. They took 147 s on three cores, in the build of `make quick`, so that is about a minute of each worker |
| one test program each for `reference`, `security` and `query` | six links fewer; not timed |

`cli` keeps two programs, because a test of ports assumes that no other cluster is starting. `ledger` keeps its timed tests of members apart, and tests that count a whole process's memory keep a process each.

**These gains are probably under half of the six minutes that are wanted.** We had expected the second build to take four minutes, and the untimed tests several.
The whole was not timed again when this was written. A cold build of the command alone takes 403 s, much of it a chain of DataFusion's crates.
`make test` now prints the time of each phase, which should say what to cut next.
