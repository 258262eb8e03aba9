# The console read a southern declination as a northern one

**Found by** an independent tester of the console.

**How it showed.** `28°56'10 S` was taken for +28.94 degrees.

**Cause.** The text was put in lower case, and the S then passed for seconds.

**Fix.** A capital S at the end is refused, because `28D56M10S` can mean either. A small one marks seconds only after an `m` (`angle.js`).

**Test.** Three more of the refused angles in `tests/web/console/test_form.py`. They fail on 5727d02d.

**Cost.** None.

**Independent check.** An independent tester gave the page's parser 18 spellings of a southern declination in Chromium, with capital and small letters, odd spaces and primes. All were refused. `28d56m10s` was still read, with and without a minus.
