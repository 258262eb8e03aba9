"""A remark gives a column its unit only where that is plain, and a line of totals is no star."""

import pytest

import skyweave


@pytest.mark.parametrize(
    "remark",
    [
        "ra, dec, err (deg, deg, arcsec)",
        "units of ra, dec, err: deg, deg, arcsec",
        "err in arcsec (the original has err in mas)",
    ],
)
def test_an_error_does_not_take_a_unit_that_is_meant_for_something_else(tmp_path, remark):
    (path := tmp_path / "a.csv").write_text(f"# {remark}\nid,ra,dec,err\n1,10.5,0.5,0.2\n")
    right = {"ra": [10.5, 10.5], "dec": [0.5001, 0.51]}
    assert skyweave.match(path, right, sigma=3, error="err", right_error=0.001).count() == 1


@pytest.mark.xfail(reason="docs/known-issues.md lists it")
def test_a_line_of_totals_that_also_has_means_is_refused(tmp_path):
    (path := tmp_path / "a.csv").write_text("id,ra,dec,n\na,1,1,2\nb,2,2,3\nTotal,1.5,1.5,5\n")
    with pytest.raises(skyweave.InvalidInput, match="totals"):
        skyweave.match(path, path, 1).count()
