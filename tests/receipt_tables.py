"""Random visits and matches, and the tables that their receipts must have, by brute force."""

import itertools
from collections import Counter

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skyweave import Match
from tests.brute_force import separations_arcsec
from tests.skies import crowds

KINDS = list(itertools.product(["all", "nearest", "mutual"], ["matched", "left", "unmatched"]))

# Each filter, with the greatest magnitude that it lets through on the left and on the right.
FILTERS = [
    (None, 99, 99),
    ("mag < 22", 22, 22),
    ({"right": "mag < 20"}, 99, 20),
    ({"left": "mag < 21"}, 21, 99),
    ({"left": "mag < 23", "right": "mag < 19"}, 23, 19),
]


def visit(seed, rows, spread_arcsec=25.0):
    """Rows at the poles, the seam and corners. Ids and positions repeat, but no `name` does."""
    random = np.random.default_rng(seed)
    # A third are from a few stars that every visit has, so there are piles and exact ties.
    stars = crowds(0, 14, spread_arcsec=spread_arcsec).take(random.integers(0, 14, rows // 3))
    table = pa.concat_tables([stars, crowds(seed, rows - len(stars), spread_arcsec=spread_arcsec)])
    return pa.table(
        {
            "name": [f"{seed}/{row}" for row in range(rows)],
            "mag": random.uniform(15, 25, rows),
            "dec": table["dec"],
            "ra": table["ra"],
            "id": random.integers(0, 40, rows),
        }
    )


def every_kind(seed, catalogs):
    """Each `find` with each `keep` for each catalog, within the margin and beyond it."""
    random, wanted = np.random.default_rng(seed), {}
    for catalog, (find, keep), radii in itertools.product(catalogs, KINDS, [(4, 10), (11, 40)]):
        wanted[f"table {len(wanted)}"] = Match(
            float(random.choice(radii)),
            find=find,
            k=int(random.integers(1, 5)) if find == "nearest" else None,
            keep=keep,
            columns=[["name"], ["name", "right_mag"], "*"][random.integers(3)],
            where=FILTERS[random.integers(len(FILTERS))][0],
            catalog=catalog,
        )
    return wanted


def expected(batch, catalog, match):
    """The separation of each pair, by the names of its rows. `catalog` is in order of version."""
    _, left_limit, right_limit = next(each for each in FILTERS if each[0] == match.where)
    left = batch.filter(batch["mag"].to_numpy() < left_limit)
    right = catalog.filter(catalog["mag"].to_numpy() < right_limit)
    apart, left, right = separations_arcsec(left, right), left.to_pydict(), right.to_pydict()
    on_left, on_right = ({name: row for row, name in enumerate(of["name"])} for of in (left, right))
    on_both = on_left.keys() & on_right.keys()
    for name in on_both:
        apart[on_left[name], on_right[name]] = np.inf

    def nearest_first(distances, ids):
        near = np.flatnonzero(distances <= match.radius)
        return sorted(near, key=lambda row: (distances[row], ids[row], row))

    def is_turned_round(name, other):
        rank, other_rank = ((right["id"][on_right[of]], on_right[of]) for of in (name, other))
        return other in on_both and other_rank < rank

    pairs = {}
    for row, name in enumerate(left["name"]):
        partners = nearest_first(apart[row], right["id"])
        if match.find != "all":
            partners = partners[: match.k or 1]
        if match.find == "mutual":
            partners = [of for of in partners if nearest_first(apart[:, of], left["id"])[0] == row]
        if not partners and match.keep != "matched":
            pairs[name, None] = None
        if (match.find, match.keep) == ("all", "matched") and name in on_both:
            partners = [of for of in partners if not is_turned_round(name, right["name"][of])]
        if match.keep != "unmatched":
            pairs.update({(name, right["name"][of]): apart[row, of] for of in partners})
    return pairs


def in_order(table):
    return table.sort_by([("left_name", "ascending"), ("right_name", "ascending")])


def assert_right(table, batch, catalog, match):
    """The pairs, their separations, and every column that came with them."""
    pairs, found = expected(batch, catalog, match), table.to_pydict()
    names = list(zip(found["left_name"], found["right_name"], strict=True))
    assert Counter(names) == Counter(pairs.keys()), match
    separations = np.array([found["sep_arcsec"], [pairs[pair] for pair in names]], dtype=float)
    np.testing.assert_allclose(*separations, atol=1e-6)
    for side, source in ("left", batch), ("right", catalog):
        rows = source.take(pc.index_in(table[f"{side}_name"], source["name"].combine_chunks()))
        for column in source.column_names:
            if match.columns == "*" or f"{side}_{column}" in [*match.columns, f"{side}_id"]:
                assert found[f"{side}_{column}"] == rows[column].to_pylist(), match


def as_query(sky, catalog, key, match):
    """What `Sky.match` gives for the same arguments."""
    options = {name: getattr(match, name) for name in ("find", "k", "keep", "columns", "where")}
    return sky.match(catalog, match.catalog, match.radius, batch=key, **options)


def assert_all_right(name, sent, others, wanted):
    """`sent` has every batch of the catalog `name` with its receipt. `others` has the rest."""
    sent, rows = sorted(sent, key=lambda each: each[1].version), Counter()
    for number, (batch, receipt) in enumerate(sent):
        catalogs = {**others, name: pa.concat_tables(table for table, _ in sent[: number + 1])}
        assert list(receipt.matches) == list(wanted) and not receipt.unread
        for table, match in zip(receipt.matches.values(), wanted.values(), strict=True):
            assert_right(table, batch, catalogs[match.catalog], match)
            rows[match.find, match.keep] += len(table)
    assert all(rows.values()), rows
