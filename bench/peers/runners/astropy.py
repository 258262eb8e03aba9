"""astropy's `search_around_sky`, which has no parallel mode."""

from astropy import units
from astropy.coordinates import SkyCoord, search_around_sky

from bench.peers.files import CATALOGS, read, read_sorted
from bench.peers.pairs import concatenate
from bench.peers.runners import Peer


def _catalog(ids, ra, dec):
    return ids, SkyCoord(ra, dec, unit="deg")


def _match(left, right, radius_arcsec):
    (left_ids, left_coordinates), (right_ids, right_coordinates) = left, right
    radius = radius_arcsec * units.arcsec
    left_rows, right_rows, _, _ = search_around_sky(left_coordinates, right_coordinates, radius)
    return left_ids[left_rows], right_ids[right_rows]


class Runner(Peer):
    """Each catalog's tree stays cached on its `SkyCoord`."""

    packages = ("astropy", "scipy")

    def load(self, sky):
        self.rows = [read_sorted(sky / name) for name in CATALOGS]
        self.catalogs = [_catalog(*rows) for rows in self.rows]
        for ids, coordinates in self.catalogs:
            _match((ids[:1], coordinates[:1]), (ids, coordinates), 1.0)  # Builds the tree.

    def full(self, radius_arcsec):
        optical, infrared = self.catalogs
        return _match(infrared, optical, radius_arcsec)[::-1]

    def field(self, cone, radius_arcsec):
        (optical_ids, optical_ra, optical_dec), (infrared_ids, ra, dec) = self.rows
        rows = cone.widened(radius_arcsec).select(ra, dec)
        nearby, optical = SkyCoord(ra[rows], dec[rows], unit="deg"), self.catalogs[0][1]
        right, left, _, _ = search_around_sky(nearby, optical, radius_arcsec * units.arcsec)
        inside = cone.select(optical_ra[left], optical_dec[left])
        return optical_ids[left[inside]], infrared_ids[rows[right[inside]]]

    def visit(self, path, cone, radius_arcsec):
        detections = _catalog(*read(path))
        return concatenate(_match(detections, catalog, radius_arcsec) for catalog in self.catalogs)
