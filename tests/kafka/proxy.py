"""Stands before the mock broker, and does two things that a real one can and the mock cannot.

It adds partitions to a topic, by hiding them until then. And it tells a consumer which
transactions were aborted. It speaks versions of the protocol that have no tagged fields.
"""

import io
import socket
import struct
import threading
from contextlib import suppress

from tests.kafka.mocks import END_TRANSACTION, FETCH, METADATA

_VERSIONS = {FETCH: 4, METADATA: 1, END_TRANSACTION: 1}


class _Reader(io.BytesIO):
    def numbers(self, layout):
        return struct.unpack(f">{layout}", self.read(struct.calcsize(f">{layout}")))

    def count(self):
        return max(0, self.numbers("i")[0])

    def text(self):
        return self.read(max(0, self.numbers("h")[0])).decode()


class Proxy:
    """`partitions` has, by topic, how many are shown."""

    def __init__(self, broker):
        self.partitions, self._aborted = {}, set()
        self._behind = "127.0.0.1", int(broker.address.rpartition(":")[2])
        self._listener = socket.create_server(("127.0.0.1", 0))
        broker.hide_behind(self._listener.getsockname()[1], _VERSIONS)
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self):
        with suppress(OSError):
            while client := self._listener.accept()[0]:
                threading.Thread(target=self._serve, args=[client], daemon=True).start()

    def _serve(self, client):
        with (
            suppress(OSError),
            client,
            socket.create_connection(self._behind) as behind,
            client.makefile("rb") as requests,
            behind.makefile("rb") as answers,
        ):
            while request := _frame(requests):
                kind = int.from_bytes(request[:2], "big")
                if kind == END_TRANSACTION:
                    producer, _, commits = struct.unpack(">qh?", request[-11:])
                    self._aborted |= set() if commits else {producer}
                behind.sendall(_framed(request))
                change = {FETCH: self._with_aborted, METADATA: self._without_hidden}.get(
                    kind, bytes
                )
                client.sendall(_framed(change(_frame(answers))))

    def _without_hidden(self, answer):
        reader, cuts = _Reader(answer), []
        reader.numbers("i")
        for _ in range(reader.count()):
            reader.numbers("i"), reader.text(), reader.numbers("i"), reader.text()
        reader.numbers("i")
        for _ in range(reader.count()):
            _, topic, _ = reader.numbers("h"), reader.text(), reader.numbers("?")
            start, shown = reader.tell(), []
            for _ in range(reader.count()):
                own, (_, number, _) = reader.tell(), reader.numbers("hii")
                reader.read(4 * reader.count()), reader.read(4 * reader.count())
                if number < self.partitions.get(topic, number + 1):
                    shown.append(answer[own : reader.tell()])
            cuts.append((start, reader.tell(), shown))
        return _with_lists(answer, cuts)

    def _with_aborted(self, answer):
        reader, cuts = _Reader(answer), []
        reader.numbers("ii")
        for _ in range(reader.count()):
            reader.text()
            for _ in range(reader.count()):
                reader.numbers("ihqq")
                start, aborted = reader.tell(), {}
                assert reader.count() == 0
                batches = _Reader(reader.read(reader.count()))
                while heading := batches.read(12):
                    offset, size = struct.unpack(">qi", heading)
                    [producer] = struct.unpack_from(">q", batches.read(size), 31)
                    if producer in self._aborted:
                        aborted.setdefault(producer, struct.pack(">qq", producer, offset))
                cuts.append((start, start + 4, aborted.values()))
        return _with_lists(answer, cuts)


def _with_lists(answer, cuts):
    for start, end, items in reversed(cuts):
        answer = answer[:start] + struct.pack(">i", len(items)) + b"".join(items) + answer[end:]
    return answer


def _frame(stream):
    if len(size := stream.read(4)) < 4:
        raise ConnectionError
    return stream.read(int.from_bytes(size, "big"))


def _framed(body):
    return len(body).to_bytes(4, "big") + body
