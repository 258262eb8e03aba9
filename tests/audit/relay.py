"""A way to a gateway on which a call can be held up, and delivered after its caller has gone."""

import socket
import threading
from contextlib import suppress

_PREFACE_BYTES, _FRAME_HEADER_BYTES = 24, 9
_DATA, _HEADERS = 0, 1
# It comes before the preface, on a connection for visits.
_VISITS_MARK = b"!"


class Relay:
    """Passes `frame_count` HTTP/2 frames of calls and holds the rest. A cancelling is lost."""

    def __init__(self, address, frame_count):
        self._gateway, self._door = _parse(address), socket.create_server(("127.0.0.1", 0))
        self.url = f"grpc://127.0.0.1:{self._door.getsockname()[1]}"
        self.frame_count, self.held = frame_count, []
        self._sockets = [self._door]
        _in_background(self._accept)

    def deliver(self):
        for gateway, frame in self.held:
            gateway.sendall(frame)

    def redirect(self, address):
        """Breaks its connections, and leads new ones to another gateway."""
        self._gateway = _parse(address)
        _shut(self._sockets[1:])

    def close(self):
        _shut(self._sockets)

    def _accept(self):
        while True:
            client, gateway = self._door.accept()[0], socket.create_connection(self._gateway)
            self._sockets += [client, gateway]
            _in_background(self._send, client.makefile("rb"), gateway)
            _in_background(self._answer, client, gateway)

    def _send(self, client, gateway):
        first = client.read(1)
        gateway.sendall(first + client.read(_PREFACE_BYTES - (first != _VISITS_MARK)))
        while header := client.read(_FRAME_HEADER_BYTES):
            frame = header + client.read(int.from_bytes(header[:3], "big"))
            is_of_a_call = header[3] in (_DATA, _HEADERS)
            if self.frame_count:
                gateway.sendall(frame)
                if is_of_a_call:
                    self.frame_count -= 1
            elif is_of_a_call:
                self.held.append((gateway, frame))

    def _answer(self, client, gateway):
        while data := gateway.recv(1 << 16):
            with suppress(OSError):
                client.sendall(data)


def _parse(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)


def _shut(sockets):
    for each in sockets:
        with each, suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)


def _in_background(work, *arguments):
    def until_closed():
        with suppress(OSError):
            work(*arguments)

    threading.Thread(target=until_closed, daemon=True).start()
