"""What hats-import writes is read rightly, and LSDB finds our pairs in what we export."""

import shutil
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import hats
import lsdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest
from dask.distributed import Client
from hats.io.validation import is_valid_collection
from hats.pixel_math import compute_spatial_index
from hats_import import CollectionArguments, pipeline_with_client

import skyweave
from skyweave import InvalidInput
from tests import brute_force
from tests.brute_force import id_pairs
from tests.local_cluster import BINARY
from tests.skies import all_sky, crowds, exists, rows_of

pytestmark = pytest.mark.filterwarnings("ignore:The inplace keyword", "ignore:Computing partitions")

LEFT = pa.concat_tables([crowds(1), all_sky(1, 50, first_id=1000)])
RIGHT = crowds(2, first_id=10_000)
RADIUS = 5

# Columns with the usual names, but not the positions.
DISGUISED = (
    RIGHT.rename_columns(["id", "α: 2000", "δ", "ra"])  # noqa: RUF001
    .append_column("dec", RIGHT["mag"])
    .append_column("band", pa.array(["g", None] * 350))
)


@pytest.fixture(scope="session")
def imported(tmp_path_factory):
    folder = tmp_path_factory.mktemp("imported")
    pq.write_table(DISGUISED, folder / "rows.parquet")
    collection = CollectionArguments(
        output_artifact_name="stars", output_path=folder, progress_bar=False
    )
    collection.catalog(
        input_file_list=[folder / "rows.parquet"],
        file_reader="parquet",
        ra_column=DISGUISED.column_names[1],
        dec_column=DISGUISED.column_names[2],
        highest_healpix_order=2,
        pixel_threshold=200,
        create_thumbnail=True,
    ).add_margin(margin_threshold=5.0, is_default=True)
    threads = {"processes": False, "n_workers": 1, "threads_per_worker": 1}
    with Client(**threads, dashboard_address=None) as client:
        pipeline_with_client(collection, client)
    assert hats.read_hats(folder / "stars/stars_5arcs").catalog_info.total_rows > 0
    return folder / "stars"


@pytest.fixture(scope="module")
def sides(stored):
    return stored(LEFT[:300], LEFT[300:]), stored(RIGHT)


@pytest.fixture(scope="module")
def exported(sky, sides, tmp_path_factory):
    """The sides have unlike partitions, so that LSDB has to align them."""
    folder = tmp_path_factory.mktemp("exported")
    for side, catalog, rows in zip(("left", "right"), sides, (140, 75), strict=True):
        sky.export(catalog, folder / side, margin=RADIUS, rows_per_partition=rows)
    return folder / "left", folder / "right"


def lsdb_pairs(left, right):
    pairs = lsdb.open_catalog(left).crossmatch(
        lsdb.open_catalog(right),
        radius_arcsec=RADIUS,
        n_neighbors=50,
        suffixes=("_left", "_right"),
        suffix_method="all_columns",
    )
    found = pairs.compute(progress_bar=False)
    return Counter(zip(found["id_left"], found["id_right"], strict=True))


@pytest.mark.parametrize("part", ["", "stars", "stars/dataset"])
def test_each_row_of_an_imported_catalog_is_ingested_once(sky, name, imported, part):
    sky.ingest(name, imported / part)
    assert rows_of(sky, name) == DISGUISED.sort_by("id")
    assert id_pairs(sky.match(LEFT, name, 2).to_arrow()) == id_pairs(
        sky.match(LEFT, RIGHT, 2).to_arrow()
    )


def test_an_imported_collection_is_matched_without_being_stored(sky, imported):
    pairs = sky.match(LEFT, imported, radius=3).to_arrow()
    brute_force.assert_same(pairs, brute_force.match(LEFT, RIGHT, 3))


