"""Someone without credentials, who attacks every port while machines fail."""

import socket
import ssl
from contextlib import ExitStack, suppress
from functools import partial

from tests.audit.chores import meanwhile
from tests.audit.faults import FAULTS

STALLED_CONNECTIONS = 500
UNREAD_CALLS = 20_000
KINDS = ["kill a rack and a node", "pause the leader"]


def attack(nemesis):
    for process in nemesis.cluster.processes():
        host, port = process["address"].rsplit(":", 1)
        dial = partial(socket.create_connection, (host, int(port)), timeout=1)
        for way in (_send_noise, _stall_handshakes, _leave_refusals_unread):
            with suppress(OSError):  # It was turned away, as it should be.
                way(dial, process)


def _send_noise(dial, _):
    with dial() as link:
        link.sendall(bytes(range(256)) * 100)


def _stall_handshakes(dial, _):
    with ExitStack() as stack:
        for _ in range(STALLED_CONNECTIONS):
            stack.enter_context(dial()).sendall(b"\x16")


def _leave_refusals_unread(dial, process):
    """Opens many calls on one connection of HTTP/2. A local gateway's port has no TLS."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["h2"])
    path = b"/arrow.flight.protocol.FlightService/DoExchange"
    # In HPACK, these are POST, https, the path and a host.
    headers = b"\x83\x87\x04" + bytes([len(path)]) + path + b"\x01\x09localhost"
    calls = (_frame(1, 5, 1 + 2 * number, headers) for number in range(UNREAD_CALLS))
    with dial() if process["role"] == "gateway" else context.wrap_socket(dial()) as link:
        link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + _frame(4, 0, 0, b"") + b"".join(calls))


def _frame(kind, flags, stream, body):
    return len(body).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + body


STRANGERS = {
    f"attack every port, and {kind}": partial(meanwhile, attack, FAULTS[kind]) for kind in KINDS
}
