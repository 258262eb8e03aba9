"""A way to a gateway on which one request is held up, or its answer lost, at a known moment."""

import threading
from contextlib import suppress

from tests.audit.relay import Relay, _shut

_DATA, _END_OF_STREAM = 0, 1


def _frames(link):
    """Each HTTP/2 frame, with the number of its stream if it has data."""
    while header := link.read(9):
        frame = header + link.read(int.from_bytes(header[:3], "big"))
        yield frame, header[5:] if header[3] == _DATA else None


class Ambush(Relay):
    """Passes everything until it is set."""

    def __init__(self, address):
        self._struck, self._marker = None, None
        self.answered, self.sprung = threading.Event(), threading.Event()
        super().__init__(address, frame_count=-1)

    def set(self, marker, meanwhile, *, holds, after=0):
        """Waits for the request that has `marker`, once it has let `after` of those pass.

        Either it `holds` that request, or it loses the answer. It calls `meanwhile`, and then
        breaks the caller's connection.
        """
        self._meanwhile, self._holds, self._to_pass = meanwhile, holds, after
        self._marker = marker.encode()

    def deliver(self):
        """Lets a request that was held go on, and waits until the gateway has answered it."""
        super().deliver()
        assert self.answered.wait(120)

    def _accept(self):
        while True:
            with suppress(ConnectionRefusedError):  # The gateway is being restarted.
                super()._accept()

    def _spring(self, client):
        try:
            self._meanwhile()
            self.sprung.set()
        finally:
            _shut([client])

    def _send(self, client, gateway):
        first = client.read(1)
        gateway.sendall(first + client.read(24 - (first != b"!")))
        for frame, stream in _frames(client):
            if stream and self._marker and not self._struck and self._marker in frame:
                self._struck = None if self._to_pass else (gateway, stream)
                self._to_pass -= 1
            if self._struck != (gateway, stream) or not self._holds:
                gateway.sendall(frame)
                continue
            self.held.append((gateway, frame))
            if frame[4] & _END_OF_STREAM:
                self._spring(self._sockets[self._sockets.index(gateway) - 1])
                return

    def _answer(self, client, gateway):
        for frame, stream in _frames(gateway.makefile("rb")):
            if self._struck == (gateway, stream) and not self.answered.is_set():
                self.answered.set()
                if not self._holds:
                    self._spring(client)
            with suppress(OSError):
                client.sendall(frame)
