"""What is made from a private table is private, and an unshare that succeeds hides something."""

import itertools
import subprocess

import pytest

import skyweave
from skyweave import EVERYONE, Denied, InvalidInput, NotFound, OutcomeUnknown
from tests.cluster.ambush import Ambush
from tests.local_cluster import BINARY, Cluster, eventually

STARS = {"id": [1, 2], "ra": [10.0, 20.0], "dec": [5.0, 6.0]}
NUMBERS = itertools.count()


@pytest.fixture(scope="module")
def cluster(shared_folder):
    options = "--gateways=1", "--nodes=1", "--accept-weaker-promise"
    with shared_folder("private") as folder, Cluster(folder, *options) as cluster:
        with cluster.connect() as sky:
            sky.ingest("gaia", STARS)
        yield cluster


def connect(cluster, user, url=None, **options):
    token = cluster.token(user, "read,ingest")
    return skyweave.connect(url or cluster.description["url"], token, **options)


@pytest.fixture(scope="module")
def vera(cluster):
    return connect(cluster, "vera")


@pytest.fixture(scope="module")
def ada(cluster):
    return connect(cluster, "ada")


@pytest.fixture
def public():
    return f"pairs{next(NUMBERS)}"


@pytest.fixture
def finds(vera):
    vera.ingest(name := f"vera~finds{next(NUMBERS)}", STARS, associate=1)
    return name


def having_read(result):
    result.to_arrow()
    return result


def saved_copy(sky, table):
    sky.search(table).save(f"{table}_copy")
    return f"{table}_copy"


WAYS = {
    "search": lambda sky, table: sky.search(table),
    "objects": lambda sky, table: sky.search(f"{table}@objects"),
    "left": lambda sky, table: sky.match(table, "gaia", 1),
    "right": lambda sky, table: sky.match(STARS, table, 1),
    "saved side": lambda sky, table: sky.match(saved_copy(sky, table), "gaia", 1),
    "groups": lambda sky, table: sky.group(["gaia", table], 1),
    "count": lambda sky, table: sky.sql(f'SELECT count(*) AS n FROM "{table}"'),
    "subquery": lambda sky, table: sky.sql(
        f'SELECT * FROM gaia WHERE id IN (SELECT id FROM "{table}")'
    ),
    "columns": lambda sky, _: sky.sql("SELECT * FROM information_schema.columns"),
    "kept rows": lambda sky, table: having_read(sky.sql(f'SELECT * FROM "{table}" LIMIT 1')),
    "result as a table": lambda sky, table: sky.sql(
        "SELECT * FROM t", tables={"t": sky.search(table)}
    ),
    "result as a side": lambda sky, table: sky.match(sky.search(table), "gaia", 1),
}


@pytest.mark.parametrize("way", WAYS)
def test_a_result_of_a_private_table_is_saved_only_in_a_private_space(vera, finds, public, way):
    result = WAYS[way](vera, finds)
    with pytest.raises(Denied, match=f"private table 'vera~finds.*~{public}'"):
        result.save(public)
    assert public not in [table.name for table in vera.catalogs()]
    result.save(f"vera~{public}")
    assert vera.search(f"vera~{public}").count() == result.count()


@pytest.mark.parametrize("way", [way for way in WAYS if way not in ("saved side", "columns")])
def test_a_result_is_judged_again_when_it_is_stored(vera, finds, public, way):
    vera.share(finds, EVERYONE)
    result = WAYS[way](vera, finds)
    vera.unshare(finds, EVERYONE)
    for store in result.save, lambda name: vera.ingest(name, result):
        with pytest.raises(Denied, match="private table 'vera~finds"):
            store(public)
    assert public not in [table.name for table in vera.catalogs()]


def test_nor_is_it_published_by_an_ingest_a_friend_or_an_operator(
    cluster, vera, ada, finds, public
):
    vera.share(finds, "ada")
    for store in [
        lambda: vera.ingest(public, vera.search(finds)),
        lambda: ada.search(finds).save(public),
    ]:
        with pytest.raises(Denied, match="private table"):
            store()
    ended = cluster.operate("search", finds, "--save", public, check=False)
    assert ended.returncode and "private table" in ended.stderr


