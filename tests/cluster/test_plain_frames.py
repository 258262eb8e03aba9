"""Only the cluster's own servers speak to a node in plain frames."""

import ssl
import struct
from contextlib import suppress

from tests.local_cluster import Cluster
from tests.sharing.by_hand import dial, unverified_tls

PING, PONG = (struct.pack("<B16x", kind) for kind in (3, 4))


def answer_to_pings(address, identity=None):
    """Two pings are longer than HTTP/2's preface, so the node has judged them once they are in."""
    tls, answer = unverified_tls(), b""
    if identity:
        tls.load_cert_chain(f"{identity}.pem", f"{identity}.key")
    with suppress(ssl.SSLError, ConnectionError), tls.wrap_socket(dial(address)) as link:
        link.sendall(2 * PING)
        while answer.count(PONG) < 2 and (more := link.recv(4096)):
            answer += more
    return answer


def test_a_node_answers_no_frame_without_a_servers_certificate(tmp_path):
    with Cluster(tmp_path, "--nodes=1", "--gateways=1", "--accept-weaker-promise") as cluster:
        [node], secrets = cluster.processes(role="node"), tmp_path / "secrets"
        for server in "gateway/to-nodes", "node/node":
            assert answer_to_pings(node["address"], secrets / server).startswith(2 * PONG)
        for stranger in None, secrets / "gateway/to-clients", secrets / "ledger/ledger":
            assert PONG not in answer_to_pings(node["address"], stranger)
