# The console ran, saved and counted something other than what it showed

**Found by** a tester who used the console as a newcomer would.

**How it showed.**
- RA `17:45:37` became 174537, `−28.9` with a typographic minus became +28.9, `500mas` became 500″ and `1,5` became 15. That match was then run. A cone with no centre matched the whole sky.
- After the form was edited, Download saved the earlier match, and nothing said of what.
- While visits arrived, Sky gave the count of one version under the number of another.

**Causes.** The fields were `<input type="number">`, from which a browser drops the characters that it does not like before any script sees them. The cone's radius was 5 by default, so a radius with no centre had to mean the whole sky. Download used the last question that was asked. Sky took its count from the summary, which is up to two seconds old, and its version from the map.

**Fix.** One rule for all three: what is shown together comes from one source.
- The fields are text. `angle.js` understands all of a field or refuses it, and the form shows what it converted beside the field. Blocking keys in a number field was rejected, because that drops characters too. So was Unicode's own normalisation, which would make 102 of `10²`.
- Colons in an RA mean hours, as in SIMBAD, so `266:24:15` is refused. `10 41` is refused because it may be an RA and a declination, `1,5` because the comma may mark thousands, and `5m` because it may be minutes of time.
- The cone's three fields are all empty or all filled. The gateway refuses a radius with no centre as well.
- Download is offered only while the form reads as the question that was answered. The result names its radius, kind and cone.
- The map's answer carries the catalog's number of rows at its own version.

**Tests.** `tests/web/console/test_form.py` types and pastes each text in Chromium, and compares what was sent with astropy's reading. `test_the_maps_count_is_that_of_the_version_beside_it` holds the map's request back while a batch commits. They were seen to fail without the fix.

**Independent check.** A tester who wrote none of this typed and pasted 35 more texts in Chromium, among them `-0 30 00`, `17h45`, `17h45m37s.2`, `1'30"`, `500µas`, full-width and invisible characters, and two numbers in one field.
Each was read rightly or refused. Download and Sky's count were not tried beyond their own tests.
