"""A hand-tuned script on scipy's k-d tree of unit vectors. It stores nothing."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
from scipy.spatial import cKDTree

from bench.peers.files import CATALOGS, read, read_sorted
from bench.peers.pairs import concatenate
from bench.peers.runners import Peer
from bench.peers.sphere import chord, unit_vectors

# For fewer points than this, starting threads costs more than it saves.
THREADED_POINTS = 2000


def _build(path):
    ids, ra, dec = read_sorted(path)
    return ids, cKDTree(unit_vectors(ra, dec), balanced_tree=False)


class Runner(Peer):
    """Both trees stay in memory, and queries use every core."""

    packages = ("scipy",)

    def load(self, sky):
        with ThreadPoolExecutor() as pool:
            self.catalogs = list(pool.map(_build, [sky / name for name in CATALOGS]))

    def full(self, radius_arcsec):
        (optical_ids, optical), (infrared_ids, infrared) = self.catalogs
        right, left = self._near(optical, infrared.data, radius_arcsec)
        return optical_ids[left], infrared_ids[right]

    def field(self, cone, radius_arcsec):
        (optical_ids, optical), (infrared_ids, infrared) = self.catalogs
        centre = unit_vectors(cone.ra, cone.dec)
        reach = chord(cone.widened(radius_arcsec).radius_deg)
        rows = np.array(infrared.query_ball_point(centre, reach), dtype=int)
        right, left = self._near(optical, infrared.data[rows], radius_arcsec)
        inside = np.linalg.norm(optical.data[left] - centre, axis=1) <= chord(cone.radius_deg)
        return optical_ids[left[inside]], infrared_ids[rows[right[inside]]]

    def visit(self, path, cone, radius_arcsec):
        ids, ra, dec = read(path)
        points, parts = unit_vectors(ra, dec), []
        for catalog_ids, tree in self.catalogs:
            left, right = self._near(tree, points, radius_arcsec)
            parts.append((ids[left], catalog_ids[right]))
        return concatenate(parts)

    def _near(self, tree, points, radius_arcsec):
        """All (point, tree row). Asking again with a larger k avoids query_ball_point's lists."""
        rows, k, parts = np.arange(len(points)), 2, []
        bound = chord(radius_arcsec / 3600)
        while True:
            workers = self.cores if len(points) > THREADED_POINTS else 1
            _, found = tree.query(points, k, distance_upper_bound=bound, workers=workers)
            hit = found < tree.n
            saturated = np.flatnonzero(hit[:, -1])
            hit[saturated] = False
            flat = np.flatnonzero(hit)
            parts.append((rows[flat // k], found.ravel()[flat]))
            if not len(saturated):
                return concatenate(parts)
            rows, points, k = rows[saturated], points[saturated], k * 4
