"""Reads a HATS collection with nothing of Skyweave's, and finds what is wrong with its layout."""

import re

import astropy.units as u
import numpy as np
import pyarrow.parquet as pq
from astropy.coordinates import Latitude, Longitude
from cdshealpix.nested import lonlat_to_healpix

from tests.audit import reference
from tests.audit.digests import fingerprints
from tests.audit.rows import ROW
from tests.audit.web.tables import as_array

NO_ROWS = np.empty(0, ROW)


def properties(folder):
    lines = (folder / "hats.properties").read_text().splitlines()
    return dict(map(str.strip, line.split("=", 1)) for line in lines if "=" in line)


def partitions(folder):
    """The rows by order and pixel."""
    return {
        tuple(map(int, re.search(r"Norder=(\d+)/.*Npix=(\d+)", str(path)).groups())): as_array(
            pq.ParquetFile(path).read(list(ROW.names)).columns, ROW
        )
        for path in folder.rglob("Npix=*.parquet")
    }


def rows_of(collection):
    return np.concatenate([NO_ROWS, *partitions(collection / "catalog").values()])


def flaws(collection, margin_arcsec):
    homes, margins = (partitions(collection / name) for name in ("catalog", "margin"))
    for name, parts in [("catalog", homes), ("margin", margins)]:
        if int(properties(collection / name)["hats_nrows"]) != sum(map(len, parts.values())):
            yield f"the {name} does not have its hats_nrows"
        listed = (collection / name / "partition_info.csv").read_text().split()[1:]
        if sorted(tuple(map(int, line.split(",")[:2])) for line in listed) != sorted(parts):
            yield f"the {name} lists other partitions than it has"
    rows = rows_of(collection)
    pairs, prints = reference.pairs_within(rows, rows, margin_arcsec), fingerprints(rows)
    for (order, pixel), home in homes.items():
        position = Longitude(home["ra"] * u.deg), Latitude(home["dec"] * u.deg)
        if (lonlat_to_healpix(*position, order, num_threads=1) != pixel).any():
            yield f"a row of {order}/{pixel} is not in it"
        partners = pairs["right_id"][np.isin(pairs["left_id"], home["id"])]
        at_hand = np.concatenate([home, margins.get((order, pixel), NO_ROWS)])["id"]
        if not np.isin(partners, at_hand).all():
            yield f"the margin of {order}/{pixel} lacks a row"
        if len(np.unique(at_hand)) < len(at_hand):
            yield f"{order}/{pixel} and its margin have a row twice"
    if not np.isin(fingerprints(np.concatenate([NO_ROWS, *margins.values()])), prints).all():
        yield "a margin has a row that the catalog has not"
