"""LSDB, on catalogs and margins that hats-import writes."""

import lsdb
import numpy as np
import pandas as pd
from dask.distributed import Client
from hats_import.catalog.arguments import ImportArguments
from hats_import.margin_cache.margin_cache_arguments import MarginCacheArguments
from hats_import.pipeline import pipeline_with_client

from bench.peers.files import CATALOGS, COLUMNS
from bench.peers.pairs import concatenate
from bench.peers.runners import Peer


def _cut(catalog, cone):
    return catalog.cone_search(cone.ra, cone.dec, cone.radius_deg * 3600)


class Runner(Peer):
    """Imports with a process for each core, and queries with a thread for each, which is faster.

    The defaults are the best found at 20 million rows, where no source has over 7 matches;
    a denser sky needs more `neighbours`. `cut_right` is a user's likely mistake, for the probes.
    """

    packages = ("lsdb", "hats", "hats-import", "dask", "pandas")

    def __init__(
        self, work, partition_rows=1_000_000, margin_arcsec=5.0, neighbours=8, cut_right=False
    ):
        super().__init__(work)
        self.partition_rows = partition_rows
        self.margin_arcsec = margin_arcsec
        self.neighbours = neighbours
        self.cut_right = cut_right

    def load(self, sky):
        # Once this client is closed, Dask falls back on its threads.
        with Client(
            n_workers=self.cores,
            threads_per_worker=1,
            memory_limit="5GB",
            host="127.0.0.1",
            dashboard_address=None,
            local_directory=self.work / "dask",
        ) as client:
            self.catalogs = [self._import(client, sky, name) for name in CATALOGS]

    def full(self, radius_arcsec):
        return self._match(*self.catalogs, radius_arcsec)

    def field(self, cone, radius_arcsec):
        left, right = self.catalogs
        if self.cut_right:
            right = _cut(right, cone)
        return self._match(_cut(left, cone), right, radius_arcsec)

    def visit(self, path, cone, radius_arcsec):
        rows = pd.read_parquet(path, columns=COLUMNS)
        detections = lsdb.from_dataframe(rows, margin_threshold=None)
        nearby = [_cut(catalog, cone.widened(radius_arcsec)) for catalog in self.catalogs]
        return concatenate(self._match(detections, catalog, radius_arcsec) for catalog in nearby)

    def _import(self, client, sky, name):
        output = {"output_path": self.work, "progress_bar": False}
        catalog = ImportArguments(
            input_path=sky / name,
            file_reader="parquet",
            output_artifact_name=name,
            highest_healpix_order=8,
            pixel_threshold=self.partition_rows,
            **output,
        )
        pipeline_with_client(catalog, client)
        margin_path = None
        if self.margin_arcsec:
            margin_path = self.work / f"{name}_margin"
            margin = MarginCacheArguments(
                input_catalog_path=self.work / name,
                output_artifact_name=margin_path.name,
                margin_threshold=self.margin_arcsec,
                **output,
            )
            pipeline_with_client(margin, client)
        return lsdb.open_catalog(self.work / name, columns=COLUMNS, margin_cache=margin_path)

    def _match(self, left, right, radius_arcsec):
        matches = left.crossmatch(
            right,
            radius_arcsec=radius_arcsec,
            n_neighbors=self.neighbours,
            suffixes=("_left", "_right"),
            suffix_method="all_columns",
        )
        pairs = matches[["id_left", "id_right"]].compute(progress_bar=False)
        return pairs["id_left"].to_numpy(np.int64), pairs["id_right"].to_numpy(np.int64)
