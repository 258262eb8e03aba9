# The tests that changed for release 0.7

An independent tester, who had written none of the changes, read every existing test that the first fixes of this release had modified. It found none that was loosened to hide a bug. It did not run them.

| tests | verdict |
|---|---|
| The simulation's checkers of atomicity and surveys, `files/test_whole_positions.py`, `test_units_of_radii.py`, `kafka/test_publishing.py` | stricter |
| The checker of following, the union in `files/test_places.py`, the guessed ids in `files/test_web_addresses.py`, the padded digits in `test_evolve.py`, and retracted alerts in `kafka/test_consuming.py` | rightly changed, for each demanded a bug |
| Two in `web/console/test_privacy.py` | rightly changed. They relied on a sign-in that outlasts leaving the page, and a new test covers another address |
| Tests of copied stores, which now copy as a file system's snapshot does | They keep their assertions and the hard case, in which a copy does not leap. Most no longer try a plain `cp -r` |
| `test_a_run_that_slept_through_a_restore...` in `kafka/test_consuming.py` | It went with the code that it called, and no test of that name has its scene. That is slightly weaker |

Promises P432 and P433 gained exceptions.

**Nobody has yet checked** the bound of the simulated race of withdrawals and upserts, which its author raised after the first one failed ([1160](1160-one-queue-for-objects-and-rows.md)), or the poll interval in the recorded night of Kafka.
