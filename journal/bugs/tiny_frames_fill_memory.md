# Frames of one byte filled a server's memory, with no credentials

**Found by** an independent check of another fix.

**How it showed.** It was found while checking the fix of `stranger_fills_memory`. A hundred strangers each sent one call's headers and then
frames of one byte, and a node grew by 360 MiB. A port has room for ten times as many. Sixty connections with a pass took 410 MiB.

**The cause.** The HTTP/2 library reads all that has arrived before it hands any call over. It keeps about 256 bytes for each frame, and
does not give that memory back while the connection lasts. Neither the windows nor our meter counted it.

**The fix.** Connections without a certificate are now served by `wire/conversation.rs`. It reads 64 frames at a time, and copies them
out before it reads more. A caller may send more only as fast as the call's handler reads, as before.

**The test.** `test_frames_of_one_byte_do_not_fill_a_node` in `tests/sharing/test_gate.py`. Both of its cases failed before.

**The cost.** What a client sends is copied once more.

**Independent check.** Forty connections each piled up thousands of frames at a paused node and at a paused gateway, with credentials and without. The kinds were empty data, padded data, empty messages,
pings, settings, window updates, continuations, and calls that were reset at once. No process died, and none grew by more than 11 MiB.
