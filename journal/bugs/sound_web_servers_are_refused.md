# Sound web servers were refused

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** One answered a range that covers a whole file with 200, and the file was said to have changed. Another answered 400 when asked for a `ReadMe` that it lacks.

**The cause.** Each reply had to have `Content-Range`, and only 404 and 410 meant that there is no such file.

**The fix.** A whole file of the known size is accepted where it was asked for, and 400 means no such file too.

**Its test** is `test_a_sound_server_is_read_from` in [`test_web_manners.py`](../../tests/files/test_web_manners.py).

**The cost.** None is known.

**Independent check.** An independent tester served small and large files of Parquet, FITS, CSV and plain text from a server with both habits, with and without a length for a whole file. All gave the right count. A whole file that was cut short, and a file that the server lacked, were refused.
