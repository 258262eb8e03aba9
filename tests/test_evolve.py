"""A catalog's columns change without losing a value, and old versions keep their own."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pytest

import skyweave
from skyweave import Conflict, InvalidInput
from tests.local_cluster import BINARY


def star(number, **columns):
    """One row, a tenth of an arcsecond from the one before."""
    values = {
        name: value if isinstance(value, pa.Array) else [value] for name, value in columns.items()
    }
    return pa.table({"id": [number], "ra": [10.0], "dec": [number / 36_000], **values})


def typed(value, kind):
    return pa.array([value], kind)


def column(sky, name, which, **options):
    return sky.search(name, **options).to_arrow().sort_by("id")[which]


def test_columns_are_added_and_left_out_only_when_that_is_asked_for(sky, name):
    first = sky.ingest(name, star(1, mag=20.5)).version
    for other in [star(2, mag=1.0, band="g"), star(2)]:
        with pytest.raises(InvalidInput, match=r"no column '(band|mag)'.*evolve"):
            sky.ingest(name, other)
    sky.ingest(name, star(2, band="g", mag=21.5), evolve=True)
    sky.ingest(name, star(3), evolve=True)
    with pytest.raises(InvalidInput, match="no column 'band'"):
        sky.ingest(name, star(4, mag=22.5))
    with pytest.raises(InvalidInput, match="no column 'dec'"):
        sky.ingest(name, star(4).drop_columns("dec"), evolve=True)

    assert column(sky, name, "mag").to_pylist() == [20.5, 21.5, None]
    assert column(sky, name, "band").to_pylist() == [None, "g", None]
    assert sky.search(name, where="band IS NULL").count() == 2
    assert sky.search(name, at=first).to_arrow() == star(1, mag=20.5)
    assert sky.sql(f"SELECT * FROM {name}", at=first).to_arrow() == star(1, mag=20.5)
    assert sky.sql(f"SELECT count(band) AS n FROM {name}").to_arrow()["n"].to_pylist() == [1]
    with pytest.raises(InvalidInput, match="band"):
        sky.sql(f"SELECT band FROM {name}", at=first).to_arrow()
    for radius in [1, 60]:
        pairs = sky.match(name, name, radius, columns="band").to_arrow().to_pylist()
        assert {(of["left_id"], of["left_band"], of["right_band"]) for of in pairs} == {
            (1, None, "g"),
            (1, None, None),
            (2, "g", None),
        }


@pytest.mark.parametrize(
    ("old", "new", "both"),
    [
        (typed(-5, pa.int16()), typed(2**40, pa.int64()), pa.int64()),
        (typed(2**40, pa.int64()), typed(-5, pa.int8()), pa.int64()),
        (typed(200, pa.uint8()), typed(-100, pa.int8()), pa.int16()),
        (typed(0.1, pa.float32()), typed(0.1, pa.float64()), pa.float64()),
        (typed(2**31 - 1, pa.int32()), typed(0.5, pa.float32()), pa.float64()),
        (typed(2**53, pa.int64()), typed(0.5, pa.float64()), pa.float64()),
        (pa.array([Decimal("12.5")]), pa.array([Decimal("0.125")]), pa.decimal128(5, 3)),
        (typed([1], pa.list_(pa.int8())), pa.array([[2**40]]), pa.list_(pa.int64())),
    ],
)
def test_a_type_is_widened_and_keeps_every_value(sky, name, old, new, both):
    first = sky.ingest(name, star(1, x=old)).version
    with pytest.raises(InvalidInput, match=r"column 'x' is .*evolve"):
        sky.ingest(name, star(2, x=new))
    sky.ingest(name, star(2, x=new), evolve=True)
    sky.ingest(name, star(3, x=old), evolve=True)
    assert column(sky, name, "x").type == both
    assert column(sky, name, "x").to_pylist() == [each[0].as_py() for each in (old, new, old)]
    assert column(sky, name, "x", at=first).combine_chunks() == old


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (2**53 + 1, 0.5),
        (0.5, 2**53 + 1),
        (1, "one"),
        ("one", 1),
        (0.5, "half"),
        (True, 1),
        (-1, typed(2**63, pa.uint64())),
        ([1], 1),
        ({"a": 1}, {"a": "one"}),
        (typed(1, pa.timestamp("s")), typed(1, pa.timestamp("ns"))),
    ],
)
def test_a_change_that_could_lose_a_value_is_refused_and_applies_nothing(sky, name, old, new):
    sky.ingest(name, star(1, x=old))
    with pytest.raises(InvalidInput, match="column 'x'"):
        sky.ingest(name, star(2, added=1.0, x=new), evolve=True)
    assert sky.search(name).to_arrow() == star(1, x=old)


def test_a_column_whose_nulls_would_be_huge_is_refused(sky, name):
    sky.ingest(name, star(1))
    with pytest.raises(InvalidInput, match="'image' would add over 4 KiB"):
        sky.ingest(name, star(2, image=typed(bytes(10**6), pa.binary(10**6))), evolve=True)


def test_alerts_gain_and_lose_fields(sky, name):
    old = {"magpsf": 18.5, "history": [{"jd": 1.0}]}
    new = {"drb": 0.9, "history": [{"jd": 2.0, "rbversion": "t17"}]}
    first = sky.ingest(name, star(1, candidate=old)).version
    with pytest.raises(InvalidInput, match="column 'candidate'"):
        sky.ingest(name, star(2, candidate=new))
    sky.ingest(name, star(2, candidate=new), evolve=True)
    sky.ingest(name, star(3, candidate=old), evolve=True)
    filled = {"magpsf": 18.5, "history": [{"jd": 1.0, "rbversion": None}], "drb": None}
    assert column(sky, name, "candidate").to_pylist() == [filled, {"magpsf": None, **new}, filled]
    assert column(sky, name, "candidate", at=first).to_pylist() == [old]


@pytest.mark.parametrize("nothing", [None, float("nan")])
@pytest.mark.parametrize("value", [1.5, "ceres", True, [1, 2]])
def test_a_column_of_nulls_takes_the_first_type_that_it_is_given(sky, name, nothing, value):
    def send(number, x):
        return sky.ingest(name, pd.DataFrame([{"id": number, "ra": 1.0, "dec": 2.0, "x": x}]))

    for number, x in enumerate([nothing, nothing, value, nothing]):
        send(number, x)
    assert column(sky, name, "x").to_pylist() == [None, None, value, None]
    with pytest.raises(InvalidInput, match="column 'x'"):
        send(5, b"bytes")


def test_the_items_of_empty_lists_take_a_type_too(sky, name):
    for number, x in enumerate([[], [1.5], []]):
        sky.ingest(name, star(number, x=x))
    assert column(sky, name, "x").to_pylist() == [[], [1.5], []]


@pytest.mark.parametrize("is_load", [False, True])
@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        (["", "3.5", ""], [None, 3.5, None]),
        (["3", "3.5", "4"], [3.0, 3.5, 4.0]),
        (["3.5", "---", "NA"], [3.5, None, None]),
        (["", "true", ""], [None, True, None]),
        (["12", "B7", "13"], ["12", "B7", "13"]),
    ],
)
def test_a_type_that_was_guessed_from_csv_gives_way(sky, name, tmp_path, is_load, fields, expected):
    def send(number):
        path = tmp_path / f"{number}.csv"
        path.write_text(f"id,ra,dec,x\n{number},10.5,20.5,{fields[number]}\n")
        where = {"key": "load", "part": (number, 3)} if is_load else {"key": str(number)}
        return sky.ingest(name, path, **where).version

    versions = [send(number) for number in range(3)]
    assert column(sky, name, "x").to_pylist() == expected
    assert [send(number) for number in range(3)] == ([versions[-1]] * 3 if is_load else versions)


def test_guessed_ids_become_text_and_old_receipts_keep_their_numbers(sky, name, tmp_path):
    def send(key, *ids):
        path = tmp_path / f"{key}.csv"
        path.write_text("id,ra,dec\n" + "".join(f"{each},10.5,20.5\n" for each in ids))
        return sky.ingest(name, path, key=key, match=name, radius=1).matches[name]

    first = send("a", 1, 2)
    assert sorted(send("b", "B")["right_id"].to_pylist()) == ["1", "2"]
    assert send("a", 1, 2) == first == sky.receipt(name, "a").matches[name]
    assert first["left_id"].to_pylist() == [1]
    assert sky.search(name, where="id = '2'").count() == 1


@pytest.mark.parametrize("fields", [("---", "12"), ("12", "---"), ("1.5", "word"), ("word", "1.5")])
def test_numbers_do_not_become_text_for_the_sake_of_one_file(sky, name, tmp_path, fields):
    for number, field in enumerate(fields):
        (tmp_path / f"{number}.csv").write_text(f"id,ra,dec,x\n{number},10.5,20.5,{field}\n")
    sky.ingest(name, tmp_path / "0.csv")
    with pytest.raises(InvalidInput, match="column 'x'"):
        sky.ingest(name, tmp_path / "1.csv")


def test_padded_digits_keep_their_zeros_in_a_column_of_text(sky, name, tmp_path):
    def send(key, *fields):
        rows = "".join(f"{key},10.5,20.5,{field}\n" for field in fields)
        (tmp_path / "a.csv").write_text(f"id,ra,dec,x\n{rows}")
        return sky.ingest(name, tmp_path / "a.csv", key=key).version

    padded = "009", "1200", "950"
    first = send("1", "9", "1200")
    send("2", "B7")
    later = send("3", *padded)
    assert sorted(column(sky, name, "x", where="id = 3").to_pylist()) == list(padded)
    assert (send("1", "9", "1200"), send("3", *padded)) == (first, later)


def test_the_command_evolves_and_replaces(tmp_path):
    for name, text in {"a": "id,ra,dec\n1,1.5,2.5\n", "b": "id,ra,dec,x\n2,1.5,2.5,7\n"}.items():
        (tmp_path / f"{name}.csv").write_text(text)

    def ingest(name, *options):
        line = [BINARY, "ingest", "stars", f"{name}.csv", "--store", "sky", *options]
        return subprocess.run(line, cwd=tmp_path, capture_output=True).returncode

    assert [ingest("a", "--key", "a"), ingest("b")] == [0, 2]
    assert [ingest("b", "--evolve", "--replaces", "a"), ingest("a", "--key", "c", "--evolve")] == [
        0,
        0,
    ]
    assert ingest("a", "--key", "c") == 0
    with skyweave.open(tmp_path / "sky") as sky:
        assert column(sky, "stars", "x").to_pylist() == [None, 7]


def test_a_guess_does_not_give_way_where_that_would_change_a_value(sky, name, tmp_path):
    (tmp_path / "a.csv").write_text(f"id,ra,dec,x\n1,10.5,20.5,{2**53 + 1}\n")
    sky.ingest(name, tmp_path / "a.csv")
    with pytest.raises(InvalidInput, match="column 'x'"):
        sky.ingest(name, star(2, x=0.5))


@pytest.mark.parametrize("evolve", [False, True])
def test_a_batch_from_before_a_change_still_gets_its_receipt(sky, name, evolve):
    def send(table):
        return sky.ingest(name, table, key="old", match=name, radius=1, evolve=evolve)

    sky.ingest(name, star(0, x=typed(1, pa.int32())))
    first = send(old := star(1, x=typed(7, pa.int32())))
    sky.ingest(name, star(2, x=0.5, y="new"), evolve=True)
    again = send(old)
    assert (again.version, again.matches[name]) == (first.version, first.matches[name])
    for other in [star(1, x=typed(8, pa.int32())), star(1, x="7"), star(1, x=7.0, y="new")]:
        with pytest.raises(Conflict):
            send(other)


def test_senders_that_add_columns_at_once_all_succeed(sky, name):
    def send(number):
        table = star(number, **{f"own{number % 8}": number, "shared": 0.5})
        return sky.ingest(name, table, key=str(number), evolve=True).version

    with ThreadPoolExecutor(16) as pool:
        # Each is sent twice at once, and none finds a catalog there.
        versions = list(pool.map(send, [number // 2 for number in range(32)]))
    assert versions[::2] == versions[1::2] == [send(number) for number in range(16)]
    for own in range(8):
        expected = [number if number % 8 == own else None for number in range(16)]
        assert column(sky, name, f"own{own}").to_pylist() == expected


def test_a_load_finishes_though_the_columns_change_around_it(sky, name):
    sky.ingest(name, star(0))
    send = {"key": "load", "evolve": True}
    before = sky.ingest(name, star(1, a=typed(1, pa.int8())), part=(0, 2), **send).version
    assert sky.search(name).to_arrow().column_names == ["id", "ra", "dec"]
    sky.ingest(name, star(2, b="night"), evolve=True)
    last = sky.ingest(name, star(3, c=True, a=1000), part=(1, 2), **send).version
    rows = sky.search(name).to_arrow().sort_by("id").drop_columns(["id", "ra", "dec"])
    assert rows.to_pydict() == {
        "b": [None, None, "night", None],
        "a": [None, 1, None, 1000],
        "c": [None, None, None, True],
    }
    assert sky.search(name, at=before).to_arrow() == star(0)
    assert sky.ingest(name, star(1, a=typed(1, pa.int8())), part=(0, 2), **send).version == last


def test_a_load_whose_column_another_sender_has_taken_is_told_what_to_do(sky, name):
    sky.ingest(name, star(0))
    sky.ingest(name, star(1, x=1.5), key="load", part=(0, 2), evolve=True)
    sky.ingest(name, star(2, x="text"), evolve=True)
    with pytest.raises(InvalidInput, match=r"column 'x'.*retract it"):
        sky.ingest(name, star(3, x=2.5), key="load", part=(1, 2), evolve=True)
    assert sky.search(name).count() == 2


@pytest.mark.parametrize(
    ("later", "similar", "options"),
    [
        ("x\n2,1.5,2.5,0.5", "x\n1,1.5,2.5,7.5", []),
        ("x\nB2,1.5,2.5,B7", "x\n1,1.5,2.5,07", []),
        ("x,y\n2,1.5,2.5,8,9", "x,y\n1,1.5,2.5,7,9", ["--evolve"]),
    ],
)
def test_the_command_knows_rows_that_came_before_a_change(tmp_path, later, similar, options):
    def ingest(text, *more):
        (tmp_path / "rows.csv").write_text(f"id,ra,dec,{text}\n")
        line = [BINARY, "ingest", "stars", "rows.csv", "--store", "sky", *options, *more]
        return subprocess.run(line, cwd=tmp_path, capture_output=True, text=True)

    first = "x\n1,1.5,2.5,7"
    assert [ingest(first, "--key", "first").returncode, ingest(later).returncode] == [0, 0]
    assert "has had these rows since version 1, with the key 'first'" in ingest(first).stderr
    # The first batch's columns could hold this row only by dropping a part of it.
    assert ingest(similar).returncode == 0
    with skyweave.open(tmp_path / "sky") as sky:
        assert sky.search("stars").count() == 3


def send_as_csv(sky, name, path, *fields, heading="n"):
    rows = "".join(f"{row},1.5,1.5,{field}\n" for row, field in enumerate(fields))
    path.write_text(f"id,ra,dec,{heading}\n{rows}")
    return sky.ingest(name, path).version


@pytest.mark.parametrize(
    "files",
    [
        [("9", "100"), ("bad", "worse")],
        [("bad", "worse"), ("9", "100")],
        [("bad",), ("9", "100.0", "bad", "worse")],
    ],
)
def test_words_and_numbers_from_different_files_are_not_put_in_order(sky, name, tmp_path, files):
    first, _ = (send_as_csv(sky, name, tmp_path / "a.csv", *fields) for fields in files)
    for statement in [f"SELECT max(n) FROM {name}", f"SELECT id FROM {name} ORDER BY n"]:
        assert len(sky.sql(statement, at=first).to_arrow()) > 0
        with pytest.raises(InvalidInput, match="both numbers and words"):
            sky.sql(statement).to_arrow()
    with pytest.raises(InvalidInput, match="both numbers and words"):
        sky.search(name, where="n > '20'").count()
    assert sky.search(name, where="n = '9'").count() == 1
    most = sky.sql(f"SELECT max(TRY_CAST(n AS DOUBLE)) AS n FROM {name}")
    assert most.to_arrow()["n"].to_pylist() == [100]


@pytest.mark.parametrize(("heading", "later"), [("n", "worse"), ("n", ""), ("name", "12")])
def test_words_alone_and_names_are_still_put_in_order(sky, name, tmp_path, heading, later):
    for field in ["bad", later]:
        send_as_csv(sky, name, tmp_path / "a.csv", field, heading=heading)
    assert sky.search(name, where=f"{heading} BETWEEN 'a' AND 'c'").count() == 1


@pytest.mark.parametrize("codes", [("0930", "1001"), ("1001", "0930")])
def test_padded_codes_from_different_files_are_still_put_in_order(sky, name, tmp_path, codes):
    for code in codes:
        send_as_csv(sky, name, tmp_path / "a.csv", code)
    assert sky.search(name, where="n >= '0945'").count() == 1


def test_floats_that_were_all_null_still_take_fractions_after_whole_numbers(sky, name):
    for number, x in enumerate([pa.nulls(1, pa.float64()), 18, 19, 18.5]):
        sky.ingest(name, star(number, x=x))
    assert column(sky, name, "x").to_pylist() == [None, 18, 19, 18.5]


def test_floats_that_were_all_null_give_way_to_long_ids(sky, name):
    sky.ingest(name, star(1, gaia_id=pa.nulls(1, pa.float64())))
    sky.ingest(name, star(2, gaia_id=2**62 + 1))
    assert column(sky, name, "gaia_id").to_pylist() == [None, 2**62 + 1]


@pytest.mark.parametrize("nest", [lambda x: {"mag": x}, lambda x: [x], lambda x: [{"a": [x]}]])
@pytest.mark.parametrize("order", [1, -1], ids=["rising", "falling"])
def test_inner_integers_become_floats_unless_that_would_round_one(sky, name, nest, order):
    values = [nest(18), nest(18.5)][::order]
    for number, value in enumerate(values):
        sky.ingest(name, star(number, x=value), evolve=True)
    assert column(sky, name, "x").to_pylist() == values
    first, second = [nest(2**53 + 1), nest(18.5)][::order]
    sky.ingest(f"{name}_long", star(1, x=first))
    with pytest.raises(InvalidInput, match="column 'x'"):
        sky.ingest(f"{name}_long", star(2, x=second), evolve=True)


def test_a_whole_magnitude_joins_floats_beside_a_long_id(sky, name):
    values = [{"candid": 2**62 + 1, "mag": mag} for mag in (18.5, 18)]
    for number, value in enumerate(values):
        sky.ingest(name, star(number, x=value))
    assert column(sky, name, "x").to_pylist() == values
