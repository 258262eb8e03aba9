"""The examples that astronomers will copy run, and print what the documents show."""

import gzip
import os
import subprocess
from pathlib import Path

import astropy.units as u
import boto3
import matplotlib.pyplot as plt
import pyarrow.parquet as pq
import pytest
from astroquery.xmatch import XMatch

import skyweave
from tests.documents.reader import ROOT, Reader
from tests.files.test_alerts import write_alerts
from tests.skies import crowds
from tests.web.clients import as_astropy


@pytest.fixture(autouse=True)
def _empty_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    for name in [name for name in os.environ if name.startswith("SKYWEAVE_")]:
        monkeypatch.delenv(name)
    yield
    plt.close("all")


@pytest.fixture
def reader():
    """One who has a store called `sky` with two catalogs, and some targets of their own."""
    targets = as_astropy(crowds(3))
    targets["name"] = [f"target {id}" for id in targets["id"]]
    for path in "targets.fits", "targets.ecsv":
        targets.write(path)
    with skyweave.open("sky") as sky, Reader(sky=sky, u=u, targets=targets) as reader:
        sky.ingest("optical", crowds(1))
        sky.ingest("infrared", crowds(2))
        yield reader


@pytest.mark.parametrize(
    "document",
    [
        "README.md",
        "docs/start/matching.md",
        "docs/start/tutorial.md",
        "docs/guides/night.md",
        "docs/guides/changing-rows.md",
        "docs/guides/regions.md",
        "docs/guides/objects.md",
        "docs/reference/motion.md",
        "docs/start/same-star.md",
    ],
)
def test_a_newcomer_needs_nothing_but_the_page(document):
    with Reader() as reader:
        reader.follow(ROOT / document)


@pytest.mark.parametrize("document", ["reference/sql.md", "guides/saving.md"])
def test_examples_on_a_store_run(reader, document):
    reader.follow(ROOT / "docs" / document)


@pytest.mark.parametrize("document", ["guides/tap.md", "guides/flight-sql.md"])
def test_examples_on_a_server_run(reader, document):
    reader.serve("skyweave serve --store sky --anonymous-read")
    reader.follow(ROOT / "docs" / document)


def test_the_examples_of_the_http_port_run(reader, monkeypatch, tmp_path):
    # They point astroquery's one client at our server, which other tests must not inherit.
    monkeypatch.setattr(XMatch, "URL", XMatch.URL)
    monkeypatch.setattr(XMatch, "_cache_location", tmp_path)
    reader.follow(ROOT / "docs/guides/web.md")


@pytest.mark.usefixtures("bucket")
def test_the_examples_of_files_run(reader):
    Path("gaia_source").mkdir()
    rows = b"source_id,ra,dec,parallax\n1,0,90,7.4\n"
    Path("gaia_source/GaiaSource_0.csv.gz").write_bytes(gzip.compress(rows))
    boto3.resource("s3").create_bucket(Bucket="survey").upload_file("targets.fits", "dr2/0.fits")
    Path("ztf_public_20240101").mkdir()
    write_alerts(Path("ztf_public_20240101/1.avro"), [1])
    Path("targets.csv").write_text("# RA in hours\nid,ra,dec\n1,12.5,0.5\n")
    reader.follow(ROOT / "docs/reference/files.md")


def test_the_examples_of_hats_run(reader):
    reader.names["sky"].export("infrared", "gaia_hats")
    pq.write_table(crowds(4), "visit.parquet")
    reader.follow(ROOT / "docs/guides/hats.md")


@pytest.mark.parametrize(
    ("example", "error"),
    [
        ("```python\nprint(1 + 1)\n```\n```text\n3\n```\n", AssertionError),
        ("```sh\necho 2\n```\n```text\n3\n```\n", AssertionError),
        ("```sh\nskyweave no-such-command\necho done\n```\n", subprocess.CalledProcessError),
        ("```bash\necho a language that would not be run\n```\n", KeyError),
    ],
)
def test_a_wrong_example_is_noticed(tmp_path, example, error):
    (page := tmp_path / "page.md").write_text(example)
    with pytest.raises(error):
        Reader().follow(page)
