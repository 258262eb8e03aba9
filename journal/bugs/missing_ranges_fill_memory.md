# A reader's list of missing ranges took a gateway past 4 GiB

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `missing_ranges_fill_memory`.

**Cause.** The gateway split its tiling down to each end of each range, which can take 29 splits, outside every budget.

**Fix.** A call may have 500,000 ranges, and they may cause 32,768 splits. Those of a real survey end where cells do,
and cause next to none.

**Test.** `missing_ranges_that_no_survey_could_have_found_are_refused`.

**Cost.** Those two limits.

**Independent check.** The script passes, and reaches the limit on ranges: the gateway's peak was 144 MiB. The limit on
splits is reached only by the test, which passes.
