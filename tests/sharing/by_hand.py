"""Just enough of HTTP/2, gRPC and Skyweave's parcels to make the calls that no client would."""

import socket
import ssl
import struct

DATA, HEADERS, RESET, SETTINGS, PING, GO_AWAY, WINDOW = 0, 1, 3, 4, 6, 7, 8
PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
FLIGHT = "/arrow.flight.protocol.FlightService/"


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def sized(data):
    return varint(len(data)) + data


def variant(number, fields):
    """A variant of one of Skyweave's enums. Its fields are `sized`, as a struct's are."""
    return varint(number) + sized(fields)


def field(number, data):
    """A field of a protobuf message."""
    return varint(number << 3 | 2) + sized(data)


def prefix(length):
    """What comes before a gRPC message."""
    return struct.pack(">BI", 0, length)


def frame(kind, flags, stream, data=b""):
    return len(data).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + data


def unverified_tls():
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["h2"])
    return context


def dial(address, source="127.0.0.1"):
    host, port = address.rsplit(":", 1)
    return socket.create_connection((host, int(port)), 60, (source, 0))


class Link:
    """One connection over TLS. It never gives the server more room for its replies."""

    def __init__(self, address, credentials, *, is_for_visits=False):
        plain = dial(address)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        plain.sendall(b"!" * is_for_visits)
        self.socket, self.credentials = unverified_tls().wrap_socket(plain), credentials
        self.socket.sendall(PREFACE + frame(SETTINGS, 0, 0))
        self.replies, self.ended = {}, set()
        self._buffer, self._room, self._settings = b"", {0: 65535}, None
        while self._settings is None:
            self.take()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.socket.close()

    def _read(self, count):
        while len(self._buffer) < count:
            if not (more := self.socket.recv(65536)):
                raise ConnectionError("the server hung up")
            self._buffer += more
        data, self._buffer = self._buffer[:count], self._buffer[count:]
        return data

    def take(self):
        """Reads one frame."""
        head = self._read(9)
        kind, flags, stream = struct.unpack(">BBI", head[3:])
        data = self._read(int.from_bytes(head[:3], "big"))
        if kind == DATA:
            self.replies[stream] = self.replies.get(stream, b"") + data
        if kind == RESET or (kind in (DATA, HEADERS) and flags & 1):
            self.ended.add(stream)
        if kind == SETTINGS and not flags:
            self._settings = dict(struct.iter_unpack(">HI", data))
            self.socket.sendall(frame(SETTINGS, 1, 0))
        if kind == PING and not flags:
            self.socket.sendall(frame(PING, 1, 0, data))
        if kind == WINDOW:
            self._room[stream] += int.from_bytes(data, "big")

    def begin(self, method):
        def text(words):
            length = bytes([len(words)]) if len(words) < 127 else b"\x7f" + varint(len(words) - 127)
            return length + words.encode()

        headers = {
            ":method": "POST",
            ":scheme": "https",
            ":path": FLIGHT + method,
            ":authority": "localhost",
            "content-type": "application/grpc",
            "authorization": f"Bearer {self.credentials}",
        }
        stream = 2 * len(self._room) - 1
        self._room[stream] = self._settings[4]
        block = b"".join(b"\0" + text(name) + text(value) for name, value in headers.items())
        self.socket.sendall(frame(HEADERS, 4, stream, block))
        return stream

    def send(self, stream, data):
        """False if the server has ended the call."""
        data = memoryview(data)
        while data and stream not in self.ended:
            count = min(len(data), self._settings[5], self._room[0], self._room[stream])
            if count <= 0:
                self.take()
                continue
            self.socket.sendall(frame(DATA, 0, stream, bytes(data[:count])))
            data = data[count:]
            self._room[0] -= count
            self._room[stream] -= count
        return stream not in self.ended

    def start(self, method, *messages):
        """Sends a whole call."""
        stream = self.begin(method)
        self.send(stream, b"".join(prefix(len(message)) + message for message in messages))
        self.socket.sendall(frame(DATA, 1, stream))
        return stream

    def finish(self, stream):
        """The reply, which is empty if the call was refused by gRPC's own means."""
        while stream not in self.ended:
            self.take()
        return self.replies.get(stream, b"")

    def ask(self, *parcels):
        return self.finish(self.start("DoExchange", *parcels))

    def protocol(self):
        """The first byte of every note, which even a refusal has."""
        reply = self.ask(field(3, bytes(3)))
        return reply[8 if reply[6] > 127 else 7 :][:1]


def parcel(protocol, note, arrow=b""):
    blocks = (arrow[at : at + 1024] for at in range(0, len(arrow), 1024))
    body = b"".join(struct.pack("<HB", len(block), 0) + block for block in blocks)
    rows = field(1000, struct.pack("<Q", len(arrow)) + body) if arrow else b""
    return field(3, protocol + b"\0" + note) + rows
