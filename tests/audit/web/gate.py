"""Holds answers up in mid-stream until a fault has struck, so that timing decides nothing."""

import socket
import threading
import time
from contextlib import contextmanager, suppress

# Past the 64 KiB within which a failure is still an ordinary refusal.
BEGUN_BYTES = 100_000
CHUNK_BYTES = 1 << 16
# Holding up Skyweave's own client holds up its pings too, so it starts only once the rest are held.
# Jobs and saves cannot be held up at all, and start last.
OPEN, CLOSED, OWN_CUED, ALL_CUED = range(4)


class Gate:
    """Shared by processes, each of which has a seat."""

    def __init__(self, context, seat_count):
        self._state, self.waiting = context.RawValue("i", OPEN), context.RawArray("b", seat_count)

    def set(self, state):
        self._state.value = state

    def is_in(self, *states):
        return self._state.value in states

    def wait_while(self, seat, *states):
        self.waiting[seat] = True
        while self.is_in(*states):
            time.sleep(0.002)
        self.waiting[seat] = False


class Tap:
    """One call's ways to the gateways. They end tidily, so a client has only the bytes to go by."""

    def __init__(self, gate, seat, call):
        self.gate, self.seat, self.call = gate, seat, call
        gate.waiting[seat] = False
        self.is_counting, self._passed_bytes, self._sockets = True, 0, []

    def before(self, address):
        """An address that leads to this one."""
        host, port = address.rsplit(":", 1)
        door = socket.create_server(("127.0.0.1", 0))
        self._sockets.append(door)
        _in_background(self._accept, door, (host, int(port)))
        return f"127.0.0.1:{door.getsockname()[1]}"

    @contextmanager
    def midway(self):
        began = time.monotonic()
        try:
            yield
        finally:
            self.call.midways.append((began, time.monotonic()))

    def close(self):
        for each in self._sockets:
            with each, suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def _accept(self, door, address):
        while True:
            near, far = door.accept()[0], socket.socket()
            self._sockets += [near, far]
            far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, CHUNK_BYTES)
            if far.connect_ex(address):
                near.close()
            else:
                _in_background(self._carry, near, far, lambda _: None)
                _in_background(self._carry, far, near, self._pass)

    def _carry(self, source, sink, on_chunk):
        with suppress(OSError):
            while chunk := source.recv(CHUNK_BYTES):
                on_chunk(chunk)
                sink.sendall(chunk)
        sink.shutdown(socket.SHUT_WR)
        if on_chunk == self._pass:
            # A client that is still sending must not wait for a reader who has gone.
            while sink.recv(CHUNK_BYTES):
                pass

    def _pass(self, chunk):
        self._passed_bytes += len(chunk) * self.is_counting
        if self._passed_bytes > BEGUN_BYTES:
            self.call.has_begun = True
            states = [OWN_CUED, ALL_CUED] + [CLOSED] * bool(self.call.gateway)
            if self.gate.is_in(*states):
                with self.midway():
                    self.gate.wait_while(self.seat, *states)


def _in_background(work, *arguments):
    def until_closed():
        with suppress(OSError):
            work(*arguments)

    threading.Thread(target=until_closed, daemon=True).start()
