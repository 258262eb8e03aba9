"""Web servers that answer in less usual ways, which HTTP allows."""

from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest

TABLE = b"id ra dec\n1 10.5 20.5\n"


@pytest.mark.parametrize(("for_whole", "for_missing"), [(200, 404), (206, 400)])
def test_a_sound_server_is_read_from(select, monkeypatch, for_whole, for_missing):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            body = TABLE[first : last + 1] if self.path == "/stars.txt" else b""
            self.send_response(status := {b"": for_missing, TABLE: for_whole}.get(body, 206))
            if status == 206:
                self.send_header("Content-Range", f"bytes {first}-{last}/{len(TABLE)}")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    monkeypatch.setenv("NO_PROXY", "127.0.0.1")
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        try:
            assert select(f"http://127.0.0.1:{server.server_port}/stars.txt").count() == 1
        finally:
            server.shutdown()
