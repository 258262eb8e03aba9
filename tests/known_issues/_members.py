"""A cluster whose ledger's members can each be given their own flags and links."""

import asyncio
import collections
import random
import re
import socket
import ssl
import subprocess
import threading
import time

import pyarrow as pa

import skyweave
from tests.local_cluster import BINARY

NAMES = "abcde"


def until(is_so, seconds, what=None, every=0.05):
    """Gives the first true value. After `seconds` it gives a false one, or fails for `what`."""
    deadline = time.monotonic() + seconds
    while not (value := is_so()):
        if time.monotonic() > deadline:
            if what:
                raise TimeoutError(f"waited in vain for {what}")
            break
        time.sleep(every)
    return value


def rows(first, count=3):
    ids = range(first, first + count)
    return pa.table(
        {
            "id": pa.array(ids, pa.int64()),
            "ra": [10 + each % 997 / 1000 for each in ids],
            "dec": [20 + each % 991 / 1000 for each in ids],
        }
    )


class Site:
    """Five members, five nodes and a gateway, which are killed at the end of a `with` block."""

    def __init__(self, folder):
        self.folder = folder
        self.secrets = self.folder / "secrets"
        self.running, self.wrappers = {}, {}
        self.gateways = ["g0"]
        self._ports, self._claims, self._free = {}, [], []

    def port(self, name):
        """A port from a block that is claimed as `skyweave cluster up` claims its own."""
        while name not in self._ports and not self._free:
            first, claim = random.randrange(700, 1000) * 32, socket.socket(type=socket.SOCK_DGRAM)
            try:
                claim.bind(("127.0.0.1", first))
                for port in range(first, first + 32):
                    with socket.socket() as trial:
                        trial.bind(("127.0.0.1", port))
            except OSError:
                claim.close()
                continue
            self._claims.append(claim)
            self._free = list(range(first, first + 32))
        if name not in self._ports:
            self._ports[name] = self._free.pop()
        return self._ports[name]

    def address(self, caller, name):
        """Where `caller` finds the port called `name`."""
        return f"127.0.0.1:{self.port(name)}"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*list(self.running))

    def up(self):
        subprocess.run(
            [BINARY, "secrets", self.secrets, "--host", "127.0.0.1"],
            check=True,
            capture_output=True,
        )
        line = [
            BINARY,
            "token",
            "--secrets",
            self.secrets,
            "--user",
            "operator",
            "--rights",
            "read,ingest,admin",
        ]
        self.token = subprocess.run(line, check=True, capture_output=True, text=True).stdout.strip()
        own = self.secrets / "gateway"
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls.check_hostname = False
        self.tls.load_verify_locations(own / "to-ledger-authority.pem")
        self.tls.load_cert_chain(own / "to-ledger.pem", own / "to-ledger.key")
        for name in NAMES:
            self.member(name, "--found")
        for number in range(5):
            self.node(f"n{number}")
        for name in self.gateways:
            self.gateway(name)
        self.await_votes(NAMES)
        until(
            lambda: self.tries(lambda sky: sky.ingest("stars", rows(0), key="first", timeout=10)),
            90,
            "a first batch",
        )
        return self

    def spawn(self, name, role, *flags):
        line = [BINARY, role, "--dir", self.folder / name, "--secrets", self.secrets, *flags]
        with open(self.folder / f"{name}.log", "ab") as log:
            self.running[name] = subprocess.Popen(
                [*self.wrappers.get(name, []), *line],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def member(self, name, *flags):
        members = [
            f"--member={of}={self.address(name, of)},{self.address(name, of + '-peer')}"
            for of in NAMES
        ]
        listen = [
            f"--listen=127.0.0.1:{self.port(name)}",
            f"--peer-listen=127.0.0.1:{self.port(name + '-peer')}",
        ]
        self.spawn(name, "ledger", "--name", name, *listen, *members, *flags)

    def node(self, name):
        self.spawn(
            name,
            "node",
            "--name",
            name,
            "--rack",
            f"rack-{name}",
            f"--listen=127.0.0.1:{self.port(name)}",
        )

    def gateway(self, name, members=NAMES):
        self.spawn(
            name,
            "gateway",
            "--name",
            name,
            f"--listen=127.0.0.1:{self.port(name)}",
            f"--http=127.0.0.1:{self.port(name + '-http')}",
            "--ledger",
            ",".join(self.address(name, of) for of in members),
            "--nodes",
            ",".join(f"127.0.0.1:{self.port(f'n{n}')}" for n in range(5)),
        )

    def kill(self, *names):
        ended = [self.running.pop(name) for name in names if name in self.running]
        for process in ended:
            process.kill()
        for process in ended:
            process.wait()

    def url(self, *gateways):
        return "grpc://" + ",".join(
            f"127.0.0.1:{self.port(name)}" for name in gateways or self.gateways
        )

    def connect(self, *gateways):
        return skyweave.connect(self.url(*gateways), token=self.token)

    def tries(self, call, *gateways):
        """The result of `call` on a new connection, or None if Skyweave gave an error."""
        try:
            with self.connect(*gateways) as sky:
                return call(sky)
        except skyweave.Error as error:
            self.last_error = f"{type(error).__name__}: {error}"
            return None

    def metrics(self, name):
        """What a member's page of metrics says, or nothing if it does not answer."""
        try:
            with (
                socket.create_connection(("127.0.0.1", self.port(name)), 0.5) as plain,
                self.tls.wrap_socket(plain) as stream,
            ):
                stream.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
                text = stream.recv(4096).decode()
        except OSError:
            return {}
        return {key: int(value) for key, value in re.findall(r"skyweave_ledger_(\w+) (\d+)", text)}

    def votes(self, name):
        return bool(self.metrics(name).get("is_voting"))

    def await_votes(self, names, seconds=60):
        until(lambda: all(map(self.votes, names)), seconds, f"{names} to vote")

    def leader(self, among=NAMES):
        return next((name for name in among if self.metrics(name).get("is_leader")), None)

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def last_words(self, name):
        line = self.log(name).strip().splitlines()[-1]
        found = re.search(r'"message":"((?:[^"\\]|\\.)*)"', line)
        return found[1] if found else line


class Line:
    """A network link that can be slow or late. The connections through it share it fairly."""

    def __init__(self, megabits=None, burst=0):
        self.burst = burst  # So many bytes pass at once after a lull.
        self.megabits, self.carried, self._free_at = megabits, [0, 0], [0.0, 0.0]
        self.delay = 0.0
        self._loop, self._ways = asyncio.new_event_loop(), {}
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def to(self, port):
        """An address that leads to `port` over this link."""
        if port not in self._ways:
            listen = asyncio.start_server(
                lambda *near: self._join(near, port), "127.0.0.1", 0, limit=8192
            )
            self._ways[port] = asyncio.run_coroutine_threadsafe(listen, self._loop).result()
        return f"127.0.0.1:{self._ways[port].sockets[0].getsockname()[1]}"

    async def _join(self, near, port):
        far, pumps = None, []
        try:
            far = await asyncio.open_connection("127.0.0.1", port, limit=8192)
            pumps = [self._pump(near[0], far[1], 0), self._pump(far[0], near[1], 1)]
            pumps = list(map(asyncio.ensure_future, pumps))
            await asyncio.wait(pumps, return_when=asyncio.FIRST_COMPLETED)
        except OSError:
            pass
        for pump in pumps:
            pump.cancel()
        for end in filter(None, [near, far]):
            end[1].close()

    async def _pump(self, reader, writer, way):
        on_the_way = collections.deque()
        try:
            while data := await reader.read(8192):
                self.carried[way] += len(data)
                if self.megabits:
                    now = time.monotonic()
                    self._free_at[way] = (
                        max(self._free_at[way], now - self.burst * 8e-6 / self.megabits - 0.005)
                        + len(data) * 8e-6 / self.megabits
                    )
                    await asyncio.sleep(self._free_at[way] - now)
                on_the_way.append(data)
                self._loop.call_later(
                    self.delay, lambda: writer.is_closing() or writer.write(on_the_way.popleft())
                )
                await writer.drain()
        except OSError:
            pass


def wide(columns=100, letters=1000):
    """One row, whose columns have long descriptions."""
    table = rows(0, 1)
    for number in range(columns):
        notes = {"description": random.randbytes(letters // 2).hex()}
        table = table.append_column(
            pa.field(f"flux_{number}", pa.float64(), metadata=notes), [[1.0]]
        )
    return table
