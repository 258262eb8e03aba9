"""A call over a slow but steady link is cut off again and again, and so can never finish.

The link carries 100 kB a second, and never pauses. To read or to send 12 MB should take two
minutes, but each connection is closed after about half a minute.
"""

import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np

import skyweave
from tests.known_issues._scene import fails, play, rows
from tests.local_cluster import Cluster

BYTES_A_SECOND, ROWS, TIMEOUT_SECONDS = 100_000, 150_000, 165


def small_socket():
    new = socket.socket()
    new.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    new.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return new


class SlowLink:
    """A proxy for one address, which counts the connections that end after carrying much."""

    def __init__(self, address):
        host, port = address.rsplit(":", 1)
        self._target, self._listener = (host, int(port)), small_socket()
        self._listener.bind(("127.0.0.1", 0))
        self._listener.listen()
        self.url, self.cuts = f"grpc://127.0.0.1:{self._listener.getsockname()[1]}", 0
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            ends = [self._listener.accept()[0], small_socket()]
            ends[1].connect(self._target)
            for way in ends, ends[::-1]:
                threading.Thread(target=self._carry, args=way, daemon=True).start()

    def _carry(self, source, sink):
        carried = 0
        with suppress(OSError):
            while data := source.recv(16 << 10):
                sink.sendall(data)
                carried += len(data)
                time.sleep(len(data) / BYTES_A_SECOND)
        self.cuts += carried > 1_000_000
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def stands(folder):
    random = np.random.default_rng(0)
    stars = rows(ROWS, 1) | {f"flux_{band}": random.normal(size=ROWS) for band in range(8)}
    calls = {
        "the search": lambda sky: sky.search("stars").to_arrow(),
        "the ingest": lambda sky: sky.ingest("more", stars, key="k"),
    }
    with Cluster(folder / "cluster", "--gateways=1", "--relay-visits") as cluster:
        [gateway], token = cluster.processes(role="gateway"), cluster.description["token"]
        with cluster.connect() as near:
            near.ingest("stars", stars)

        def is_cut_off(what):
            link = SlowLink(gateway["address"])
            with skyweave.connect(link.url, token, timeout=TIMEOUT_SECONDS) as far:
                has_failed = fails(what, lambda: calls[what](far))
                assert link.cuts or not has_failed, "it failed for another reason"
            return has_failed

        with ThreadPoolExecutor() as pool:
            return sum(pool.map(is_cut_off, calls)) > 0


if __name__ == "__main__":
    play(stands)
