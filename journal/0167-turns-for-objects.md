# A group that keeps losing joins a queue in the ledger

## The problem
Of two groups that found objects in one place, the ledger takes the first. A gateway whose attempts take 100 ms never wins against one that
commits every 40 ms, and its batch was `Unavailable` after 100 attempts. A large visit beside a camera is that case.

## The options
| option | why not |
|---|---|
| back off at random | the loser is the slow one, and it is the winner that would have to wait |
| one gateway for each part of the sky | a batch may span many parts, and any gateway must take any batch |
| a lock that the ledger enforces | a dead holder would block commits until a clock said otherwise |
| **a queue that the ledger only orders** | chosen: no verdict depends on it, so any waiter may end a turn that takes too long |

Others wait for a turn half a second, and four times as long as its last attempt took. A commit ends its own turn.

## A wrong guess: join early
At first a group joined after two defeats, and so did every group that found a rival in the queue. That is fair, but such a queue never
dissolves under load, and it moves at the pace of its slowest gateway. In [the simulated camera](0250-leaving-a-slow-gateway.md) with one
rack losing 5% of its messages, one seed of five formed a queue that lasted to the end. Its median wait was 742 ms and its longest 2,926,
against about 260 and 700 to 1,120 in the other four.

A group now joins only after two setbacks and a whole second, and newcomers wait without joining. By then the sender of a small batch has
usually gone to a quicker gateway. The same five seeds then had medians of 212 to 288 ms, and longest waits of 723 to 1,151.

## Tests
`a_slow_gateway_gets_its_turn_while_a_quick_one_keeps_founding_objects` was seen to fail with the queue switched off.
With the early rule, 40 of the simulation's 60 seeds with objects used the queue. With the later one none of 100 does, so only two tests cover it.