def test_sharing_with_everyone_is_what_publishes(vera, ada, finds, public):
    copy = saved_copy(vera, finds)
    with pytest.raises(Denied, match="share it with everyone first"):
        vera.rename(copy, public)
    vera.share(copy, EVERYONE)
    vera.search(copy).save(f"{public}_too")
    vera.rename(copy, public)
    assert ada.search(public).count() == ada.search(f"{public}_too").count() == 2


def test_an_old_version_of_a_table_that_has_become_private_is_private(vera, public):
    version = vera.search("gaia").save(public)
    vera.rename(public, f"vera~{public}")
    with pytest.raises(Denied, match="private table"):
        vera.search(public, at=version).save(f"{public}_again")


@pytest.mark.parametrize(
    ("shared_with", "user", "error", "words"),
    [
        (["ada"], "adda", NotFound, "still is with ada"),
        (["ada"], EVERYONE, NotFound, "still is with ada"),
        (["ada"], "vera", InvalidInput, "belongs to vera"),
        ([EVERYONE], "ada", InvalidInput, "from everyone first"),
        ([EVERYONE, "ada"], "ada", InvalidInput, "from everyone first"),
    ],
)
def test_an_unshare_that_would_hide_nothing_is_refused(
    vera, finds, shared_with, user, error, words
):
    for each in shared_with:
        vera.share(finds, each)
    with pytest.raises(error, match=words):
        vera.unshare(finds, user)
    [listed] = [table for table in vera.catalogs() if table.name == finds]
    assert set(listed.shared_with) == set(shared_with)


def test_a_public_catalog_is_unshared_only_for_writing(cluster, vera, ada, public):
    vera.ingest(public, STARS)
    vera.share(public, "bob")
    for user in EVERYONE, "ada", "bob":
        with pytest.raises(InvalidInput, match="everyone can still read it"):
            vera.unshare(public, user)
    vera.share(public, "ada", write=True)
    line = [BINARY, "unshare", public, "ada", "--url", cluster.description["url"]]
    line += ["--token", cluster.token("vera", "read,ingest")]
    assert "everyone can still read" in subprocess.check_output(line, text=True)
    with pytest.raises(Denied):
        ada.ingest(public, STARS)


def test_a_refused_unshare_still_voids_a_share_that_is_on_its_way(cluster, vera, ada, finds):
    vera.share(finds, "bob")
    ambush, ended = Ambush(cluster.processes(role="gateway")[0]["address"]), []
    ambush.set(finds, lambda: eventually(lambda: ended), holds=True, after=1)
    with connect(cluster, "vera", ambush.url) as late:
        with pytest.raises(OutcomeUnknown):
            late.share(finds, "ada", timeout=3)
        with pytest.raises(NotFound, match="still is with bob"):
            vera.unshare(finds, "ada")
        ended.append(True)
        ambush.deliver()
    ambush.close()
    with pytest.raises(NotFound):
        ada.search(finds)


@pytest.mark.parametrize("ending", ["unshare", "drop"])
def test_a_receipt_names_a_table_that_is_no_longer_shared_as_unread(
    vera, ada, finds, public, ending
):
    vera.share(finds, "ada")
    visit = {"key": "visit", "match": {finds: 1, "gaia": 1}}
    ada.ingest(public, STARS, **visit)
    vera.unshare(finds, "ada") if ending == "unshare" else vera.drop(finds)
    for receipt in ada.ingest(public, STARS, **visit), ada.submit(public, STARS, **visit).result():
        assert receipt.unread == {finds: 1} and len(receipt.matches["gaia"]) == 2
        with pytest.raises(OutcomeUnknown, match="the batch is stored"):
            receipt.matches[finds]
    assert list(ada.receipt(public, "visit").matches) == ["gaia"]
