# The console showed one user's private table to the next

**Found by** an independent tester of the console.

**How it showed.** After a token had expired, the next user of the tab saw the last one's table, key, count and match. After signing out, the cone stayed in the form and the table's name in the tab's storage.

**Cause.** Asking for a token only hid the panels, and signing out only forgot the token.

**Fix.** Both clear the tab's storage and load the page anew (`signOut` in `main.js`), so no panel has to remember to empty itself.

**Test.** `test_nothing_of_a_user_is_left_for_the_next`, in `tests/web/console/test_privacy.py`. It fails on 5727d02d.

**Cost.** A user whose token expires has to fill the form in again.

**Independent check.** An independent tester let a real token expire in Chromium, with the console open and while the tab was elsewhere. Nothing of that user was left for the next. **[A hole](back_button_undoes_a_sign_out.md) was found**, which 5727d02d has too.
If a user visited another site, opened the console again and signed out, the Back button restored the first page with that user's token. It then listed a private table that had been made after the sign-out.
