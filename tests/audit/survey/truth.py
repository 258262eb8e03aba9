"""What each answer must be, worked out from the batches and the versions that senders were told."""

from collections import defaultdict

import numpy as np
import pyarrow as pa
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from tests.audit import reference
from tests.audit.survey import record
from tests.audit.survey.record import PAIR_ARCSEC, Send, Withdraw
from tests.audit.survey.sources import moved

NEVER = 2**62
# With circles for errors, a limit in sigma is a radius.
SIGMA_ARCSEC = record.SIGMA * np.hypot(record.ERROR_ARCSEC, record.STAR_ERROR_ARCSEC)


def _rows(**columns):
    return np.asarray(np.rec.fromarrays(list(columns.values()), names=list(columns)))


class Truth:
    """`rows` and `table` have every row that was ever stored, in the order of version and place."""

    def __init__(self, night, stars):
        self.receipts = [call for call in night.only(Send) if call.version]
        self.batches = {call.key: call for call in self.receipts if not call.is_forged}
        batches = sorted(self.batches.values(), key=lambda call: call.version)
        gone = {call.key: call.version for call in night.only(Withdraw) if call.version}
        tables = [pa.table(call.columns) for call in batches]
        table = pa.concat_tables(tables, promote_options="default").combine_chunks()
        sizes = list(map(len, tables))
        self.rows = _rows(
            **{name: table[name].to_numpy() for name in ("id", "ra", "dec")},
            came=np.repeat([call.version for call in batches], sizes),
            went=np.repeat([gone.get(call.key, NEVER) for call in batches], sizes),
            place=np.arange(len(table)),
        )
        self.object_ids, self.objects = _replay(self.rows)
        self.table = table.append_column("object_id", pa.array(self.object_ids))
        for name, value in {
            "epoch_jyear": record.EPOCH,
            "error_arcsec": record.ERROR_ARCSEC,
        }.items():
            self.table = self.table.append_column(name, pa.array(np.full(len(table), value)))
        self.column_came = {name: call.version for call in batches[::-1] for name in call.columns}
        self.stars = _rows(**{name: stars[name] for name in ("id", "ra", "dec")})
        years = record.EPOCH - record.STAR_EPOCH
        ra, dec = moved(stars["ra"], stars["dec"], stars["east"] * years, stars["north"] * years)
        moved_stars = _rows(id=stars["id"], ra=ra, dec=dec)
        self.neighbours = _Pairs(self.rows, self.rows, PAIR_ARCSEC)
        self.moving = _Pairs(self.rows, moved_stars, SIGMA_ARCSEC)
        self.fixed = _Pairs(self.rows, self.stars, PAIR_ARCSEC)
        self._by_id = np.sort(self.rows, order="id")
        self._ids, self._versions = self._by_id["id"].copy(), self.rows["came"].copy()

    def batch(self, version):
        return self.rows[slice(*np.searchsorted(self._versions, [version, version + 1]))]

    def held(self, version, cone):
        rows = self.rows[(self.rows["came"] <= version) & (version < self.rows["went"])]
        return reference.selected(rows, cone, None)

    def has(self, ids, version):
        rows = self._by_id[np.searchsorted(self._ids, ids)]
        return (rows["came"] <= version) & (version < rows["went"])

    def columns(self, rows, version):
        names = [it for it in self.table.column_names if self.column_came.get(it, 0) <= version]
        return self.table.select(names).take(rows["place"].copy())

    def own_pairs(self, rows, version):
        pairs = self.neighbours.of(rows)
        return pairs[self.has(pairs["right_id"], version)]

    def receipt_pairs(self, version):
        rows = self.batch(version)
        own = self.own_pairs(rows, version)
        own = own[(own["left_id"] < own["right_id"]) | ~np.isin(own["right_id"], rows["id"])]
        return {record.CATALOG: own, record.STARS: self.moving.of(rows)}

    def outer_pairs(self, rows, version, cone):
        pairs, nobody = self.fixed.of(rows), reference.NO_PARTNER
        taken = self.fixed.pairs["right_id"][self.has(self.fixed.pairs["left_id"], version)]
        stars = reference.selected(self.stars, cone, None)
        lone = [(it, nobody, nobody) for it in np.setdiff1d(rows["id"], pairs["left_id"])]
        lone += [(nobody, it, nobody) for it in np.setdiff1d(stars["id"], taken)]
        return np.concatenate([pairs, np.array(lone, reference.PAIR)])

    def groups(self, rows, version):
        """A label for each of the rows, in the order of their ids."""
        pairs, ids = self.own_pairs(rows, version), np.sort(rows["id"])
        ends = [np.searchsorted(ids, pairs[side]) for side in ("left_id", "right_id")]
        links = coo_array((np.ones(len(pairs)), ends), shape=(len(ids), len(ids)))
        return ids, connected_components(links, directed=False)[1]


class _Pairs:
    """The pairs of all rows, found once, and looked up by their left row."""

    def __init__(self, left, right, radius_arcsec):
        self.pairs = np.sort(reference.pairs_within(left, right, radius_arcsec), order="left_id")
        self._ids = self.pairs["left_id"].copy()

    def of(self, rows):
        bounds = np.searchsorted(self._ids, [rows["id"], rows["id"] + 1]).T
        return self.pairs[np.concatenate([np.arange(0), *(np.arange(*each) for each in bounds)])]


def _replay(rows):
    """Each row's object id, and the objects, if the batches had come one at a time."""
    placed = _rows(id=rows["place"], ra=rows["ra"], dec=rows["dec"])
    pairs = reference.pairs_within(placed, placed, record.OBJECT_ARCSEC)
    versions, candidates = rows["came"].tolist(), defaultdict(list)
    for row, earlier, separation in pairs.tolist():
        if versions[earlier] < versions[row]:
            candidates[versions[row]].append((separation, earlier, row))
    # An object is known by the row that founded it.
    founders = list(range(len(rows)))
    for version in sorted(candidates):
        taken = set()
        for _, earlier, row in sorted(candidates[version]):
            if founders[earlier] == earlier and founders[row] == row and earlier not in taken:
                founders[row] = earlier
                taken.add(earlier)
    places, numbers = np.unique(founders, return_inverse=True)
    objects = rows[places]
    objects["id"] = 1 + np.arange(len(objects))
    return 1 + numbers, objects
