# Two lanes in the sender

[A flood and a catch-up](0894-troubles-and-q3c-timed.md) made live visits wait for 14 to 37 s, and other users' too.
