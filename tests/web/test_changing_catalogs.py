"""An answer over HTTP has the columns of the very version whose rows it has."""

import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests

import skyweave
from tests.local_cluster import eventually
from tests.skies import crowds
from tests.web.sites import serve

# A catalog's columns are looked up before this file is read, and its version is pinned afterwards.
TARGETS = "ra,dec\n10.0,20.0\n" + "200.5,-30.5\n" * 100_000


def cone_search(site, catalog):
    return site.session().get(f"{site.http}/scs/{catalog}?RA=10&DEC=20&SR=1")


def xmatch(site, catalog):
    given = {"REQUEST": "xmatch", "distMaxArcsec": 1, "cat1": catalog}
    given |= {"colRA2": "ra", "colDec2": "dec", "cols2": ""}
    files = {"cat2": ("targets.csv", TARGETS)}
    return site.session().post(f"{site.http}/xmatch/api/v1/sync", given, files=files)


def magnitudes_beside_a_widening(site, catalog, ask):
    star, seen, done = {"id": [1], "ra": [10.0], "dec": [20.0], "mag": [18]}, [], threading.Event()

    def read():
        while not done.is_set():
            answer = ask(site, catalog)
            assert answer.ok, answer.text
            seen.extend(map(float, re.findall("<TD>([^<]*)</TD></TR>", answer.text)))

    site.sky.ingest(catalog, star)
    with ThreadPoolExecutor() as pool:
        readers = [pool.submit(read) for _ in range(4)]
        try:
            eventually(lambda: len(seen) >= 4 or readers[0].done(), every_seconds=0.005)
            site.sky.ingest(catalog, star | {"id": [2], "mag": [19.75]}, evolve=True)
        finally:
            done.set()
    site.sky.drop(catalog)
    for reader in readers:
        reader.result()
    return set(seen)


@pytest.mark.parametrize("ask", [cone_search, xmatch])
def test_a_new_rows_value_is_never_cut_to_the_old_type(anonymous, name, ask):
    for _ in range(6):
        assert magnitudes_beside_a_widening(anonymous, name, ask) - {19.75} == {18}


def test_the_map_by_cells_leaves_out_retracted_rows_that_have_been_merged(tmp_path):
    with skyweave.open(tmp_path / "store") as sky:
        for number in range(40):
            sky.ingest("seen", crowds(number, 300, 1000 * number), key=str(number))
    with skyweave.open(tmp_path / "store") as sky:
        sky.ingest("other", crowds(0))
        for key in "3458":
            sky.retract("seen", key)
        rows = sky.search("seen").count()
    with serve(tmp_path / "store", "--anonymous-read") as served:
        cells = requests.get(f"{served['http']}/console/cells?catalog=seen").json()
    assert sum(cells["rows"]) == pytest.approx(rows)
