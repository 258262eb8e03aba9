# The refusal of a rerun no longer named the earlier key

**Found by** four existing tests.

**How it showed.** A file that was stored under its sender's own key was rightly refused when it came again without one. But the message lacked the version, and the key too if that was old.

**Cause.** Since [grown files are refused](grown_file_is_stored_twice.md), the client's search for stored rows came before the gateway's comparison, which alone knows every batch.

**Fix.** Before the client refuses for rows that it has found, it sends them in a call that may only repeat, and so cannot store them. If the gateway knows them as one batch, its refusal is given.

**Tests.** `test_a_file_whose_record_is_filed_is_still_not_ingested_twice` and `test_the_command_knows_rows_that_came_before_a_change` are as they were before the regression, and fail without the fix.
A file with ids such as `+12`, which `5727d02d` stored as integers, was also sent again after an upgrade. It is refused, with its key.

**Cost.** Such a file is sent to a gateway before it is refused, as it was in `5727d02d`.
