"""A gateway is left for another if its old connections are dead, though new ones answer pings."""

import time

import skyweave
from tests.audit.relay import Relay
from tests.local_cluster import Cluster
from tests.skies import crowds


class ForgetfulRouter(Relay):
    """It can forget its connections, and then drops what the gateway sends by them."""

    def __init__(self, address):
        self._forgotten = set()
        super().__init__(address, frame_count=1 << 60)

    def forget(self):
        self._forgotten = set(self._sockets[1:])

    def has_forgotten_ones(self):
        return bool(self._forgotten)

    def _answer(self, client, gateway):
        try:
            while data := gateway.recv(1 << 16):
                if gateway not in self._forgotten:
                    client.sendall(data)
        finally:
            self._forgotten -= {client, gateway}


def test_calls_do_not_wait_for_a_connection_that_a_router_has_forgotten(tmp_path):
    with Cluster(tmp_path, "--gateways=2") as cluster:
        far, near = (gateway["address"] for gateway in cluster.processes(role="gateway"))
        router = ForgetfulRouter(far)
        # A dead connection is given up only after 25 seconds.
        sky = skyweave.connect(f"{router.url},{near}", cluster.description["token"], timeout=14)
        sky.ingest("stars", stars := crowds(1), timeout=60)
        for _ in range(4):
            assert sky.search("stars").count() == len(stars)
        router.forget()
        assert router.has_forgotten_ones()
        while router.has_forgotten_ones():
            time.sleep(0.2)
            assert sky.search("stars").count() == len(stars)
        router.close()
