"""Values in one unit never come back under the label of another, by whatever way they were sent."""

import pandas as pd
import pyarrow as pa
import pytest
from astropy.table import Table

from skyweave import InvalidInput


def fluxes(unit):
    table = pa.table({"id": [1], "ra": [1.0], "dec": [1.0], "flux": [5.0]})
    flux = table.field("flux").with_metadata({"unit": unit})
    return table.cast(table.schema.set(3, flux))


def stream(*units):
    batches = (fluxes(unit).to_batches()[0] for unit in units)
    return pa.RecordBatchReader.from_batches(fluxes(units[0]).schema, batches)


def test_the_batches_of_a_stream_may_respell_a_unit_but_not_change_it(sky, name):
    with pytest.raises(InvalidInput, match=r"`flux` in 'mJy'.* in 'Jy'; convert"):
        sky.ingest(name, stream("Jy", "mJy"))
    with pytest.raises(InvalidInput, match=r"`flux` in 'mJy'.* in 'Jy'; convert"):
        sky.sql("SELECT flux FROM t", tables={"t": stream("Jy", "mJy")}).to_arrow()
    assert sky.ingest(name, stream("Jy / sr", "Jy.sr**-1")).rows == 2


def test_a_stream_whose_schema_has_no_unit_takes_none(sky, name):
    with pytest.raises(InvalidInput, match=r"`flux` in 'Jy'.* no unit"):
        sky.ingest(name, stream("", "Jy", "mJy"))


@pytest.mark.parametrize("is_load", [False, True])
def test_a_column_that_began_without_a_unit_never_holds_two(sky, name, is_load):
    def send(number, unit):
        where = {"key": "load", "part": (number, 3)} if is_load else {"key": str(number)}
        return sky.ingest(name, fluxes(unit), **where)

    send(0, "")
    with pytest.raises(InvalidInput, match=r"'flux' is in 'm?Jy'"):
        send(1, "Jy")
        send(2, "mJy")


def test_a_column_without_a_unit_takes_the_first_that_it_is_given(sky, name):
    before = sky.ingest(name, fluxes("")).version
    sky.ingest(name, fluxes("Jy"))
    sky.ingest(name, fluxes(""))
    assert sky.search(name).to_astropy()["flux"].unit == "Jy"
    assert sky.search(name, at=before).to_astropy()["flux"].unit is None


def test_a_repeat_gets_its_receipt_though_it_now_names_a_unit(sky, name):
    first = sky.ingest(name, fluxes(""), key="a")
    assert sky.ingest(name, fluxes("Jy"), key="a").version == first.version


def test_the_parts_of_a_load_may_respell_a_unit_but_not_change_it(sky, name):
    sky.ingest(name, fluxes("Jy / sr"), key="load", part=(0, 2))
    with pytest.raises(InvalidInput, match="'flux' is in 'mJy / sr'"):
        sky.ingest(name, fluxes("mJy / sr"), key="load", part=(1, 2))
    sky.ingest(name, fluxes("Jy sr-1"), key="load", part=(1, 2))
    assert sky.search(name).count() == 2


@pytest.mark.parametrize("ending", ["parquet", "fits", "ecsv"])
def test_the_files_of_a_folder_may_not_differ_in_unit(sky, name, tmp_path, ending):
    for stem, unit in [("a", None), ("b", "Jy"), ("c", "mJy")]:
        table = Table(fluxes("").to_pydict(), units={"flux": unit})
        table.write(tmp_path / f"{stem}.{ending}")
    with pytest.raises(InvalidInput, match=rf"c\.{ending} is mJy there but Jy in .*b\.{ending}"):
        sky.ingest(name, tmp_path)


def test_the_periods_of_pandas_may_not_differ_in_frequency(sky, name, tmp_path):
    def seen(frequency):
        period = pd.Period("2020-01-01", frequency)
        return pd.DataFrame({"id": [1], "ra": [1.0], "dec": [1.0], "seen": [period]})

    for frequency in "DM":
        seen(frequency).to_parquet(tmp_path / f"{frequency}.parquet")
    with pytest.raises(InvalidInput, match="freq"):
        sky.ingest(name, tmp_path)
    sky.ingest(name, seen("D"))
    with pytest.raises(InvalidInput, match="freq"):
        sky.ingest(name, seen("M"))
    sky.ingest(name, tmp_path / "D.parquet", key="again")
    assert list(map(str, sky.search(name).to_pandas()["seen"])) == ["2020-01-01"] * 2


@pytest.mark.parametrize("form", [pd.DataFrame, dict, lambda frame: pa.table(frame).to_reader()])
def test_nor_may_periods_that_are_categories(sky, name, form):
    def seen(frequency):
        periods = pd.Categorical([pd.Period("2020-01-01", frequency), None])
        return form(pd.DataFrame({"id": [1, 2], "ra": 1.0, "dec": 1.0, "seen": periods}))

    sky.ingest(name, seen("D"))
    with pytest.raises(InvalidInput, match="freq"):
        sky.ingest(name, seen("M"))
    assert sorted(map(str, sky.search(name).to_pandas()["seen"])) == ["2020-01-01", "NaT"]


def test_a_union_of_periods_has_plain_counts_if_their_frequencies_differ(sky):
    def both(*frequencies):
        frames = (pd.DataFrame({"seen": [pd.Period("1970-02-01", each)]}) for each in frequencies)
        statement = "SELECT seen FROM a UNION ALL SELECT seen FROM b ORDER BY 1"
        union = sky.sql(statement, tables=dict(zip("ab", frames, strict=True)))
        return list(map(str, union.to_pandas()["seen"]))

    assert both("M", "M") == ["1970-02", "1970-02"]
    assert both("M", "D") == ["1", "31"]


def alerts(unit, is_in_a_list):
    """A flux inside a struct, as an alert has it, or inside a list of structs."""
    kind, value = pa.struct([pa.field("flux", pa.float64(), metadata=unit and {"unit": unit})]), {}
    column = pa.array([[value]], pa.list_(kind)) if is_in_a_list else pa.array([value], kind)
    return pa.table({"id": [1], "ra": [1.0], "dec": [1.0], "candidate": column})


@pytest.mark.parametrize("first", ["Jy", None])
@pytest.mark.parametrize("is_in_a_list", [False, True])
@pytest.mark.parametrize("evolve", [False, True])
def test_a_field_inside_a_column_keeps_one_unit_too(sky, name, first, is_in_a_list, evolve):
    for key, unit in enumerate([first, "Jy", None]):
        sky.ingest(name, alerts(unit, is_in_a_list), key=str(key), evolve=evolve)
    with pytest.raises(InvalidInput, match="'mJy', but the catalog's is in 'Jy'"):
        sky.ingest(name, alerts("mJy", is_in_a_list), evolve=evolve)
    assert sky.ingest(name, alerts(first, is_in_a_list), key="0").rows == 1
    assert sky.search(name).count() == 3