@pytest.mark.parametrize("options", [{}, {"find": "mutual", "keep": "both"}])
def test_a_match_in_a_region_reads_only_the_partitions_near_it(sky, stored, tmp_path, options):
    catalog = stored(pa.concat_tables([all_sky(1, 3000, first_id=1000), crowds(1)]))
    sky.export(catalog, folder := tmp_path / "hats", rows_per_partition=100)
    # Four partitions meet at the pole, and the region lies in just one of them.
    ask = {"radius": 5, "region": skyweave.Box(1, 89, 89, 89.9999), **options}
    others = crowds(2)
    found = [sky.match(*pair, **ask) for pair in [(folder, others), (others, folder)]]
    partitions = list(folder.glob("catalog/dataset/Norder=*/*/*.parquet"))
    southern = [each for each in partitions if max(pq.read_table(each)["dec"].to_pylist()) < 0]
    assert southern
    for partition in southern:
        partition.unlink()
    for result, pair in zip(found, [(catalog, others), (others, catalog)], strict=True):
        assert id_pairs(result.to_arrow()) == id_pairs(sky.match(*pair, **ask).to_arrow()) != {}


@pytest.mark.parametrize("options", [{}, {"find": "mutual"}, {"k": 2, "find": "nearest"}])
def test_a_match_with_a_table_reads_only_the_partitions_near_its_rows(
    sky, stored, tmp_path, options
):
    catalog = stored(pa.concat_tables([all_sky(1, 3000, first_id=1000), crowds(1)]))
    sky.export(catalog, folder := tmp_path / "hats", rows_per_partition=100)
    # These lie in one of the four partitions at the pole, and have partners in the others.
    near = crowds(2).filter((pc.field("dec") > 89) & (pc.field("ra") < 90))
    whole = [sky.match(folder, near, 20, keep=keep).count() for keep in ("left", "both")]
    assert whole == [sky.match(catalog, near, 20, keep=keep).count() for keep in ("left", "both")]
    found = [sky.match(*pair, 20, **options) for pair in [(folder, near), (near, folder)]]
    nothing = sky.match(near[:0], folder, 20, **options)
    for partition in folder.glob("catalog/dataset/Norder=*/*/*.parquet"):
        if max(pq.read_table(partition)["dec"].to_pylist()) < 30:
            partition.unlink()
    assert nothing.count() == 0
    for result, pair in zip(found, [(catalog, near), (near, catalog)], strict=True):
        wanted = sky.match(*pair, 20, **options).to_arrow()
        assert id_pairs(result.to_arrow()) == id_pairs(wanted) != {}


def test_the_index_is_kept_if_it_is_to_be_the_id(sky, name, imported):
    sky.ingest(name, imported, id="_healpix_29")
    assert sky.search(name).schema.names == ["_healpix_29", *DISGUISED.column_names]


def test_a_margin_is_not_a_catalog(sky, name, imported):
    with pytest.raises(skyweave.InvalidInput, match="of type 'margin'"):
        sky.ingest(name, imported / "stars_5arcs")


def test_a_copy_that_lacks_a_partition_is_refused(sky, name, imported, tmp_path):
    copy = shutil.copytree(imported, tmp_path / "copy")
    next(copy.glob("stars/dataset/Norder=0/*/*")).unlink()
    with pytest.raises(skyweave.InvalidInput, match="its properties say 700"):
        sky.ingest(name, copy)
    assert not exists(sky, name)


def test_lsdb_finds_the_same_pairs(sky, sides, exported):
    ours = id_pairs(sky.match(*sides, RADIUS).to_arrow())
    assert lsdb_pairs(*exported) == ours
    with pytest.warns(RuntimeWarning, match="margin"):
        without_margin = lsdb_pairs(exported[0], exported[1] / "catalog")
    assert without_margin.total() < 0.9 * ours.total()


def test_a_cell_with_no_rows_has_a_margin(sky, stored, tmp_path):
    """Each pair lies across a pole or a corner, from a face in which the right side has nothing."""
    near = 90 - 1 / 3600
    left = pa.table({"id": [1, 2, 3], "ra": [225, 45, 44.9995], "dec": [near, -near, 0]})
    right = pa.table({"id": [4, 5, 6], "ra": [45, 225, 45.0005], "dec": [near, -near, 0]})
    for side, table in (("left", left), ("right", right)):
        sky.export(stored(table), tmp_path / side)
    assert lsdb_pairs(tmp_path / "left", tmp_path / "right") == {(1, 4): 1, (2, 5): 1, (3, 6): 1}


