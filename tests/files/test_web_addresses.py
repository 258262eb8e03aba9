"""Files and HATS catalogs on a web server, which here is one of the test's own."""

import http.server
import shutil
import threading
import zlib

import numpy as np
import pyarrow.parquet as pq
import pytest
from astropy.coordinates import SkyCoord

import skyweave
from skyweave import Denied, InvalidInput


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        path, server = self.server.folder / self.path.lstrip("/"), self.server
        server.asked.add(path.name)
        if status := server.failures.pop(path.name, None) or (not path.is_file() and 404):
            return self.send_error(status)
        whole = body = path.read_bytes()
        self.send_response(206 if server.has_ranges else 200)
        if server.has_ranges:
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            body = whole[first : last + 1]
            self.send_header("Content-Range", f"bytes {first}-{last}/{len(whole)}")
        self.send_header("ETag", f'"{zlib.crc32(whole)}"')
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        server.sent.append(len(body))
        return self.wfile.write(body)

    def log_message(self, *_):
        pass


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 64


@pytest.fixture(scope="module")
def exported(tmp_path_factory):
    folder, random, rows = tmp_path_factory.mktemp("site"), np.random.default_rng(0), 6000
    stars = {
        "id": range(rows),
        "x": random.uniform(0, 360, rows),
        "y": random.uniform(-80, 80, rows),
    }
    with skyweave.open(tmp_path_factory.mktemp("store")) as sky:
        sky.ingest(
            "stars", stars | {"image": [random.bytes(2000) for _ in range(rows)]}, ra="x", dec="y"
        )
        sky.export("stars", folder / "hats", margin=3600)
        sky.sql("SELECT id, x AS ra, y AS dec FROM stars").write(folder / "stars.csv.gz")
    return folder


@pytest.fixture
def server(exported, tmp_path, monkeypatch):
    monkeypatch.setenv("NO_PROXY", "127.0.0.1")
    with Server(("127.0.0.1", 0), Handler) as server:
        server.folder = shutil.copytree(exported, tmp_path / "site")
        server.has_ranges, server.failures, server.sent = True, {}, []
        server.asked = set()
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("has_ranges", [True, False])
@pytest.mark.parametrize("place", ["hats", "hats/", "hats/catalog"])
def test_a_catalog_has_each_row_once_and_only_its_needed_columns_are_fetched(
    server, place, has_ranges
):
    server.has_ranges, server.failures = has_ranges, {"Npix=4.parquet": 503}
    pairs = skyweave.match(f"{server.url}/{place}", f"{server.url}/stars.csv.gz", 0.01).to_pandas()
    assert sorted(pairs.left_id) == list(range(6000)) and all(pairs.left_id == pairs.right_id)
    assert (sum(server.sent) < 6000 * 2000 / 2) == has_ranges


def test_a_catalog_that_lacks_a_partition_is_refused(server):
    listed = server.folder / "hats/catalog/partition_info.csv"
    listed.write_text("".join(listed.read_text().splitlines(keepends=True)[:-1]))
    with pytest.raises(InvalidInput, match="properties say 6000"):
        skyweave.match(f"{server.url}/hats", f"{server.url}/hats", 1)
    server.failures = {"Npix=4.parquet": 404}
    with pytest.raises(InvalidInput, match=r"Npix=4\.parquet is missing"):
        skyweave.match(f"{server.url}/hats", f"{server.url}/hats", 1)


def test_a_file_that_is_absent_forbidden_or_replaced_is_refused(server, select):
    with pytest.raises(InvalidInput, match="no file"):
        select(f"{server.url}/absent")
    server.failures = {"stars.csv.gz": 403}
    with pytest.raises(Denied, match="403"):
        select(f"{server.url}/stars.csv.gz")
    (server.folder / "a.csv").write_text("n\n1\n")
    opened = select(f"{server.url}/a.csv")
    (server.folder / "a.csv").write_text("n\n2\n")
    with pytest.raises(InvalidInput, match="changed after"):
        opened.to_arrow()


def partitions_asked_for(server):
    return {name for name in server.asked if name.startswith("Npix=")}


def whole_catalog(server):
    return pq.read_table(server.folder / "hats/catalog/dataset").to_pandas()


@pytest.mark.parametrize("centre", [(0, 0), (135, 40), (300, -89)])
def test_a_search_asks_for_only_the_partitions_of_its_region(server, tmp_path, centre):
    stars = whole_catalog(server)
    apart = SkyCoord(stars.x, stars.y, unit="deg").separation(SkyCoord(*centre, unit="deg")).deg
    with skyweave.open(tmp_path / "sky") as sky:
        found = sky.search(f"{server.url}/hats", skyweave.Cone(*centre, 15), where="id >= 100")
        found = found.to_pandas()
    expected = stars[(apart <= 15) & (stars.id >= 100)].sort_values("id")
    assert len(expected) > 10 and list(found.columns) == ["id", "x", "y", "image"]
    assert found.sort_values("id").values.tolist() == expected[found.columns].values.tolist()
    assert len(partitions_asked_for(server)) <= 5


def without_named_ids(server, change=lambda ids: ids):
    """Leaves `source_id` to be guessed, as other programs' catalogs do, and gives some targets."""
    catalog = server.folder / "hats/catalog"
    targets = whole_catalog(server).query("170 < x < 190 and -10 < y < 10")[["id", "x", "y"]]
    for file in catalog.glob("dataset/Norder=*/*/*.parquet"):
        rows = pq.ParquetFile(file).read()
        ids = change(rows["id"].to_numpy()) if file.stem == "Npix=9" else rows["id"]
        pq.write_table(rows.drop_columns("id").append_column("source_id", [ids]), file)
    for file in catalog.glob("*properties"):
        file.write_text(file.read_text().replace("skyweave_col_id", "unused"))
    return targets


