"""A column of a CSV that has as many words as numbers is text, and is never silently ordered."""

import pytest

import skyweave
from tests.test_evolve import send_as_csv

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


@pytest.mark.parametrize(
    "files",
    [
        [("007", "7", "10")],
        [("+12", "9")],
        [("009", "950"), ("1200",)],
        [("009", "950"), ("010", "1200")],
        [("950", "1200"), ("009",)],
        [("1200",), ("009", "950")],
        [("10", "99"), ("007", "108")],
        [("1", "9"), ("01", "10")],
        [("98", "99"), ("100", "101"), ("007", "008")],
        [("100", "101"), ("98", "99"), ("100", ""), ("007", "008")],
        [("-12",), ("-3",), ("007",)],
        [("2" * 15,), ("0" + "1" * 15,)],
        [("1" * 16,), ("2" * 15,), ("0" + "1" * 15,)],
    ],
)
def test_numbers_of_several_widths_are_not_put_in_order_as_text(sky, name, tmp_path, files):
    for fields in files:
        send_as_csv(sky, name, tmp_path / "a.csv", *fields)
    with pytest.raises(
        skyweave.InvalidInput, match="'n' has numbers that are kept as they were written"
    ):
        sky.sql(f"SELECT max(n) FROM {name}").to_arrow()
    most = sky.sql(f"SELECT max(CAST(n AS DOUBLE)) AS n FROM {name}").to_arrow()
    assert most["n"].to_pylist() == [
        max(int(field) for fields in files for field in fields if field)
    ]


def test_codes_are_compared_only_with_codes_of_their_width(select, tmp_path):
    (path := tmp_path / "a.csv").write_text("a,b,c\n09,010,011\n")
    assert select(path, "b < c AS less").to_arrow()["less"].to_pylist() == [True]
    with pytest.raises(skyweave.InvalidInput, match=r"'a' and 'b' .* different widths"):
        select(path, "a < b").to_arrow()


@pytest.mark.parametrize("settled", [0, 2])
def test_as_text_settles_a_column_for_good(sky, name, tmp_path, settled):
    for number, grade in enumerate(["2b", "3", "4", "10"]):
        (path := tmp_path / "a.csv").write_text(f"id,ra,dec,grade\n{number},1.5,1.5,{grade}\n")
        sky.ingest(name, path, as_text="grade" if number == settled else None)
    assert sky.search(name, where="grade >= '2'").count() == 3
    assert not sky.search(name).schema.field("grade").metadata


@pytest.mark.parametrize("form", ["{} ORDER BY f", "SELECT DISTINCT f FROM ({}) q ORDER BY 1"])
def test_a_cast_to_text_lifts_the_refusal_wherever_it_stands(sky, name, tmp_path, form):
    send_as_csv(sky, name, tmp_path / "a.csv", "9", "007", "10")
    found = sky.sql(form.format(f"SELECT CAST(n AS TEXT) AS f FROM {name}")).to_arrow()
    assert found["f"].to_pylist() == ["007", "10", "9"]
    with pytest.raises(skyweave.InvalidInput, match="kept as they were written"):
        sky.sql(form.format(f"SELECT n AS f FROM {name}")).to_arrow()


# With 12 more digits, only the second file's number is too large for a double.
@pytest.mark.parametrize("more", ["", "1" * 12, "1" * 15])
def test_a_catalog_remembers_the_one_width_of_its_integers(tmp_path, more):
    for fields in [("1001", "2359"), ("",), ("9130",), ("0930",)]:
        with skyweave.open(tmp_path / "sky") as sky:
            send_as_csv(sky, "t", tmp_path / "a.csv", *(it and it + more for it in fields))
            least = sky.sql("SELECT min(n) FROM t").to_arrow()[0][0].as_py()
    assert least == "0930" + more


def test_a_key_that_is_written_twice_lends_its_cast_to_no_other(store, tmp_path):
    (path := tmp_path / "a.csv").write_text("m,n\n9,9\n007,007\n10,10\n")
    text = "SELECT CAST(m AS TEXT) c, n FROM u GROUP BY {} ORDER BY {}"
    for keys in "1, 1, 2", "2, 2, 1":
        with pytest.raises(skyweave.InvalidInput, match="'n' has numbers that are kept"):
            store.sql(text.format(keys, 2), tables={"u": path}).to_arrow()
        found = store.sql(text.format(keys, 1), tables={"u": path}).to_arrow()
        assert found["c"].to_pylist() == ["007", "10", "9"]


@pytest.mark.parametrize("first", ["NA", "--", "bright"])
@pytest.mark.parametrize(
    "later", [("9.5", "10.5", "NA"), ("9", "10", "-"), ("009", "1200"), ("9.5", "10.5", "n.d.")]
)
def test_numbers_that_join_a_column_of_text_are_not_put_in_order(sky, name, tmp_path, first, later):
    send_as_csv(sky, name, path := tmp_path / "a.csv", first)
    path.write_text("id,ra,dec,n\n" + "".join(f"7,1.5,1.5,{field}\n" for field in later))
    sky.ingest(name, path, key="later")
    assert sorted(sky.search(name).to_arrow()["n"].to_pylist()) == sorted([first, *later])
    with pytest.raises(skyweave.InvalidInput, match="both numbers and words"):
        sky.sql(f"SELECT max(n) FROM {name}").to_arrow()


@pytest.mark.parametrize(
    "files",
    [
        [("0930",), ("1001", "--")],
        [("0930", "--"), ("1001",)],
        [("1001",), ("0930", "--")],
        [("--",), ("0930",), ("1001",)],
    ],
)
def test_codes_are_still_put_in_order_if_one_is_missing(sky, name, tmp_path, files):
    for fields in files:
        send_as_csv(sky, name, tmp_path / "a.csv", *fields)
    assert sky.search(name, where="n > '0945'").count() == 1
    send_as_csv(sky, name, tmp_path / "a.csv", "099")
    with pytest.raises(skyweave.InvalidInput, match="kept as they were written"):
        sky.search(name, where="n > '0945'").count()


def test_a_fraction_is_no_code_though_it_is_as_long(sky, name, tmp_path):
    for fields in ["007", "108"], ["9.5", "NA"]:
        send_as_csv(sky, name, tmp_path / "a.csv", *fields)
    with pytest.raises(skyweave.InvalidInput, match="kept as they were written"):
        sky.sql(f"SELECT max(n) FROM {name}").to_arrow()


@pytest.mark.parametrize(("later", "known"), [(["nan", "INDEF"], 1), (["true", "NA"], 3)])
def test_a_later_file_without_numbers_leaves_words_in_order(sky, name, tmp_path, later, known):
    for fields in ["vega"], later:
        send_as_csv(sky, name, tmp_path / "a.csv", *fields)
    found = sky.sql(f"SELECT max(n) AS last, count(n) AS known FROM {name}").to_arrow()
    assert found.to_pylist() == [{"last": "vega", "known": known}]
