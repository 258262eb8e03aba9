# A very slow upload is ended as idle

**Found by** an independent tester of the cluster's core. It is **open**.

**How it shows.** A batch whose bytes never stop is ended if one message of 8 MiB takes longer than `--end-idle-after`. With the default, that is under 112 kbit/s.

**Cause.** The gateway times whole messages, and not bytes.

**Why it is not fixed.** We had no time. The code that gathers a message would have to tell the call's ticket of each frame.

**Test.** `tests/known_issues/slow_upload_is_ended_as_idle.py`.