def test_an_export_is_laid_out_as_hats_says(exported):
    assert is_valid_collection(exported[1], strict=True)
    whole = pyarrow.dataset.parquet_dataset(exported[1] / "catalog/dataset/_metadata").to_table()
    assert whole.drop_columns("_healpix_29").sort_by("id") == RIGHT.sort_by("id")
    keys = compute_spatial_index(whole["ra"].to_numpy(), whole["dec"].to_numpy())
    assert whole["_healpix_29"].to_pylist() == sorted(keys)

    catalog = hats.read_hats(exported[1] / "catalog")
    assert catalog.catalog_info.total_rows == len(RIGHT)
    assert len({pixel.order for pixel in catalog.get_healpix_pixels()}) > 1
    for file in exported[1].glob("margin/dataset/*/*/*"):
        assert (np.diff(pq.read_table(file)["_healpix_29"]) >= 0).all()


def test_an_export_comes_back_as_it_was(sky, name, tmp_path):
    table = DISGUISED.rename_columns({"id": "star"})
    roles = dict(zip(("id", "ra", "dec"), table.column_names, strict=False))
    sky.ingest(name, table, **roles)
    sky.export(name, tmp_path / "out")
    sky.ingest(f"{name}_again", tmp_path / "out")
    again = next(each for each in sky.catalogs() if each.name == f"{name}_again")
    assert (again.id, again.ra, again.dec) == tuple(roles.values())
    assert sky.search(again.name).to_arrow().sort_by("star") == table.sort_by("star")


@pytest.mark.parametrize("file", ["collection", "rows.parquet"])
def test_an_older_version_can_be_exported(sky, name, tmp_path, file):
    first = sky.ingest(name, RIGHT[:400]).version
    sky.ingest(name, RIGHT[400:])
    assert sky.export(name, tmp_path / file, at=first) == skyweave.Export(
        str(tmp_path / file), first, 400
    )
    again = sky.sql("SELECT * FROM t ORDER BY id", tables={"t": tmp_path / file})
    assert again.to_arrow().to_pydict() == RIGHT[:400].sort_by("id").to_pydict()


def test_batches_that_arrive_meanwhile_are_left_out_whole(sky, name, tmp_path):
    sky.ingest(name, all_sky(0, 500))
    with ThreadPoolExecutor() as threads:
        exporting = threads.submit(sky.export, name, tmp_path / "out", rows_per_partition=20)
        for seed in range(1, 9):
            sky.ingest(name, all_sky(seed, 100, first_id=1000 * seed))
    whole = pq.read_table(tmp_path / "out/catalog/dataset", columns=RIGHT.column_names)
    assert whole.sort_by("id") == rows_of(sky, name, at=exporting.result().version)


def test_a_folder_that_is_in_use_is_left_alone(sky, sides, tmp_path):
    (tmp_path / "notes").write_text("mine")
    with pytest.raises(skyweave.InvalidInput, match="in the way"):
        sky.export(sides[0], tmp_path)
    assert [file.name for file in tmp_path.iterdir()] == ["notes"]


def test_an_export_that_fails_half_way_leaves_nothing(tmp_path):
    with skyweave.open(tmp_path / "store") as sky:
        sky.ingest("stars", pa.concat_tables([RIGHT, knot_in_the_last_face()]))
    (out := tmp_path / "out").mkdir()
    export = [BINARY, "export", "stars", out / "stars", "--store", tmp_path / "store"]
    # Only the last partition is larger than a file may be.
    limited = ["sh", "-c", 'trap "" XFSZ; ulimit -f 1000; exec "$@"', "sh", *export]
    failure = subprocess.run(limited, capture_output=True, text=True)
    assert failure.returncode != 0
    assert "Npix=11.parquet" in failure.stderr
    assert list(out.iterdir()) == []

    subprocess.run(export, check=True)
    assert len(lsdb.open_catalog(out / "stars")) == len(RIGHT) + 50_000


def knot_in_the_last_face():
    offsets = np.random.default_rng(0).uniform(0, 1, (3, 50_000))
    columns = [np.arange(50_000), 315 + offsets[0], -45 + offsets[1], offsets[2]]
    return pa.table(columns, RIGHT.column_names)


