"""Someone takes the loopback port of a dead member of the ledger, and answers the others' calls.

Their chain of certificates ends in a key of no known kind. The other members should only hang up.
"""

import json
import socket
import ssl
import subprocess
import time
from contextlib import suppress

from tests.known_issues._scene import play
from tests.local_cluster import BINARY, Cluster, is_alive


def impostor(folder):
    subprocess.run([BINARY, "secrets", folder], check=True, capture_output=True)
    own, authority = (folder / f"{role}/ledger.pem" for role in ["ledger", "authority"])
    known, unknown = bytes.fromhex("2a8648ce3d0201"), bytes.fromhex("2a8648ce3d027f")
    odd = ssl.PEM_cert_to_DER_cert(authority.read_text()).replace(known, unknown)
    chain = folder / "chain"
    chain.write_text(own.read_text() + authority.read_text() + ssl.DER_cert_to_PEM_cert(odd))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.set_ciphers("DEFAULT:@SECLEVEL=0")
    context.load_cert_chain(chain, folder / "ledger/ledger.key")
    return context


def stands(folder):
    context = impostor(folder / "stranger")
    with Cluster(folder / "cluster", "--nodes=5", "--gateways=1") as cluster:
        dead, *others = cluster.processes(role="ledger")
        cluster.send([dead])
        plan = json.loads((folder / "cluster/cluster.json").read_text())["processes"]
        [address] = [each["second_address"] for each in plan if each["name"] == dead["name"]]
        time.sleep(1)
        with socket.create_server(("127.0.0.1", int(address.rpartition(":")[2]))) as port:
            port.settimeout(1)
            calls, deadline = 0, time.monotonic() + 10
            while time.monotonic() < deadline:
                with suppress(OSError), port.accept()[0] as caller:
                    calls += 1
                    caller.settimeout(1)
                    context.wrap_socket(caller, server_side=True).close()
        assert calls
        killed = [member["name"] for member in others if not is_alive(member)]
        print(f"after {calls} calls to the impostor, these members were dead: {killed}")
        return bool(killed)


if __name__ == "__main__":
    play(stands)
