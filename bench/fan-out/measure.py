"""Compares the transports: `measure.py BINARY cost | night GATEWAYS | trips | faults`."""

import asyncio
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

BINARY = Path(sys.argv[1]).resolve()
CORES = sorted(os.sched_getaffinity(0))
TRANSPORTS = ["stock", "lean", "flight"]
RUNS = 3
STARTED = []


class Process:
    def __init__(self, cores, *arguments, **environment):
        self.child = subprocess.Popen(
            ["taskset", "-c", ",".join(map(str, cores)), BINARY, *map(str, arguments)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            # Huge pages would round each of hundreds of small heaps up by megabytes.
            env=os.environ | {"MIMALLOC_ALLOW_THP": "0"} | environment,
        )
        STARTED.append(self.child)
        self.greeting = self.read()

    def read(self):
        return self.child.stdout.readline().strip()

    def play(self, width, rows, size=4096, visits=1, period_ms=0, pause_ms=0, patience_ms=60_000):
        numbers = width, rows, size, visits, period_ms, pause_ms, patience_ms
        print(*numbers, file=self.child.stdin, flush=True)
        return self

    def waits_ms(self):
        return json.loads(self.read())

    def plans(self):
        print(file=self.child.stdin, flush=True)
        return int(self.read())

    def cpu_us(self):
        return int(Path(f"/proc/{self.child.pid}/schedstat").read_text().split()[0]) / 1e3

    def heap_mib(self):
        status = Path(f"/proc/{self.child.pid}/status").read_text()
        return round(int(re.search(r"RssAnon:\s+(\d+)", status)[1]) / 1024, 1)


def make_certificates():
    new = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    for arguments in (
        f"{new} -subj /CN=authority -keyout authority.key -out authority.pem",
        (
            f"{new} -subj /CN=member -keyout member.key -out member.pem -CA authority.pem"
            " -CAkey authority.key -addext subjectAltName=IP:127.0.0.1"
            " -addext basicConstraints=CA:FALSE"
        ),
    ):
        subprocess.run(["openssl", *arguments.split()], check=True, capture_output=True)


def start(transport, node_count, gateway_count=1, **environment):
    cores = CORES[gateway_count:]
    nodes = [Process(cores, "node", transport, **environment) for _ in range(node_count)]
    ports = [node.greeting for node in nodes]
    return nodes, [
        Process([core], "gateway", transport, *ports, **environment)
        for core in CORES[:gateway_count]
    ]


def counters(nodes, gateways):
    """The CPU of each side, and the gateways' TCP payload and packets in both directions."""
    sockets = subprocess.check_output(["ss", "-tinpHO"], text=True).splitlines()
    owners = [f"pid={gateway.child.pid}," for gateway in gateways]
    ours = " ".join(line for line in sockets if any(owner in line for owner in owners))
    return {
        "gateway_us": sum(gateway.cpu_us() for gateway in gateways),
        "node_us": sum(node.cpu_us() for node in nodes),
        "bytes": sum(map(int, re.findall(r" bytes_(?:acked|received):(\d+)", ours))),
        "packets": sum(map(int, re.findall(r" data_segs_(?:in|out):(\d+)", ours))),
    }


def measure(transport, nodes, gateways, width, rows, size, visits, period_ms=0):
    for gateway in gateways:
        gateway.play(width, rows, size, max(1, visits // 10)).waits_ms()
    before = counters(nodes, gateways)
    for gateway in gateways:
        gateway.play(width, rows, size, visits, period_ms)
        time.sleep(period_ms / 1e3 / len(gateways))
    waits = sorted(wait for gateway in gateways for wait in gateway.waits_ms())
    after = counters(nodes, gateways)
    line = {"transport": transport, "width": width, "rows": rows, "request_bytes": size}
    line |= {f"p{rank}_ms": round(waits[len(waits) * rank // 100], 2) for rank in (50, 99)}
    line |= {name: round((after[name] - before[name]) / len(waits) / width, 1) for name in after}
    print(json.dumps(line), flush=True)


def cost():
    clusters = {transport: start(transport, 400) for transport in TRANSPORTS}
    for transport, (nodes, _) in clusters.items():
        print(transport, "idle node MiB", nodes[0].heap_mib())
    small = [(1, 250, 4096, 1000), (56, 250, 4096, 100), (400, 250, 4096, 30)]
    large = [(1, 250_000, 4096, 30), (56, 250_000, 4096, 3), (400, 250_000, 4096, 1)]
    for cases in small, [(1, 250, 4 << 20, 30)], large:
        for case in cases * RUNS:
            for transport, cluster in clusters.items():
                measure(transport, *cluster, *case)
        for transport, (nodes, [gateway]) in clusters.items():
            print(transport, "MiB: node", nodes[-1].heap_mib(), "gateway", gateway.heap_mib())


def night(gateway_count):
    """Each gateway takes three visits a second, each of 250,000 rows from all 400 nodes."""
    clusters = {name: start(name, 400, int(gateway_count)) for name in ("lean", "flight")}
    for _ in range(RUNS):
        for transport, cluster in clusters.items():
            measure(transport, *cluster, 400, 625, 4096, visits=30, period_ms=333)


def delaying_proxy(port, delay_s):
    loop = asyncio.new_event_loop()

    async def forward(reader, writer):
        queue = asyncio.Queue()

        async def deliver():
            while True:
                due, data = await queue.get()
                await asyncio.sleep(due - loop.time())
                writer.write(data)

        delivery = loop.create_task(deliver())
        while data := await reader.read(1 << 20):
            queue.put_nowait((loop.time() + delay_s, data))
        delivery.cancel()

    async def accept(reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(forward(reader, far_writer), forward(far_reader, writer))

    server = loop.run_until_complete(asyncio.start_server(accept, "127.0.0.1", 0))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return server.sockets[0].getsockname()[1]


def trips():
    """With a round trip of 100 ms, a wait's hundreds count the round trips."""
    for transport in TRANSPORTS:
        node = Process(CORES[1:], "node", transport)
        gateway = Process(CORES[:1], "gateway", transport, delaying_proxy(node.greeting, 0.05))
        for rows, size in (250, 4096), (250_000, 4096), (250, 4 << 20):
            waits = gateway.play(1, rows, size, visits=4).waits_ms()
            print(transport, rows, "rows,", size, "bytes:", [round(wait) for wait in waits])


def faults():
    for transport in "lean", "flight":
        for victim in "gateway", "node":
            fault(transport, victim, signal.SIGKILL)
            fault(transport, victim, signal.SIGSTOP)
            fault(transport, victim, signal.SIGSTOP, KEEP_ALIVE="1")
        for name, pause_ms in ("finished", 0), ("abandoned", 60_000):
            [node], [gateway] = start(transport, 1)
            gateway.play(1, 250, 4 << 20, 20, 20, pause_ms, patience_ms=500).read()
            time.sleep(3)
            print(transport, f"3 s after 20 {name} calls: plans", node.plans(), flush=True)


def fault(transport, victim, blow, **environment):
    [node], [gateway] = start(transport, 1, **environment)
    gateway.play(1, 250, 4 << 20, visits=20, period_ms=1, pause_ms=60_000, patience_ms=4000)
    while node.plans() < 20:
        time.sleep(0.05)
    (node if victim == "node" else gateway).child.send_signal(blow)
    struck = time.monotonic()
    if victim == "node":
        outcome = gateway.read()[:130]
    else:
        time.sleep(3)
        outcome = f"the node holds {node.plans()} of 20 plans, {node.heap_mib()} MiB"
        other = Process(CORES[:1], "gateway", transport, node.greeting)
        other.play(1, 250, visits=2, period_ms=500).waits_ms()
        outcome += f"; {node.plans()} after two calls from another gateway"
    elapsed_s = time.monotonic() - struck
    print(transport, victim, blow.name, *environment, f"{elapsed_s:.2f} s:", outcome, flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        make_certificates()
        try:
            experiments = {"cost": cost, "night": night, "trips": trips, "faults": faults}
            experiments[sys.argv[2]](*sys.argv[3:])
        finally:
            for child in STARTED:
                child.kill()
