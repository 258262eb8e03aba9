"""Avro files that are shaped as the alerts of ZTF and Rubin are."""

import subprocess
import sys
from pathlib import Path

import fastavro
import pyarrow as pa
import pytest

import skyweave
from skyweave import InvalidInput

STARS = {"ra": [10.0, 11.0, 12.0], "dec": [20.0] * 3}


def record(name, /, **fields):
    fields = [{"name": name, "type": kind, "doc": name} for name, kind in fields.items()]
    return {"type": "record", "name": name, "namespace": "alerts", "fields": fields}


def write_alerts(path, numbers, detection="candidate", codec="null"):
    source = record("source", candid="long", ra="double", dec="double", magpsf=["float", "null"])
    schema = record(
        "alert",
        objectId="string",
        **{detection: source},
        earlier=["null", {"type": "array", "items": "alerts.source"}],
        diaObject=["null", record("object", ra="double", dec="double")],
        cutout=["null", "bytes"],
    )
    alerts = [
        {
            "objectId": f"ZTF{number}",
            detection: (
                seen := {
                    "candid": number + 2**60,
                    "ra": 10.0 + number % 300,
                    "dec": 20.0,
                    "magpsf": None,
                }
            ),
            "earlier": [seen] * (number % 3) or None,
            "diaObject": {"ra": 100.0, "dec": 0.0} if number else None,
            "cutout": bytes(range(200)),
        }
        for number in numbers
    ]
    with path.open("wb") as file:
        fastavro.writer(file, schema, alerts, codec=codec)
    return alerts


@pytest.mark.parametrize("detection", ["candidate", "diaSource"])
def test_a_folder_of_alerts_is_matched_by_their_detections(tmp_path, detection):
    for number in range(3):
        write_alerts(tmp_path / f"{number}.avro", [number], detection)
    pairs = skyweave.match(tmp_path, STARS, 1).to_arrow().sort_by("right_id")
    assert pairs["left_id"].to_pylist() == ["ZTF0", "ZTF1", "ZTF2"]
    pairs = skyweave.match(
        tmp_path, STARS, 1, id=f"{detection}.candid", where=f"{detection}.ra > 11"
    )
    assert pairs.to_arrow()["left_id"].to_pylist() == [2**60 + 2]


@pytest.mark.parametrize("codec", ["null", "deflate"])
def test_alerts_are_stored_whole_and_later_batches_need_not_name_their_fields(tmp_path, codec):
    alerts = [
        write_alerts(tmp_path / f"{n}.avro", range(n, n + 400), codec=codec) for n in (0, 400, 800)
    ]
    with skyweave.open(tmp_path / "sky") as sky:
        sky.ingest("alerts", tmp_path / "0.avro", id="candidate.candid")
        sky.ingest("alerts", tmp_path / "400.avro")
        command = [Path(sys.executable).with_name("skyweave"), "ingest", "alerts", "800.avro"]
        subprocess.run([*command, "--store=sky"], cwd=tmp_path, check=True, capture_output=True)
        stored = sky.search("alerts").to_arrow().sort_by("candidate.candid")
    assert stored.select(list(alerts[0][0])).to_pylist() == [
        each for some in alerts for each in some
    ]


def test_a_position_in_a_null_structure_is_missing(tmp_path):
    alerts = pa.Table.from_pylist(write_alerts(tmp_path / "a.avro", range(3)))
    names = {"ra": "diaObject.ra", "dec": "diaObject.dec"}
    for table in (tmp_path / "a.avro", alerts):
        with pytest.raises(InvalidInput, match=r"row 0.*'diaObject\.ra'"):
            len(skyweave.match(table, STARS, 1, **names))
        assert (
            len(skyweave.match(table, {"ra": [100], "dec": [0]}, 1, skip_invalid=True, **names))
            == 2
        )


@pytest.mark.parametrize("lost", [1, 16, 300, 20_000])
def test_a_file_of_alerts_that_is_cut_short_is_refused(tmp_path, lost):
    write_alerts(path := tmp_path / "a.avro", range(400))
    path.write_bytes(path.read_bytes()[:-lost])
    with pytest.raises(InvalidInput, match="truncated"):
        len(skyweave.match(path, STARS, 1))


@pytest.mark.parametrize("damage", ["zeros at the end", "a hole", "a record too few"])
def test_a_damaged_block_is_refused(tmp_path, damage):
    write_alerts(path := tmp_path / "a.avro", range(20))
    data = bytearray(path.read_bytes())
    if damage == "a record too few":
        data[data.index(data[-16:]) + 16] -= 2
    else:
        data[-2000 : -16 if damage == "a hole" else None] = bytes(2000 - 16 * (damage == "a hole"))
    path.write_bytes(data)
    command = [Path(sys.executable).with_name("skyweave"), "match", path, path, "--radius=1"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert done.returncode == 2 and "a block does not" in done.stderr


def test_a_record_may_be_defined_under_its_full_name_as_rubins_are(tmp_path):
    alerts = write_alerts(tmp_path / "a.avro", range(3), "diaSource")
    with (tmp_path / "a.avro").open("rb") as old, (tmp_path / "b.avro").open("wb") as new:
        fastavro.writer(new, fastavro.parse_schema(fastavro.reader(old).writer_schema), alerts)
    assert b'"name": "alerts.source"' in (tmp_path / "b.avro").read_bytes()
    assert len(skyweave.match(tmp_path / "b.avro", STARS, 1)) == 3


@pytest.mark.parametrize("codec", ["null", "deflate"])
@pytest.mark.parametrize(
    ("of_mag", "blocks"), [("null", [2]), (["null", "double"], [0, 1, 0, 1, 0])]
)
def test_an_empty_field_or_block_is_no_damage(select, tmp_path, codec, of_mag, blocks):
    kinds, row = {"id": "long", "mag": of_mag, "ra": "double"}, {"id": 1, "mag": None, "ra": 1.5}
    fields = [{"name": name, "type": kind} for name, kind in kinds.items()]
    with open(path := tmp_path / "a.avro", "wb") as out:
        writer = fastavro.write.Writer(
            out, {"type": "record", "name": "a", "fields": fields}, codec
        )
        for count in blocks:
            for _ in range(count):
                writer.write(row)
            writer.dump()
    found = select(path).to_arrow()
    assert (found.column_names, found.to_pylist()) == (list(row), [row, row])
