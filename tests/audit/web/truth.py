"""The answer to one question at every version, from one join of all rows that ever were."""

import numpy as np

from tests.audit import reference
from tests.audit.digests import Digest
from tests.audit.web.questions import UPLOAD

NEVER = np.iinfo(np.int64).max


class Truth:
    """A pair is there from the later birth of its rows, until the earlier retraction."""

    def __init__(self, question, history, upload):
        self.question = question
        left, *left_life = _all_rows(question.left, history, upload)
        if question.right is None:
            self.rows = reference.selected(left, question.cone, None)
            self.born, self.died = _lives(self.rows["id"], left, *left_life)
            return
        right, *right_life = _all_rows(question.right, history, upload)
        self.rows = pairs = reference.pairs_within(left, right, question.radius_arcsec)
        if question.find == "nearest":
            self.rows = pairs[np.lexsort((pairs["sep_arcsec"], pairs["left_id"]))]
        left_born, left_died = _lives(self.rows["left_id"], left, *left_life)
        right_born, right_died = _lives(self.rows["right_id"], right, *right_life)
        self.born, self.died = np.maximum(left_born, right_born), np.minimum(left_died, right_died)

    def at(self, version):
        rows = self.rows[(self.born <= version) & (version < self.died)]
        if self.question.find == "nearest":
            rows = rows[np.r_[True, rows["left_id"][1:] != rows["left_id"][:-1]]]
        return rows

    def is_at(self, version, answer):
        rows = self.at(version)
        return len(rows) == answer.row_count and answer.agrees_with(Digest.of(rows))


def _all_rows(catalog, history, upload):
    batches = [(upload, 0, NEVER)] * (catalog == UPLOAD) + [
        (batch.rows, batch.version, history.retracted.get(key, NEVER))
        for key, batch in history.batches.items()
        if key[0] == catalog
    ]
    rows, births, deaths = zip(*batches, strict=True)
    counts = list(map(len, rows))
    rows = np.concatenate(rows)
    order = np.argsort(rows["id"])
    return rows[order], np.repeat(births, counts)[order], np.repeat(deaths, counts)[order]


def _lives(ids, rows, births, deaths):
    places = np.searchsorted(np.ascontiguousarray(rows["id"]), ids)
    return births[places], deaths[places]
