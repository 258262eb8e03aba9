"""Seeded choices among a cluster's processes, by name."""

import ssl
from contextlib import closing, suppress
from http.client import HTTPException, HTTPSConnection

from tests.audit.record import PATIENT_SECONDS
from tests.local_cluster import eventually


class Victims:
    def __init__(self, cluster, random):
        self.cluster, self.random = cluster, random
        # Nodes that were drained or destroyed, and are never started again.
        self.gone = set()

    def process(self, name):
        return self.cluster.processes(name=name)[0]

    def all(self, **wanted):
        names = (process["name"] for process in self.cluster.processes(**wanted))
        return [name for name in names if name not in self.gone]

    def but(self, names, **wanted):
        return [name for name in self.all(**wanted) if name not in names]

    def some(self, count, **wanted):
        return self._shuffled(self.all(**wanted))[:count]

    def most_nodes(self, but=()):
        return self._shuffled(self.but(but, role="node"))[: len(self.all(role="node")) * 2 // 3]

    def rack(self):
        return self.all(rack=self.rack_name())

    def rack_name(self):
        return self.process(self.some(1)[0])["rack"]

    def two_racks(self):
        first = self.rack()
        return first + self.all(rack=self.process(self._shuffled(self.but(first))[0])["rack"])

    def rack_and(self, role):
        rack = self.rack()
        return rack + self._shuffled(self.but(rack, role=role))[:1]

    def spare_node(self):
        """One from a fullest rack, so that the cluster keeps all its racks without it."""
        nodes = self._shuffled(self.all(role="node"))
        racks = [self.process(name)["rack"] for name in nodes]
        return nodes[racks.index(max(racks, key=racks.count))]

    def are_within_the_promise(self, names):
        racks = [self.process(name)["rack"] for name in names]
        return len(racks) - max(map(racks.count, racks), default=0) <= 1

    def leader(self):
        """Asks the members, as the cluster's operator, until one of them says that it leads."""
        secrets = self.cluster.folder / "secrets" / "ledger"
        context = ssl.create_default_context(cafile=secrets / "ledger-authority.pem")
        context.load_cert_chain(secrets / "ledger.pem", secrets / "ledger.key")

        def leads(member):
            connection = HTTPSConnection(member["address"], context=context, timeout=5)
            with suppress(OSError, HTTPException), closing(connection):
                connection.request("GET", "/metrics")
                return b"\nskyweave_ledger_is_leader 1" in connection.getresponse().read()

        members = self.cluster.processes(role="ledger")
        return eventually(lambda: next(filter(leads, members), None), PATIENT_SECONDS)["name"]

    def _shuffled(self, items):
        return [items[index] for index in self.random.permutation(len(items))]
