# A closing window tells a paused reader from a slow line

## The problem

Behind a line of 200 kbit/s, [a paused reader kept its query for 40 s](bugs/paused_reader_on_a_slow_line_keeps_its_place.md), where the manual says 25.
Its kernel went on taking bytes until its buffer was full, and we believed that a gateway cannot tell those from bytes that are read.

## What a sender can see

It can, from the window that the other end offers, which Linux gives in `TCP_INFO`. We sent bytes over a throttled loopback to a reader that stopped after 20 s, and looked every 2.5 s. Each cell has the kB taken since the last look, and the window in kB.

| line | 20 s | 22.5 s | 25 s | 27.5 s | 30 s | 32.5 s |
|---|--:|--:|--:|--:|--:|--:|
| 1,000 kbit/s | 298, 185 | 271, 1 | 1, 0 | 0, 0 | 0, 0 | 0, 0 |
| 200 kbit/s | 60, 185 | 61, 148 | 59, 109 | 59, 69 | 60, 30 | 44, 0 |
| 50 kbit/s | 16, 145 | 14, 175 | 15, 168 | 14, 159 | 15, 150 | 17, 139 |

While the reader read, the window never closed. Once it had stopped, the window closed by two thirds of what was taken.

## The options

| rule | why, or why not |
|---|---|
| The client sends signs of life of its own | A Flight SQL driver does not, and the gateway would have to know which clients do |
| The window's far edge must move | It moves for a paused reader too, by a third of the bytes |
| The window must not close at all | A reader that is a little slower than its line would be cut off |
| **It must close by less than half of what was taken** | Chosen. A reader that takes over a quarter of its line's rate is never in doubt, and a slower one soon has a closed window, where any byte counts again |

The first look that finds bytes piling up counts for two, because the reading may have stopped just before the look before it.

## What it gains

The known issue's script ended the query 23 s after the pause, in one run. It needs root and judges by the clock, so the tests that replace it replay the table's second row instead.
At 50 kbit/s the window was still growing at the pause, which hides it for one or two looks more. A kernel that reports no window behaves as before.
