# The Back button undid a sign-out from the console

**Found by** an independent tester of earlier fixes, as a hole in [the fix for the next user of a tab](console_shows_the_last_users_tables.md).

**How it showed.** A user visited another site, opened the console again in the same tab and signed out. Going back then restored her first page, which still had her token and went on asking with it.

**Cause.** Signing out cleared the tab's storage. But Chromium kept the first page in another process, with its own copy of that storage. Even a fresh load in that process had the token, so reloading a restored page would not have been enough.

**Fix.** Each sign-in has a random name, and its end is noted in the storage that all of the site's pages share. A token whose sign-in has ended is never sent, and a page that is restored with one empties itself. The token itself still stays in its tab.

**Test.** `test_going_back_does_not_undo_a_sign_out` in `tests/web/console/test_privacy.py`.

**Cost.** Each sign-out leaves about 25 characters in the browser. It also signs out the tabs that were duplicated from that one.

**Independent check.** The tester only ran the finder's script, and after Back the page had no token.