def test_half_of_a_hats_catalogs_position_does_not_go_with_another_column(sky, name, tmp_path):
    old = {"id": [1], "ra": [150.0], "dec": [20.0]}
    new = old | {"ra": [151.0], "dec": [21.0], "RAJ2000": [150.0], "DEJ2000": [20.0], "x": [150.0]}
    sky.ingest(name, new)
    sky.export(name, folder := tmp_path / "hats")
    assert sky.match(folder, old, 1, ra="RAJ2000").count() == 1
    assert sky.match(folder, old, 1, dec="DEJ2000").count() == 1
    sky.ingest(f"{name}_x", {"id": [1], "x": [151.0], "dec": [21.0], "y": [150.0]}, ra="x")
    sky.export(f"{name}_x", unusual := tmp_path / "unusual")
    for place, ra in [(folder, "x"), (unusual, "y")]:
        with pytest.raises(InvalidInput, match="name both ra and dec"):
            sky.ingest(f"{name}_again", place, ra=ra)


def test_a_catalogs_own_columns_survive_though_hats_uses_their_names(sky, name, tmp_path):
    rows = {"id": [1], "ra": [45.0], "dec": [30.0], "Npix": [77], "Dir": ["N"], "Norder": [2.5]}
    key = sky.sql("SELECT CAST(healpix(29, 45.0, 30.0) AS BIGINT)").to_arrow()[0].to_pylist()
    sky.ingest(name, rows := rows | {"_healpix_29": key})
    sky.export(name, tmp_path / "hats")
    sky.ingest(f"{name}_again", tmp_path / "hats")
    assert sky.search(f"{name}_again").to_arrow().to_pydict() == rows
    sky.ingest(name, rows | {"_healpix_29": [11]})
    with pytest.raises(InvalidInput, match="HATS needs the name '_healpix_29'"):
        sky.export(name, tmp_path / "refused")


def test_a_search_tells_a_folder_from_a_stored_catalog_that_is_named_like_a_file(tmp_path):
    with skyweave.open(tmp_path / "sky") as sky:
        sky.ingest("stars.csv", RIGHT)
        sky.export("stars.csv", tmp_path / "published")
        sky.ingest("stars.csv", LEFT)
        assert sky.search("stars.csv").count() == len(RIGHT) + len(LEFT)
        assert sky.search(tmp_path / "published").count() == len(RIGHT)
    for source, rows in [("stars.csv", len(RIGHT) + len(LEFT)), ("published", len(RIGHT))]:
        command = [BINARY, "search", source, "--store", "sky", "-o", f"{rows}.parquet"]
        subprocess.run(command, cwd=tmp_path, check=True, capture_output=True)
        assert pq.read_table(tmp_path / f"{rows}.parquet").num_rows == rows


@pytest.fixture(scope="module")
def whole_sky(tmp_path_factory):
    """A store, some rows all over the sky, and the folder that it has exported them to."""
    folder, rows = tmp_path_factory.mktemp("whole"), all_sky(7, 30_000)
    with skyweave.open(folder / "store") as store:
        store.ingest("stars", rows)
        store.export("stars", folder / "hats", rows_per_partition=1000, margin=600)
        yield store, rows, folder / "hats"


def test_the_files_of_a_margin_are_matched_though_their_rows_lie_outside_their_cells(whole_sky):
    store, _, folder = whole_sky
    files = sorted(folder.glob("margin/dataset/Norder=*/*/*.parquet"))
    path = max(files, key=lambda each: pq.read_metadata(each).num_rows)
    targets = pq.ParquetFile(path).read(["id", "ra", "dec"])
    assert store.match(targets, path, 0.01).count() == targets.num_rows > 0


def test_a_region_with_the_range_of_the_sky_in_hours_is_searched_and_matched(whole_sky):
    store, _, folder = whole_sky
    box = skyweave.Box(0, 22.5, 0, 45)
    wanted = store.search("stars", box).count()
    assert store.search(folder, box).count() == wanted > 100
    assert store.match(folder, "stars", 0.01, region=box).count() == wanted


def test_a_property_that_names_an_id_which_is_gone_is_passed_over(whole_sky, tmp_path):
    store, rows, folder = whole_sky
    copy = shutil.copytree(folder, tmp_path / "copy")
    for path in copy.rglob("*properties"):
        path.write_text(path.read_text().replace("skyweave_col_id=id", "skyweave_col_id=gone"))
    assert store.search(copy).count() == store.match(copy, "stars", 0.01).count() == rows.num_rows
