"""STILTS's `tmatch2`, on sorted and memory-mapped column-oriented FITS."""

import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from astropy.io import fits
from astropy.table import Table

from bench.peers.files import CATALOGS, COLUMNS, read_sorted
from bench.peers.pairs import concatenate
from bench.peers.runners import Peer

FLAGS = ["-Xmx20g", "-XX:+UseParallelGC", "-memory"]


def _cut(cone):
    """A filter that tries the cheap test of declination first."""
    ra, dec, radius = cone
    band = f"abs(dec-({dec}))<={radius}"
    return f"select '{band} && skyDistanceDegrees(ra,dec,{ra},{dec})<={radius}'; cache"


class Runner(Peer):
    """STILTS keeps no index, so each query starts a JVM and scans the catalogs."""

    def load(self, sky):
        def convert(name):
            self._write_fits(sky / name, f"{name}.fits")
            self._stilts("tcopy", f"in={name}.fits", f"out={name}.colfits", "ofmt=colfits-basic")
            (self.work / f"{name}.fits").unlink()

        with ThreadPoolExecutor() as pool:
            list(pool.map(convert, CATALOGS))

    def full(self, radius_arcsec):
        return self._match("optical.colfits", "infrared", radius_arcsec)

    def field(self, cone, radius_arcsec):
        cuts = f"icmd1={_cut(cone)}", f"icmd2={_cut(cone.widened(radius_arcsec))}"
        return self._match("optical.colfits", "infrared", radius_arcsec, *cuts)

    def visit(self, path, cone, radius_arcsec):
        def match(catalog):
            nearby = f"icmd2={_cut(cone.widened(radius_arcsec))}"
            return self._match("visit.fits", catalog, radius_arcsec, nearby)

        self._write_fits(path, "visit.fits")
        with ThreadPoolExecutor() as pool:
            return concatenate(pool.map(match, CATALOGS))

    def versions(self):
        stated = re.findall(r"(STILTS|JVM).* version ([^\s,]+)", self._stilts("-version"))
        return super().versions() | {name.lower(): version for name, version in stated}

    def _stilts(self, *arguments):
        command = ["stilts", *FLAGS, *arguments]
        done = subprocess.run(command, cwd=self.work, capture_output=True, text=True, check=False)
        if done.returncode:
            # What comes before is start-up chatter about optional formats.
            raise RuntimeError(done.stderr.rsplit("can't register", 1)[-1])
        return done.stdout

    def _write_fits(self, path, name):
        Table(read_sorted(path), names=COLUMNS).write(self.work / name, overwrite=True)

    def _match(self, left_file, catalog, radius_arcsec, *filters):
        out = self.work / f"pairs-{catalog}.fits"
        self._stilts(
            "tmatch2",
            f"in1={left_file}",
            f"in2={catalog}.colfits",
            *filters,
            "matcher=sky",
            f"params={radius_arcsec}",
            "values1=ra dec",
            "values2=ra dec",
            "find=all",
            "join=1and2",
            "runner=parallel-all",
            "progress=none",
            "ocmd=keepcols 'id_1 id_2'",
            f"out={out}",
            "ofmt=fits-basic",
        )
        pairs = fits.getdata(out)
        return pairs["id_1"].astype(np.int64), pairs["id_2"].astype(np.int64)
