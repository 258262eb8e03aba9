# Tests that failed on a busy machine

No test's limits, timing or workload were changed.

**The launcher's test of ports** once found a port in use just after closing it. A new child holds its parent's sockets for a moment, so tests
that fork take turns with this one. The newer tests of etcd's files run `tar`, and did not take turns. Now they do.

**A bad visit got `OutcomeUnknown`.** When a gateway is late, the client asks a second one too. If the second refused the rows, the client dropped the first
attempt, whose outcome was then truly unknown. With four of five gateways paused for three seconds, 8 of 10 bad batches ended so.
To take one refusal as the verdict on all attempts would be wrong, because the columns may change while the first gateway still has the rows.
If the client instead waits up to five seconds for the other verdicts, 10 of 10 get `InvalidInput`.

These three were only read, and neither reproduced nor mended:

| test | the likeliest cause |
|---|---|
| `test_every_entrance` never saw its gateway pass 2,048 MiB | The gateway sheds queries by what it has allocated, and the test looks at what is resident. The failed run's refusals say "short of memory", so the gateway was full by its own measure. |
| `test_the_ledger_is_whole...` | `cluster status` asks each member once, and counts one that does not answer promptly as having no vote. |
| `test_hats`'s `imported` hung | It runs only hats-import and Dask, and none of our code. |
