"""The HTTP services draw the boundary of a region just where SQL does."""

import pytest
import pyvo

import skyweave
from tests.skies import around_a_point
from tests.web.clients import pyvo_cone, pyvo_tap
from tests.web.sites import Site, serve


@pytest.fixture(scope="module")
def ring(tmp_path_factory):
    folder = tmp_path_factory.mktemp("ring")
    with skyweave.open(folder) as sky:
        sky.ingest("ring", around_a_point())
        with serve(folder, "--anonymous-read") as served:
            yield Site(served["http"], None, sky)


def test_cone_search_and_contains_reach_as_far_as_the_distance_that_adql_reports(ring):
    tap = pyvo_tap(ring)
    reported = tap.run_sync("SELECT DISTANCE(POINT(ra, dec), POINT(10, 0)) AS d FROM ring")["d"]
    for nearer, radius in enumerate(sorted(map(float, reported))):
        inside = f"SELECT id FROM ring WHERE 1 = CONTAINS(POINT(ra, dec), CIRCLE(10, 0, {radius}))"
        assert len(tap.run_sync(inside)) == nearer + 1
        assert len(pyvo_cone(ring, "ring", 10, 0, radius)) == nearer + 1


def test_adql_refuses_a_polygon_that_goes_round_twice(ring):
    polygon = f"POLYGON({', '.join(['9, -1, 11, -1, 10, 1'] * 2)})"
    with pytest.raises(pyvo.DALQueryError, match="crosses or touches itself"):
        pyvo_tap(ring).run_sync(
            f"SELECT id FROM ring WHERE 1 = CONTAINS(POINT(ra, dec), {polygon})"
        )
