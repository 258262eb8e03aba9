"""Machines that are network namespaces, and a router between them that can lose their packets."""

import ctypes
import os
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

# The machine that this process is.
CLIENTS = "clients"
# Servers listen only here, and no caller's own port is here.
SERVER_PORTS = range(7000, 8000)
_CLONE_NEWNET = 0x40000000
_LIBC = ctypes.CDLL(None, use_errno=True)


def _ip(*arguments, lines=()):
    line = ["ip", *arguments, *(["-batch", "-"] if lines else [])]
    text = "".join(f"{each}\n" for each in lines)
    return subprocess.run(line, input=text, check=True, stdout=subprocess.PIPE, text=True).stdout


class Network:
    """There for the length of a `with` block."""

    def __init__(self, machines):
        self.subnets = {name: f"10.77.{index}" for index, name in enumerate([CLIENTS, *machines])}
        self.router, self._made = self._namespace("router"), []

    def __enter__(self):
        """The main thread, and all that it then starts, leaves this machine's network for good."""
        if _LIBC.unshare(_CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "network namespaces need root")
        try:
            self._build()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for namespace in self._made:
            _ip("netns", "delete", namespace)

    def address(self, machine):
        return f"{self.subnets[machine]}.2"

    def line(self, machine, *command):
        return ["ip", "netns", "exec", self._namespace(machine), *command]

    def ends_of_link(self, machine):
        """The machine and the device at each end of its link."""
        return [(machine, "uplink"), ("router", f"port{list(self.subnets).index(machine)}")]

    @contextmanager
    def losing(self, links, calls_only=False):
        """Loses in silence what each (sender, receiver) sends, or only the calls that it makes."""
        ports = f"dport {SERVER_PORTS[0]}-{SERVER_PORTS[-1]}" if calls_only else ""
        rules = [
            f"from {self.address(sender)} to {self.address(receiver)} {ports} blackhole"
            for sender, receiver in links
        ]
        _ip("-netns", self.router, lines=[f"rule add {rule}" for rule in rules])
        try:
            sender, receiver = links[0]
            assert not self._carries(sender, receiver), "the cut lets packets through"
            assert self._carries(receiver, sender) == ((receiver, sender) not in links)
            yield
        finally:
            _ip("-netns", self.router, lines=[f"rule delete {rule}" for rule in rules])

    def _build(self):
        self._make("add", self.router)
        # The check of a packet's way back would make every one-way cut a two-way one.
        settings = ["ip_forward=1", "conf.all.rp_filter=0", "conf.default.rp_filter=0"]
        sysctl = self.line("router", "sysctl", "-q", *(f"net.ipv4.{each}" for each in settings))
        subprocess.run(sysctl, check=True)
        for index, (machine, subnet) in enumerate(self.subnets.items()):
            namespace, port = self._namespace(machine), f"port{index}"
            if machine == CLIENTS:
                self._make("attach", namespace, str(os.getpid()))
            else:
                self._make("add", namespace)
            at_router = [
                f"link add name {port} type veth peer name uplink netns {namespace}",
                f"address add {subnet}.1/24 dev {port}",
                f"link set dev {port} up",
            ]
            at_machine = [
                f"address add {subnet}.2/24 dev uplink",
                "link set dev uplink up",
                "link set dev lo up",
                f"route add default via {subnet}.1",
            ]
            _ip("-netns", self.router, lines=at_router)
            _ip("-netns", namespace, lines=at_machine)

    def _make(self, verb, namespace, *arguments):
        _ip("netns", verb, namespace, *arguments)
        self._made.append(namespace)

    def _namespace(self, machine):
        return f"skyweave-{os.getpid()}-{machine}"

    def _carries(self, sender, receiver):
        with self._socket(sender) as mouth, self._socket(receiver) as ear:
            ear.bind((self.address(receiver), SERVER_PORTS[-1]))
            ear.settimeout(0.5)
            mouth.sendto(b"?", ear.getsockname())
            try:
                return ear.recv(1) == b"?"
            except TimeoutError:
                return False

    def _socket(self, machine):
        """A socket stays in the namespace of the thread that made it."""

        def make():
            with open(f"/run/netns/{self._namespace(machine)}") as file:
                if _LIBC.setns(file.fileno(), _CLONE_NEWNET):
                    raise OSError(ctypes.get_errno(), f"could not enter {machine}")
            return socket.socket(type=socket.SOCK_DGRAM)

        with ThreadPoolExecutor(1) as thread:
            return thread.submit(make).result()
