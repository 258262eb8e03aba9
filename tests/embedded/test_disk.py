"""A disk that fills up or loses data gives an error or an exact account, never a wrong answer."""

import mmap
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager, suppress

import astropy.units as u
import mocpy
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import skyweave
from tests import brute_force
from tests.embedded import child
from tests.local_cluster import BINARY, eventually
from tests.skies import all_sky, crowds, heavy_visit, rows_of
from tests.web.sites import serve

FULL_DISK = """
    import resource
    from tests.skies import all_sky

    sky = skyweave.open(arguments[0])
    resource.setrlimit(resource.RLIMIT_FSIZE, (int(arguments[1]), resource.RLIM_INFINITY))
    try:
        {}
    except skyweave.Unavailable as error:
        print(error)
"""


@pytest.mark.parametrize(
    ("rows", "limit_bytes", "file"), [(100_000, 200_000, ".pack"), (1, 8192, "ledger")]
)
def test_an_ingest_on_a_full_disk_applies_nothing(tmp_path, rows, limit_bytes, file):
    before = all_sky(1, 100)
    skyweave.open(tmp_path).ingest("stars", before)
    ingest = f"sky.ingest('stars', all_sky(2, {rows}), key='large')"
    message = child.run(FULL_DISK.format(ingest), tmp_path, limit_bytes)
    assert "disk" in message
    assert file in message
    with skyweave.open(tmp_path) as sky:
        assert rows_of(sky, "stars") == before
        sky.ingest("stars", all_sky(2, rows), key="large")
        assert sky.search("stars").count() == 100 + rows


@pytest.mark.parametrize("file", ["stars.parquet", "stars.csv"])
def test_a_write_on_a_full_disk_leaves_no_file(tmp_path, file):
    skyweave.open(tmp_path / "store").ingest("stars", all_sky(1, 100_000))
    write = "sky.search('stars').write(arguments[2])"
    message = child.run(FULL_DISK.format(write), tmp_path / "store", 100_000, tmp_path / file)
    assert "disk is full" in message
    assert file in message
    assert [path.name for path in tmp_path.iterdir()] == ["store"]


