# One user's sorts and windows, which cannot pause, held up everybody's statements on a gateway

**Found by** the independent search of commit 5aa71dc.

**How it showed.** It was confessed in the page on security, and has no script. The test below proves it.

**Cause.** DataFusion sorts, and computes a window, over all the rows that it holds at one go. All users' statements ran
on the same threads, of which a gateway of one core has one. One user's 32 places could keep that busy for minutes.

**Fix.** In a server, each user's statements run on threads of that user's own (`sharing/threads.rs`), so the system shares
the cores among users. One such step still runs to its end after its caller has gone. It is bounded from outside: one that
would take many seconds is refused before it begins, and until it ends it holds up only its own user.

**Test.** `test_one_users_long_windows_hold_up_no_other_users_statement`.

**Cost.** A thread for each core and each user who has a statement under way.

**Independent check.** Sixteen users ran 32 sorts, windows, groups or joins at once on a busy machine. They were refused
or timed out, and the gateway's peak was 2,140 MiB. One such step still cannot be stopped.