def test_a_guessed_id_that_repeats_far_away_is_passed_over_as_on_a_disk(server):
    targets = without_named_ids(server, lambda ids: np.arange(len(ids)))
    served, on_disk = (
        skyweave.match(targets, table, 0.01, ra="x", dec="y").to_arrow().sort_by("left_id")
        for table in (f"{server.url}/hats", server.folder / "hats")
    )
    assert served["right_id"] == on_disk["right_id"] != served["left_id"]


def test_a_few_targets_fetch_only_their_own_partitions_of_a_large_survey(server):
    targets = without_named_ids(server)
    for file in (server.folder / "hats/catalog").glob("*properties"):
        file.write_text(file.read_text().replace("nrows=6000", "nrows=1800000000"))
    asked = {"ra": "x", "dec": "y"}
    with pytest.raises(InvalidInput, match="right_id='source_id'"):
        skyweave.match(targets, f"{server.url}/hats", 0.01, **asked)
    pairs = skyweave.match(targets, f"{server.url}/hats", 0.01, right_id="source_id", **asked)
    pairs = pairs.to_pandas()
    assert sorted(pairs.left_id) == sorted(targets.id) and all(pairs.left_id == pairs.right_id)
    assert partitions_asked_for(server) == {"Npix=0.parquet", "Npix=6.parquet"}


def test_two_catalogs_in_a_region_fetch_only_its_partitions(server):
    hats, field = f"{server.url}/hats", skyweave.Cone(180, 0, 8)
    assert skyweave.match(hats, f"{hats}/catalog", 0.01, region=field).count() > 10
    assert "Npix=4.parquet" not in partitions_asked_for(server)


@pytest.mark.parametrize("has_summary", [True, False])
def test_sky_without_a_partition_is_empty_only_if_the_rows_add_up(server, tmp_path, has_summary):
    catalog, hats = server.folder / "hats/catalog", f"{server.url}/hats"
    listed = catalog / "partition_info.csv"
    listed.write_text(listed.read_text().replace("0,6\n", ""))
    if not has_summary:
        (catalog / "dataset/_metadata").unlink()
    with skyweave.open(tmp_path / "sky") as sky:
        assert sky.search(hats, skyweave.Cone(90, 0, 8)).count() > 10
        with pytest.raises(InvalidInput, match="properties say 6000"):
            sky.search(hats, skyweave.Cone(180, 0, 8))
        rows = 6000 - pq.read_metadata(next(catalog.glob("*/*/*/Npix=6.parquet"))).num_rows
        for file in catalog.glob("*properties"):
            file.write_text(file.read_text().replace("nrows=6000", f"nrows={rows}"))
        server.asked.clear()
        assert sky.search(hats, skyweave.Cone(180, 0, 8)).count() == 0
    assert len(partitions_asked_for(server)) == (1 if has_summary else 11)


def test_a_partition_in_another_unit_than_the_first_is_refused(server, tmp_path):
    file = next(server.folder.glob("hats/catalog/dataset/Norder=0/*/Npix=6.parquet"))
    rows = pq.ParquetFile(file).read()
    place = rows.schema.get_field_index("y")
    in_radians = rows.field(place).with_metadata({"unit": "rad"})
    pq.write_table(rows.set_column(place, in_radians, rows["y"]), file)
    with skyweave.open(tmp_path / "sky") as sky:
        with pytest.raises(InvalidInput, match=r"Npix=6\.parquet describes its columns otherwise"):
            sky.search(f"{server.url}/hats", skyweave.Cone(180, 0, 1))
        with pytest.raises(InvalidInput, match="or a HATS catalog"):
            sky.search(f"{server.url}/stars.csv.gz")


NEAR = "separation_arcsec({0}.x, {0}.y, {1}, 0) < 36000"


@pytest.mark.parametrize(
    ("statement", "is_confined"),
    [
        (f"SELECT id FROM t WHERE {NEAR.format('t', 180)} AND id > 50", True),
        (
            f"SELECT id FROM t WHERE {NEAR.format('t', 180)} "
            f"UNION ALL SELECT id FROM t AS u WHERE {NEAR.format('u', 0)}",
            True,
        ),
        (f"SELECT id FROM t WHERE {NEAR.format('t', 180)} OR id < 50", False),
        (f"SELECT id FROM t WHERE NOT {NEAR.format('t', 180)}", False),
        (f"SELECT id + (SELECT count(*) FROM t) AS id FROM t WHERE {NEAR.format('t', 180)}", False),
        (f"SELECT u.id FROM t JOIN t AS u ON u.id = t.id + 1 WHERE {NEAR.format('t', 180)}", False),
        (
            "SELECT id FROM (SELECT * FROM t ORDER BY id LIMIT 3000) AS u "
            f"WHERE {NEAR.format('u', 180)}",
            False,
        ),
        (
            f"SELECT id FROM (SELECT id, x - 90 AS x, y FROM t) AS u WHERE {NEAR.format('u', 180)}",
            False,
        ),
    ],
)
def test_a_statement_asks_for_only_the_partitions_that_can_bear_on_it(
    server, tmp_path, statement, is_confined
):
    with skyweave.open(tmp_path / "sky") as sky:
        found, expected = (
            sorted(sky.sql(statement, tables={"t": table}).to_pandas().id)
            for table in (f"{server.url}/hats", whole_catalog(server)[["id", "x", "y"]])
        )
    assert found == expected and len(found) > 5
    assert (len(partitions_asked_for(server)) <= 3) == is_confined