def test_a_store_is_served_though_its_first_server_met_a_full_disk(tmp_path):
    skyweave.open(tmp_path).close()
    line = ["sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$0" serve --store "$1"', BINARY, tmp_path]
    assert "secrets" in subprocess.run(line, capture_output=True, text=True).stderr
    with serve(tmp_path, "--listen=127.0.0.1:0") as served:
        assert not skyweave.connect(served["url"], served["token"]).catalogs()


@contextmanager
def mounted(folder, *what):
    if subprocess.run(["mount", *what, folder]).returncode:
        pytest.skip("it needs the right to mount")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


SMALL_DISK = "-t", "tmpfs", "-o", "size=12m", "disk"


def test_an_opening_frees_garbage_though_there_is_no_room_to_write_to_the_ledger(tmp_path):
    with mounted(tmp_path, *SMALL_DISK):
        with skyweave.open(tmp_path) as sky:
            sky.ingest("stars", all_sky(1, 100))
            sky.ingest("mistake", all_sky(2, 10_000))
            sky.expire(sky.drop("mistake"))
        with pytest.raises(OSError, match="No space"):
            (tmp_path / "filler").write_bytes(bytes(20 << 20))
        with skyweave.open(tmp_path) as sky:
            sky.ingest("stars", all_sky(3, 100))
            assert len(sky.search("stars").to_arrow()) == 200


def test_a_store_that_is_full_of_its_own_garbage_frees_it_while_it_is_open(tmp_path):
    def is_stored():
        try:
            return sky.ingest("stars", rows, key="again")
        except skyweave.Unavailable as error:
            assert "full" in str(error)

    with mounted(tmp_path, *SMALL_DISK), skyweave.open(tmp_path) as sky:
        sky.ingest("stars", rows := all_sky(1, 170_000))
        sky.expire(sky.drop("stars"))
        assert not is_stored()
        # So few tries add too few entries for the store to be tidied in the usual way.
        eventually(is_stored, within_seconds=60, every_seconds=5.5)


def flip_bits(pack):
    """Damages every column, and spares the directory and the 24 bytes after it."""
    data = np.fromfile(pack, np.uint8)
    directory_bytes = int.from_bytes(data[-24:-16].tobytes(), "little")
    data[: -24 - directory_bytes] ^= 1
    data.tofile(pack)


DAMAGE = {
    "deleted": lambda pack: pack.unlink(),
    "truncated": lambda pack: pack.write_bytes(pack.read_bytes()[:-100]),
    "flipped": flip_bits,
}
LEFT, RIGHT = crowds(1), crowds(2)


@pytest.fixture(params=[(side, how) for side in ("left", "right") for how in DAMAGE], ids=str)
def damaged(request, tmp_path):
    """A store in which one side's rows about the north pole cannot be read."""
    side, how = request.param
    tables, is_polar = {"left": LEFT, "right": RIGHT}, pc.field("dec") > 89
    with skyweave.open(tmp_path, rows_per_cell=50) as sky:
        for name, table in tables.items():
            sky.ingest(name, table.filter(~is_polar) if name == side else table)
        sound = set(tmp_path.glob("segments/*.pack"))
        sky.ingest(side, tables[side].filter(is_polar))
    for pack in set(tmp_path.glob("segments/*.pack")) - sound:
        DAMAGE[how](pack)
    return skyweave.open(tmp_path)


def test_every_way_of_reading_damaged_data_fails(damaged, tmp_path):
    pairs = damaged.match("left", "right", radius=3)
    file = tmp_path / "pairs.parquet"
    for read in (
        pairs.to_arrow,
        pairs.count,
        lambda: list(pairs.batches()),
        lambda: pairs.write(file),
    ):
        with pytest.raises(skyweave.Unavailable, match="segments"):
            read()
    assert not file.exists()
    with pytest.raises(pa.ArrowException, match="segments"):
        pa.table(pairs)


def test_a_partial_answer_lacks_exactly_what_it_says_is_missing(damaged):
    pairs = damaged.match("left", "right", radius=3, keep="left", allow_partial=True)
    missing = mocpy.MOC.from_depth29_ranges(29, np.array(pairs.missing, dtype=np.uint64))
    assert pairs.missing_moc == missing
    assert f"{100 * missing.sky_fraction:.3g}% of the sky is missing" in pairs._repr_html_()
    ra, dec = LEFT["ra"].to_numpy(), LEFT["dec"].to_numpy()
    is_missing = missing.contains_lonlat(ra * u.deg, dec * u.deg)
    assert (is_missing == (dec > 89)).all()
    expected = brute_force.match(LEFT.filter(~is_missing), RIGHT, 3, keep="left")
    brute_force.assert_same(pairs.to_arrow(), expected)
    assert pairs.count() == len(expected)


def test_a_partial_answer_is_not_taken_for_a_whole_table(damaged):
    pairs = damaged.match("left", "right", 3, columns=["left.ra", "left.dec"], allow_partial=True)
    roles, star = {"id": "left_id", "ra": "left_ra", "dec": "left_dec"}, LEFT[:1]
    for use in (
        lambda table: damaged.sql("SELECT * FROM t", tables={"t": table}).count(),
        lambda table: damaged.match(table, star, 1, find="nearest", keep="left", **roles).count(),
        lambda table: damaged.ingest("copy", table, **roles).rows,
    ):
        with pytest.raises(skyweave.InvalidInput, match=r"partial result.*to_arrow"):
            use(pairs)
        assert use(pairs.to_arrow()) == pairs.count() > 0
    whole = damaged.search("copy", allow_partial=True)
    assert damaged.sql("SELECT * FROM t", tables={"t": whole}).count() == pairs.count()


@pytest.mark.parametrize("how", ["overwritten", "emptied"])
def test_damage_after_a_first_read_is_an_error_and_spares_what_was_read(tmp_path, how):
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", {"id": [1], "ra": [10.0], "dec": [20.5]})
        (pack,) = tmp_path.glob("segments/*.pack")
        before = sky.search("stars").to_arrow()
        changed = pack.read_bytes().replace(np.float64(20.5).tobytes(), np.float64(21.5).tobytes())
        with pack.open("r+b") as file:
            file.write(changed) if how == "overwritten" else file.truncate(0)
        with pytest.raises(skyweave.Unavailable, match="segments"):
            sky.search("stars").to_arrow()
        assert before["dec"].to_pylist() == [20.5]


def test_damage_that_leaves_no_trace_on_the_file_is_an_error(tmp_path):
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", {"id": [1], "ra": [10.0], "dec": [20.5]})
        (pack,) = tmp_path.glob("segments/*.pack")
        with pack.open("r+b") as file, mmap.mmap(file.fileno(), 0) as bytes_:
            # Once a mapped page is dirty, writing to it changes none of the file's times.
            place = bytes_.find(np.float64(20.5).tobytes())
            bytes_[place] ^= 0
            assert sky.search("stars").to_arrow()["dec"].to_pylist() == [20.5]
            bytes_[place] ^= 1
            with pytest.raises(skyweave.Unavailable, match="checksum"):
                sky.search("stars").to_arrow()


def test_a_query_away_from_the_damage_is_whole(damaged):
    # A damaged cell may be a whole northern face, and those reach the equator.
    pairs = damaged.match("left", "right", radius=3, region=skyweave.Box(0, 360, -90, -1))
    expected = brute_force.match(LEFT.filter(pc.field("dec") <= -1), RIGHT, 3)
    brute_force.assert_same(pairs.to_arrow(), expected)


def test_a_query_that_only_comes_near_the_damage_is_whole(damaged):
    pairs = damaged.match("left", "right", radius=3, region=skyweave.Cone(0, 0, 1))
    ra, dec = pc.field("ra"), pc.field("dec")
    at_origin = LEFT.filter(((ra < 1) | (ra > 359)) & (dec > -1) & (dec < 1))
    brute_force.assert_same(pairs.to_arrow(), brute_force.match(at_origin, RIGHT, 3))


CUT_SHORT_WHILE_MATCHING = """
    import contextlib, faulthandler, os, pathlib, threading, time
    import numpy as np

    folder, rows = pathlib.Path(arguments[0]), 200_000
    ra, dec = np.random.default_rng(1).random((2, rows)) * 5
    sky = skyweave.open(folder)
    sky.ingest("stars", {"id": np.arange(rows), "ra": ra, "dec": dec})
    expected = sky.match("stars", "stars", 60).count()
    if arguments[1] == "faulthandler":
        faulthandler.enable()
    packs = {pack: pack.read_bytes() for pack in folder.glob("segments/*.pack")}

    def harm():
        for _ in range(100):
            for pack in packs:
                os.truncate(pack, 0)
            time.sleep(0.005)
            for pack, contents in packs.items():
                pack.write_bytes(contents)
            time.sleep(0.01)

    harming = threading.Thread(target=harm)
    harming.start()
    while harming.is_alive():
        with contextlib.suppress(skyweave.Unavailable):
            assert sky.match("stars", "stars", 60).count() == expected
    assert sky.match("stars", "stars", 60).count() == expected
"""


@pytest.mark.parametrize("other_handler", ["none", "faulthandler"])
def test_a_program_survives_its_packs_being_cut_short_during_a_match(tmp_path, other_handler):
    child.run(CUT_SHORT_WHILE_MATCHING, tmp_path, other_handler)


BUS_ERROR_OF_ITS_OWN = """
    import faulthandler, mmap, tempfile

    faulthandler.enable()
    with skyweave.open(arguments[0]) as sky, tempfile.TemporaryFile() as file:
        sky.ingest("stars", {"id": [1], "ra": [10.0], "dec": [20.5]})
        sky.search("stars").to_arrow()
        file.truncate(4096)
        mapping = mmap.mmap(file.fileno(), 0)
        file.truncate(0)
        mapping[0]
"""


def test_a_bus_error_in_a_programs_own_mapping_is_not_hidden_from_it(tmp_path):
    program = child.start(BUS_ERROR_OF_ITS_OWN, tmp_path)
    _, errors = program.communicate(timeout=120)
    assert program.returncode == -signal.SIGBUS
    assert "Bus error" in errors


def test_a_folder_that_cannot_be_looked_at_is_not_called_something_else(tmp_path):
    # A link to itself gives an error even to root.
    (tmp_path / "sky").symlink_to("sky")
    with pytest.raises(skyweave.Unavailable, match="levels of symbolic links"):
        skyweave.open(tmp_path / "sky")


def test_an_open_store_that_is_full_takes_batches_again_once_old_ones_have_expired(tmp_path):
    others = []

    def is_taken():
        """Each has its own catalog, so it leaves no garbage whose collection would make room."""
        name = f"other_{len(others)}"
        with suppress(skyweave.Unavailable, skyweave.OutcomeUnknown):
            others.append(sky.ingest(name, heavy_visit(0, 1, 1000), key="only", timeout=2))
            return True

    with mounted(tmp_path, "-t", "tmpfs", "-o", "size=200m", "disk"):
        with skyweave.open(tmp_path) as sky:
            for night in range(4):
                visits = [heavy_visit(16 * night + field, 16, 500) for field in range(16)]
                sky.ingest("visits", pa.concat_tables(visits))
                if night == 2:
                    last_of_the_old = time.time()
                    time.sleep(3)
            sky.ingest("mistake", all_sky(1, 10))
            sky.expire(sky.drop("mistake"))
        # That garbage has this opening merge the nights, so no segment has only old rows.
        with skyweave.open(tmp_path) as sky:
            size = f"remount,size={shutil.disk_usage(tmp_path).used * 6 // 5}"
            subprocess.run(["mount", "-o", size, tmp_path], check=True)
            while is_taken():
                pass

            sky.retain("visits", days=(time.time() - last_of_the_old) / 86_400)
            eventually(lambda: sky.batches("visits")[2].retracted)
            sky.expire(sky.retain("visits", days=None))
            eventually(is_taken, within_seconds=90)
            left = sum(batch.rows for batch in sky.batches("visits") if not batch.retracted)
            ids = sky.search("visits", columns=["id"]).to_arrow()["id"]
            assert np.array_equal(np.sort(ids), np.arange(32_000 - left, 32_000))
