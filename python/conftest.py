"""What the examples in the package's docstrings take for granted."""

import astropy.units as u
import pytest

import skyweave

OPTICAL = {
    "id": [1, 2, 3],
    "ra": [10.0, 120.0, 240.0],
    "dec": [20.0, -45.0, 80.0],
    "mag": [18.5, 20.25, 17.0],
}
INFRARED = {"id": [11, 12], "ra": [10.0, 120.0], "dec": [20.0001, -45.0004]}


@pytest.fixture(autouse=True)
def _examples(doctest_namespace, tmp_path):
    with skyweave.open(tmp_path / "examples") as sky:
        sky.ingest("optical", OPTICAL)
        sky.ingest("infrared", INFRARED)
        doctest_namespace.update(skyweave=skyweave, sky=sky, u=u, folder=tmp_path)
        yield
