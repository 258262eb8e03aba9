# The console showed no saved table, and had three small flaws

**Found by** an independent tester of the console.

**How it showed.** A reader's saved tables appeared nowhere. A map that was drawn during an outage stayed coarse, and the chart of waits had no height at 320 pixels. A reload once cleared "with every column".

**Cause.** The gateway's overview listed only tables that are in cells, and the HTTP port never let a match read a saved side. Nothing loaded the map again. The panel had a fixed height, which its heading and its note filled.

**Fix.** The overview names the saved results that its caller may read, and *Match* offers them on either side. The map is loaded again when its rows can all be reached. The chart has a height of its own.
An error for unreachable sky now gives its position beside its keys.

**Test.** In `tests/web/console`: `test_a_readers_saved_table_is_offered_to_those_who_may_read_it`, `test_a_map_that_was_drawn_in_an_outage_is_counted_once_that_is_over` and
`test_the_chart_of_waits_has_room_on_a_very_narrow_screen`. The reload had been mended already, and now has a test too.

**Cost.** None.

**Independent check.** An independent tester matched a saved table on the right side in Chromium, renamed it, and matched it with itself. One with no position was refused with a remedy. The chart of waits had its height at 280, 320 and 400 pixels. A map from an outage of four nodes was counted 1.4 s after the last had returned, and the error had named a position.
