# Whom a slow visit waited for

A receipt said which phase was slow, but not on which machine. To carry that with each visit would be exact, but a visit shares its calls with its group, and they run in tasks of their own.
So each peer notes when a visit's call last passed it over, or took long. A visit that turns out to be slow asks who did that during its wait. A prompt visit pays for two readings of the clock in each call.

It can name a node that held up only other visits at the same time. It cannot see past the first node of a chain, unless that node put a stand-in in another's place.

The first limit was 250 ms, which is the target for 99% of visits. The test then never saw a slow one, because a paused node costs a small batch only 210 to 220 ms. So the limit is 200 ms.
