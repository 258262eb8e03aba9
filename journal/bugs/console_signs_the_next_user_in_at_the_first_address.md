# The console signed the next user in at the first address

**Found by** an independent tester, in Chromium.

**How it showed.** A user signed in at one gateway, moved to another host, and signed out there. The next person to open the first address in that tab was signed in.

**Cause.** A tab keeps its storage for each address, and only Back and Forward cleared it. No page can learn of a sign-out at another host.

**Fix.** A sign-in outlasts only a reload. Two older tests relied on still being signed in after they opened the address again, and now sign in there. What they assert is unchanged.

**Test.** `test_nor_open_the_first_address_after_a_sign_out_at_another`, in `tests/web/console/test_privacy.py`, runs in Chromium, and fails on release 0.6.

**Cost.** Whoever leaves the page must paste the token again.
