# Are this round's changes to fault tests as strict?

Someone who wrote none of these changes read each against its state in `5727d02d`. **Two were weaker, and have been mended.** The others are as strict.

| test | change | verdict |
|---|---|---|
| `test_a_ledger_that_cannot_be_mended...` | `4e58211b` puts a file in the way of the mending, in place of a trigger | As strict. The assertions are the same, and the advice that they demand of `health` shows that the mending failed. The refusal of the batch now owes nothing to the trigger. It stops only the mending's last step |
| `tests/backup/history.py` and `test_late_sender.py` | `de883d81` | As strict. With no restore they demand the exact version again. After a restore it leaps by design, and the late sender's next four are exact. A caller that forgets the flag fails |
| `mishaps/objects.rs` | `4fa13bef` split a test, and ignored its tighter half | Weaker for two commits, and as strict now. `c5953ccd` fixed the cause and runs that half again, with its limit and workload unchanged |
| the members' seeds | Three new kinds of fault | **Weaker.** The first 300 seeds had lost one of their old kinds, as the last section says |
| `the_last_copy_of_an_entry_outlasts...` | `3a47209b` has a person confirm the start | As strict, for the new rule. The same four disks are spoiled, and every entry is still checked |
| `a_disk_from_before_its_members_last_return...` | `c512b87f`, likewise | As strict, and it now checks that the members wait |
| the test of catching up in `folders.rs` | `42a44db2` weakened it, and `1ef94ae3` undid that | As strict. `a2c7824c` stops a step's members only after its checks |
| the rest of the members' simulation | New tests, and helpers that were moved | Stricter |
| `faulty_disk.c` | Two new faults | As strict. The old ones are untouched |
| `test_old_gateway.py` | Helpers were divided, and two tests added | As strict |
| `answer_memory.rs` | A new field | The same |
| `test_a_sender_who_may_not_read...`, in `test_direct.py` | `43a7cb25` expects a batch to be taken that was refused | **Weaker.** The refusal kept a sender from converting the wrong columns, and nothing there checked that any more. A new test has a catalog whose positions are not `ra` and `dec` |

## A fault that the first seeds lost

The faults are chosen by a number, and the last kind is the default arm of the `match`. The new kinds were put in as 20, 21 and 22, before that arm. The first 300 seeds draw below 21,
so they met "a replacement behind a member's back" in place of "interrupted cold starts", and did not draw as before, though `c6e1f90f` says so. Only the next 300 seeds had that fault, and more seldom.
It is number 20 again.
