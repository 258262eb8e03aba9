"""A replaced machine of the ledger that never stopped cannot vote with a member that has not heard.

    python -m tests.audit.replaced_machine

If it could, two quorums would have no machine in common, and cuts of the network would lose an
acknowledged batch. Each member has its own network namespace and /etc/hosts, so this needs root.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import skyweave
from tests.local_cluster import BINARY, eventually
from tests.skies import all_sky

# Each machine's number in the list of members, and the last part of its address.
MACHINES = {"a": (1, 1), "b": (2, 2), "c": (3, 3), "d": (4, 4), "e": (5, 5), "e-new": (5, 55)}
NODES = [f"127.0.0.1:710{number}" for number in range(1, 6)]
URL = "grpc://127.0.0.1:7100"


def shell(*lines):
    subprocess.run(" && ".join(lines), shell=True, check=True)


def set_links(state, *machines):
    shell(*(f"ip link set to-{machine} {state}" for machine in machines))


class Site:
    def __init__(self, folder):
        self.folder, self.processes, self.lines = folder, {}, {}
        self.give_the_last_name_to("e")
        shell(f"mount --bind {folder}/hosts /etc/hosts", "mount -t tmpfs none /run")
        shell("ip link set lo up", "ip link add hub type bridge", "ip link set hub up")
        shell("ip addr add 10.9.0.100/24 dev hub")
        for name, (_, last) in MACHINES.items():
            shell(f"ip netns add {name}", f"ip link add to-{name} type veth peer eth netns {name}")
            shell(f"ip link set to-{name} master hub up", f"ip -n {name} link set lo up")
            shell(f"ip -n {name} addr add 10.9.0.{last}/24 dev eth")
            shell(f"ip -n {name} link set eth up")
        self.secrets = f"--secrets={folder}/secrets"
        hosts = [f"--host=l{number}" for number in range(1, 6)]
        subprocess.check_output([BINARY, "secrets", folder / "secrets", *hosts])
        token = [BINARY, "token", self.secrets, "--user=operator", "--rights=admin"]
        self.token = subprocess.check_output(token, text=True).strip()

    def give_the_last_name_to(self, machine, but_for=None):
        """Every machine has its own name at 127.0.1.1, as Debian and Ubuntu install it."""
        known = {MACHINES[name][0]: f"10.9.0.{MACHINES[name][1]}" for name in [*"abcd", machine]}
        views = {f"hosts-{name}": known | {own: "127.0.1.1"} for name, (own, _) in MACHINES.items()}
        views.pop(f"hosts-{but_for}", None)
        for file, view in (views | {"hosts": known}).items():
            lines = [f"{address} l{number}\n" for number, address in view.items()]
            (self.folder / file).write_text("".join(["127.0.0.1 localhost\n", *lines]))

    def start(self, name, *words, inside=()):
        self.lines[name] = [*inside, BINARY, *words, f"--dir={self.folder / name}", self.secrets]
        self.restart(name)

    def restart(self, name):
        self.stop(name)
        self.processes[name] = subprocess.Popen(self.lines[name], stderr=subprocess.DEVNULL)

    def stop(self, *names):
        for name in self.processes.keys() & names:
            self.processes[name].kill()
            self.processes.pop(name).wait()

    def start_member(self, machine, *flags):
        members = [f"--member={name}=l{n}:2379,l{n}:2380" for n, name in enumerate("abcde", 1)]
        ports = ["--listen=0.0.0.0:2379", "--peer-listen=0.0.0.0:2380"]
        mount = f'mount --bind {self.folder}/hosts-{machine} /etc/hosts && exec "$@"'
        inside = ["nsenter", f"--net=/run/netns/{machine}", "unshare", "-m", "sh", "-c", mount, "-"]
        words = ["ledger", f"--name={machine[0]}", *ports, *members, *flags]
        self.start(machine, *words, inside=inside)

    def wait(self, seconds):
        """Meanwhile, whatever dies is started again, as systemd would do."""
        for _ in range(seconds):
            time.sleep(1)
            for name in [name for name, of in self.processes.items() if of.poll() is not None]:
                self.restart(name)

    def is_healthy(self):
        line = [BINARY, "health", "--check", f"--url={URL}", f"--token={self.token}"]
        return subprocess.run(line, capture_output=True).returncode == 0


def play(site):
    for number, name in enumerate("abcde"):
        site.start_member(name, "--found")
        node = [f"--name=n{number}", f"--rack=r{number}", f"--listen={NODES[number]}"]
        site.start(f"n{number}", "node", *node)
    ledger = ",".join(f"l{number}:2379" for number in range(1, 6))
    site.start("gateway", "gateway", f"--ledger={ledger}", f"--nodes={','.join(NODES)}")
    eventually(site.is_healthy)
    sky = skyweave.connect(URL, token=site.token, timeout=15)
    sky.ingest("stars", all_sky(1, 2), key="first")

    # Member a keeps the old address, and cannot be reached by the new machine.
    shell("ip -n a route add blackhole 10.9.0.55")
    site.give_the_last_name_to("e-new", but_for="a")
    site.start_member("e-new")
    site.wait(20)

    set_links("nomaster", "c", "d", "e-new")
    site.restart("gateway")
    site.wait(8)
    try:
        sky.ingest("stars", all_sky(2, 3, first_id=2), key="second")
        acknowledged = 5
    except skyweave.Error as error:
        print(f"a, b and the old e took no batch: {error!r}")
        acknowledged = 2
    set_links("nomaster", "a", "b", "e")
    set_links("master hub", "c", "d", "e-new")
    site.stop("a", "b", "e")
    site.restart("gateway")
    site.wait(12)
    count = sky.search("stars").count()
    print(f"c, d and the new e have {count} of {acknowledged} rows")
    assert count == acknowledged == 2


if __name__ == "__main__":
    if "--inside" not in sys.argv:
        inside = [sys.executable, "-m", __spec__.name, "--inside"]
        os.execvp("unshare", ["unshare", "-n", "-m", *inside])
    with tempfile.TemporaryDirectory() as folder:
        site = Site(Path(folder))
        try:
            play(site)
        finally:
            site.stop(*site.processes)
