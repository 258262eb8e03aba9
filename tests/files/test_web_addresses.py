"""Files and HATS catalogs on a web server, which here is one of the test's own."""

import http.server
import shutil
import threading
import zlib

import numpy as np
import pytest

import skyweave
from skyweave import Denied, InvalidInput


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        path, server = self.server.folder / self.path.lstrip("/"), self.server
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
