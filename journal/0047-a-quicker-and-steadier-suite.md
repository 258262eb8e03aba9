# A quicker and steadier suite

## The time

From a fresh clone `make test` took 1,350 s, and the aim is under 1,200. Everything ran in turn. The cold builds below were made
on a crowded machine, so only their processor time means much.

| part | wall s, when alone | processor s |
|---|---|---|
| pip | 94 | 83 |
| clippy | | 557 |
| the libraries, and our crates and their tests with assertions | | 4,861 |
| our crates again, without | | 1,003 |
| the Rust tests | 190 | |
| the Python tests | 453 | |

A cold `make build` took 257 s, and much of it waits on a chain of large crates. So apt, pip, etcd and the lints now run beside the compiler,
and the tests are built first, since those of the small crates need not wait for DataFusion. Clippy has its own folder (0.6 GB),
because cargo locks one. All of this ends before the first test begins.

Not taken:

- A folder for each of the two builds. They could then overlap, but the libraries would be compiled twice.
- Rust test binaries side by side. Half of their time is in three that start real processes and have time limits. The rest would save under
  a minute, and a test of ports there assumes that no cluster is starting.
- More Python workers, or another order. One worker ends only two tests after the others, and either change gives the fault tests new neighbours.

## The disk

pytest frees a test's folder when it passes, but a shared fixture's only when the whole run has. The shared cluster is made anew for each file,
and one was 0.8 GB. Those folders are now emptied as their fixtures end, unless a test has failed.

## Tests that had to win a race

They were found by reading. Only the first was made to fail, by sending its Ctrl-C 6 s late.

| the test | what it assumed |
|---|---|
| a bar on a search that is read slowly | that the search never ends. It had nine batches, and ended in 4.5 s |
| all that pause or kill a cluster's processes | that a signal acts at once. A pause took up to 13 ms to show, at a load of 115 |
| those that copy a ledger member's disk, or hang up on it | the same |
| a stream that is let go | that its thread had begun within 0.2 s |
| a batch that is not read | that no unit is asked of a second node, as it is after a short silence |
| the console's nodes | nothing, for it agreed with an empty list |

## Wrong guesses

I expected the tests that cancel a stream in mid-answer to depend on being quick. With 1.5 s added before each listing and 3 s before each
cancel or kill, all 41 tests in their three files passed. I also tried to get an answer from a node just after sending it `SIGSTOP`, and got none in 100 tries.
