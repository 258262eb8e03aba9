"""The ways to an answer on the disk. Each returns what is there, as another's reader finds it."""

import subprocess
import time
from fnmatch import fnmatch

import pyarrow.csv
import pyarrow.parquet as pq
from astropy.table import Table

import skyweave
from tests.audit.web import collection
from tests.audit.web.record import ENDLESS_SECONDS
from tests.audit.web.services import Refused
from tests.web.console.browser import Console

MARGIN_ARCSEC, ROWS_PER_PARTITION = 30, 8000
OLDER_FILE = b"an older file"


def write(ending, use):
    question, path = use.question, _path(use, ending)
    options = {"timeout": use.call.timeout_seconds}
    with skyweave.connect(use.url, token=use.token) as sky:
        if question.right:
            sides = question.left, question.right, question.radius_arcsec
            result = sky.match(*sides, find=question.find, **options)
        else:
            region = question.cone and skyweave.Cone(*question.cone)
            result = sky.search(question.left, region, **options)
        use.call.version = result.version
        use.call.claimed_rows = result.write(path, **options)
    return _read(use, path)


def export(endings, use):
    ending = use.pick(endings)
    path = _path(use, ending)
    options = {} if ending else {"margin": MARGIN_ARCSEC, "rows_per_partition": ROWS_PER_PARTITION}
    with skyweave.connect(use.url, token=use.token) as sky:
        made = sky.export(use.question.left, path, timeout=use.call.timeout_seconds, **options)
    use.call.version, use.call.claimed_rows = made.version, made.rows
    return _read(use, path)


def killed_export(use):
    """The command is killed at some moment after its first rows, unless it has finished."""
    path, use.call.may_fail = use.folder / f"answer{use.pick(['', '', '.fits'])}", True
    use.litter = ".skyweave-*.partial"
    line = [use.binary, "export", use.question.left, path, "--url", use.url, "--token", use.token]
    if not path.suffix:
        line += [f"--margin={MARGIN_ARCSEC}", f"--rows-per-partition={ROWS_PER_PARTITION}"]
    line += [f"--timeout={use.call.timeout_seconds}"]
    with subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        while process.poll() is None and not use.call.has_begun:
            time.sleep(0.005)
        time.sleep(10 ** use.random.uniform(-2, 0))
        process.kill()
    if process.returncode and not path.exists():
        raise Refused(f"exit {process.returncode}")
    return _read(use, path)


def download(use):
    question, page = use.question, Console(use.browser(), use.folder)
    use.tap.is_counting = False
    try:
        page.open(use.site)
        page.start_match(question.left, question.right, radius_arcsec=question.radius_arcsec)
        if " pairs in" not in (outcome := page.outcome()):
            raise Refused(outcome)
        use.call.claimed_rows = int(outcome.split()[0].replace(",", ""))
        use.tap.is_counting = True
        page.find("#match-download").click()
        deadline = time.monotonic() + ENDLESS_SECONDS
        while not page.files():
            if (outcome := page.text("#match-outcome")).startswith("No file was saved"):
                raise Refused(outcome)
            assert time.monotonic() < deadline, f"no file, and the page says: {outcome}"
            time.sleep(0.1)
        # The browser takes the name with an empty file, and then moves the whole one there.
        while list(use.folder.glob("*.crdownload")):
            time.sleep(0.1)
    finally:
        page.browser.get("about:blank")
    return _read(use, *page.files())


def leftovers(folder, older, litter):
    """What is in the folder of a call that failed, other than it was before."""
    names = [path.name for path in folder.iterdir() if path != older]
    if older and not (older.exists() and older.read_bytes() == OLDER_FILE):
        names.append(f"a changed {older.name}")
    return [name for name in names if not fnmatch(name, litter)]


def _path(use, ending):
    path = use.folder / f"answer{ending}"
    if ending and use.random.random() < 0.5:
        path.write_bytes(OLDER_FILE)
        use.older = path
    return path


def _read(use, path):
    use.call.ended, use.call.answer = time.monotonic(), use.TAKEN
    if path.is_dir():
        version = int(collection.properties(path / "catalog")["skyweave_version"])
        use.call.flaws = list(collection.flaws(path, MARGIN_ARCSEC))
        use.call.flaws += [f"it says version {version}"] * (use.call.version not in (None, version))
        use.call.version = version
        return Table(collection.rows_of(path))
    if path.suffix == ".parquet":
        return pq.read_table(path)
    if path.suffix == ".csv":
        return pyarrow.csv.read_csv(path)
    formats = {".fits": "fits", ".vot": "votable", ".ecsv": "ascii.ecsv"}
    return Table.read(path, format=formats[path.suffixes[0]])
