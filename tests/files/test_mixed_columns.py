"""A column of a CSV that has as many words as numbers is text, and is never silently ordered."""

import pytest

import skyweave

ROWS = "id,ra,dec,g,r\n1,1,1,9.5,10.5\n2,2,2,100.5,20.5\n3,3,3,sat,sat\n4,4,4,sat,sat\n"


@pytest.fixture(scope="module")
def path(tmp_path_factory):
    (path := tmp_path_factory.mktemp("mixed") / "a.csv").write_text(ROWS)
    return path


@pytest.fixture(scope="module")
def store(path):
    with skyweave.open(path.parent / "sky") as sky:
        sky.ingest("t", path)
        yield sky


@pytest.mark.parametrize("where", ["g < r", "g > '20'", "g BETWEEN '5' AND r"])
def test_a_condition_does_not_compare_it_by_its_characters(store, path, where):
    with pytest.raises(skyweave.InvalidInput, match="words such as `sat`"):
        store.search("t", where=where).count()
    with pytest.raises(skyweave.InvalidInput, match="as_text"):
        store.match(path, "t", 1, where={"left": where}).count()


@pytest.mark.parametrize(
    "text",
    [
        "SELECT max(g) FROM t",
        "SELECT min(nullif(g, 'sat')) FROM u",
        "SELECT id FROM u ORDER BY g",
        "SELECT * FROM (SELECT g AS x FROM t) ORDER BY 1",
        "SELECT rank() OVER (ORDER BY g) FROM t",
        "SELECT t.id FROM t JOIN u ON t.g < u.r",
        "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.g < t.g)",
    ],
)
def test_nor_does_a_statement(store, path, text):
    with pytest.raises(skyweave.InvalidInput, match="both numbers and words"):
        store.sql(text, tables={"u": path}).to_arrow()


def test_a_number_is_noticed_after_many_words(store, tmp_path):
    (tmp_path / "a.csv").write_text("g\n" + "undetected\n" * 5000 + "9.5\n10.5\n")
    with pytest.raises(skyweave.InvalidInput, match="both numbers and words"):
        store.sql("SELECT min(g) FROM u", tables={"u": tmp_path / "a.csv"}).to_arrow()


def test_it_can_be_read_and_each_remedy_works(store, path):
    def least(value, **options):
        answer = store.sql(f"SELECT min({value}) FROM u", tables={"u": path}, **options)
        return answer.to_arrow()[0][0].as_py()

    assert store.search("t", where="g = 'sat'").to_arrow()["r"].to_pylist() == ["sat", "sat"]
    assert least("g", null="sat") == least("TRY_CAST(g AS DOUBLE)") == 9.5
    assert least("g", as_text="g") == least("CAST(g AS TEXT)") == "100.5"
