"""esutil's matcher on the hierarchical triangular mesh."""

import multiprocessing

import numpy as np
from esutil.htm import Matcher

from bench.peers.files import CATALOGS, read_sorted
from bench.peers.pairs import concatenate
from bench.peers.runners import Peer

DEPTH = 13
CHUNKS_PER_CORE = 4
# Each catalog's rows and matcher. It is global so that forked workers inherit it.
_loaded = {}


def _match_chunk(catalog, ids, ra, dec, radius_arcsec, cone):
    (catalog_ids, catalog_ra, catalog_dec), matcher = _loaded[catalog]
    rows, catalog_rows, _ = matcher.match(ra, dec, radius_arcsec / 3600, maxmatch=0)
    if cone:
        inside = cone.select(catalog_ra[catalog_rows], catalog_dec[catalog_rows])
        rows, catalog_rows = rows[inside], catalog_rows[inside]
    return ids[rows], catalog_ids[catalog_rows]


class Runner(Peer):
    """The matchers stay in memory, shared with one forked process for each core."""

    packages = ("esutil",)
    shares_pages = True
    pool = None

    def load(self, sky):
        for name in CATALOGS:
            ids, ra, dec = read_sorted(sky / name)
            _loaded[name] = (ids, ra, dec), Matcher(DEPTH, ra, dec)
        self.infrared, _ = _loaded["infrared"]
        self.pool = multiprocessing.get_context("fork").Pool(self.cores)

    def full(self, radius_arcsec):
        return self._match(self.infrared, ["optical"], radius_arcsec)[::-1]

    def field(self, cone, radius_arcsec):
        rows = cone.widened(radius_arcsec).select(*self.infrared[1:])
        nearby = [column[rows] for column in self.infrared]
        return self._match(nearby, ["optical"], radius_arcsec, cone)[::-1]

    def visit(self, path, cone, radius_arcsec):
        return self._match(read_sorted(path), CATALOGS, radius_arcsec)

    def close(self):
        if self.pool:
            self.pool.terminate()

    def _match(self, columns, catalogs, radius_arcsec, cone=None):
        pieces = (np.array_split(column, self.cores * CHUNKS_PER_CORE) for column in columns)
        chunks = list(zip(*pieces, strict=True))
        tasks = [(name, *chunk, radius_arcsec, cone) for name in catalogs for chunk in chunks]
        return concatenate(self.pool.starmap(_match_chunk, tasks, chunksize=1))
