"""Skyweave's embedded store, untuned. It stores the catalogs and every visit durably."""

import skyweave
from bench.peers.files import CATALOGS
from bench.peers.pairs import concatenate
from bench.peers.runners import Peer


def ids(matches):
    """The pairs in a table of matches."""
    return matches["left_id"].to_numpy(), matches["right_id"].to_numpy()


class Runner(Peer):
    """Uses the public Python interface alone."""

    packages = ("skyweave",)

    def load(self, sky):
        self.store = skyweave.open(str(self.work / "store"))
        for name in CATALOGS:
            self.store.ingest(name, str(sky / name), key=name, timeout=600)

    def full(self, radius_arcsec):
        return ids(self.store.match(*CATALOGS, radius=radius_arcsec).to_arrow())

    def field(self, cone, radius_arcsec):
        region = skyweave.Cone(*cone)
        return ids(self.store.match(*CATALOGS, radius=radius_arcsec, region=region).to_arrow())

    def visit(self, path, cone, radius_arcsec):
        receipt = self.store.ingest(
            "night", str(path), key=path.name, match=list(CATALOGS), radius=radius_arcsec
        )
        return concatenate(ids(receipt.matches[name]) for name in CATALOGS)
