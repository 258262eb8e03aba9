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


def errors_under(folder, remark, name="a.csv"):
    """Its errors of 200 mas reach one of the two stars of `pairs_of`, and 200 arcsec reach both."""
    (path := folder / name).write_text(
        f"# {remark}\nid,ra,dec,ra_err,dec_err,plx\n1,10.5,0.5,200,200,1\n"
    )
    return path


def pairs_of(path, error=("ra_err", "dec_err")):
    right = {"ra": [10.5, 10.51], "dec": [0.5001, 0.5]}
    return skyweave.match(path, right, sigma=3, error=error, right_error=0.001).count()


@pytest.mark.parametrize(
    "remark",
    [
        "ra_err, dec_err in mas",
        "pos. ra_err, dec_err. [mas]",
        "ra_err and dec_err are in mas",
    ],
)
def test_a_remark_gives_its_unit_to_each_error_that_it_names(tmp_path, remark):
    assert pairs_of(errors_under(tmp_path, remark)) == 1


@pytest.mark.parametrize(
    "remark",
    [
        "pmra and pmdec in arcsec/yr",
        "pmra, pmdec [arcsec / yr]",
        ",deg,deg,arcsec / yr,arcsec / yr,yr",
        "- deg deg arcsec.yr-1 arcsec.yr-1 yr",
        "pmra (arcsec yr-1), pmdec (arcsec per year)",
    ],
)
def test_a_remark_gives_its_unit_to_both_motions(tmp_path, remark):
    text = f"# {remark}\nid,ra,dec,pmra,pmdec,ref_epoch\n1,10.0,0.0,3.6,3.6,2000.0\n"
    (path := tmp_path / "a.csv").write_text(text)
    assert skyweave.match(path, {"ra": [10.01], "dec": [0.01]}, 1, at_epoch=2010).count() == 1


@pytest.mark.parametrize(
    "remark",
    [
        "ra_err, dec_err, plx [mas]",
        "ra_err and dec_err are the formal errors, in mas",
        "All errors are in milliarcseconds",
        "Units: mas for ra_err and dec_err, deg for ra and dec",
        "Units: deg for ra and dec, mas for ra_err, mas for dec_err",
        "Units: degrees, ra_err and dec_err in mas",
        "ra & dec [deg], ra_err & dec_err [mas]",
        "ra, dec, ra_err, dec_err [deg, deg, mas, mas]",
        "ra [deg] / ra_err, dec_err [mas]",
        "Units: arcsec (ra_err, dec_err), mas (plx)",
        "Units: deg (ra, dec), mas (ra_err, dec_err)",
    ],
)
def test_errors_that_a_remark_may_be_about_must_be_named_with_their_unit(tmp_path, remark):
    errors_under(tmp_path, "no remark")
    path = errors_under(tmp_path, remark, "b.csv")
    for table in path, tmp_path:
        with pytest.raises(skyweave.InvalidInput, match=r"comment.* 'ra_err:arcsec'"):
            pairs_of(table)
    assert pairs_of(path, ("ra_err:mas", "dec_err:mas")) == 1
    assert pairs_of(path, ("ra_err:arcsec", "dec_err:arcsec")) == 2
    assert skyweave.match(path, {"ra": [10.5], "dec": [0.5]}, 1).count() == 1


def test_a_later_batch_is_doubted_by_its_own_remark_alone(sky, name, tmp_path):
    path, both = errors_under(tmp_path, "errors in mas"), ("ra_err", "dec_err")
    sky.ingest(name, path, error=("ra_err:arcsec", "dec_err:arcsec"))
    with pytest.raises(skyweave.InvalidInput, match="comment"):
        sky.ingest(name, path, key="doubted", error=both)
    sky.ingest(name, errors_under(tmp_path, "no remark"), key="plain", error=both)
    assert sky.search(name).schema.field("ra_err").metadata == {b"unit": b"arcsec"}


@pytest.mark.parametrize(
    "remark",
    [
        "radius 5 arcmin",
        "errors in arcsec, plx in mas",
        "Units: degrees for ra and dec, arcsec for ra_err and dec_err, mas for plx",
        "ra_err is rough; plx in mas",
        "ra_err is rough. The plx is in mas",
        "errors of the motions in mas / yr",
        "id, ra [deg], dec [deg], ra_err, dec_err",
    ],
)
def test_a_remark_on_something_else_leaves_the_errors_alone(tmp_path, remark):
    assert pairs_of(errors_under(tmp_path, remark)) == 2


@pytest.mark.parametrize(
    ("names", "last"),
    [
        ("id,x,y,n", "Total,1.5,1.5,5"),
        ("id,ra,dec,n", "Total,1.5,1.5,5"),
        ("id,ra,dec,n", "Sum,1,2,2"),
    ],
)
def test_a_line_of_totals_that_has_more_than_sums_is_refused(select, tmp_path, names, last):
    (path := tmp_path / "a.csv").write_text(f"{names}\na,1,1,2\nb,2,2,3\n{last}\n")
    with pytest.raises(skyweave.InvalidInput, match="totals"):
        select(path).count()


@pytest.mark.parametrize(
    ("remark", "remedy"),
    [
        ("RA/Dec in radians", "unit"),
        ("R.A. and Dec. in radians", "unit"),
        ("RA, Dec. (rad)", "unit"),
        ("coords. in radians", "unit"),
        ("ra [h], dec [deg]", "unit"),
        ("ra, dec [h, deg]", "unit"),
        ("ra [hour]", "unit"),
        ("RA in hours, Per OB2 members", "unit"),
        ("Positions are B1950 and must be precessed to FK5", "frame"),
        ("Positions were not precessed from B1950 to FK5", "frame"),
        ("Units: hours for ra, degrees for dec", "unit"),
        ("radians for the positions", "unit"),
        ("deg deg h deg", "unit"),
        ("RA (HR) of HR 8799", "unit"),
        ("Positions of HR 8799 in hours", "unit"),
        ("RA and LST in hours", "unit"),
        ("Coordinates precessed from FK5 to FK4", "frame"),
        ("ra [hourangle]", "unit"),
        ("Right ascension in hours", "unit"),
        ("RA of each star, in hours", "unit"),
        ("ra, dec: FK4 B1950", "frame"),
        ("Coordinates are for B1950.0", "frame"),
    ],
)
def test_positions_that_a_remark_may_be_about_need_an_option(tmp_path, remark, remedy):
    (path := tmp_path / "a.csv").write_text(f"# {remark}\nid,ra,dec\n1,1.5,0.5\n")
    star, settled = {"ra": [1.5], "dec": [0.5]}, {"unit": "deg", "frame": "icrs"}[remedy]
    with pytest.raises(skyweave.InvalidInput, match=remedy):
        skyweave.match(path, star, 1).count()
    assert skyweave.match(path, star, 1, **{remedy: settled}).count() == 1


@pytest.mark.parametrize(
    "remark",
    [
        "RA/Dec in degrees, exposure in hours",
        "ra, dec, t [hours]",
        "positions measured for 2 hours",
        "ra, dec and H of each star",
        "ra and dec from Gaia; exposure in hours",
        "ra, dec: J2000, precessed from B1950",
        "ra, dec: ICRS (the names are B1950)",
        "RA Dec of HR 8799 comparison stars",
        "Positions from the HR catalogue",
        "Coordinates of stars in h Per",
        "RA, Dec (J2000), HA (hours), airmass",
        "Coordinates transformed from FK4 to FK5",
    ],
)
def test_a_remark_on_something_else_leaves_the_positions_alone(tmp_path, remark):
    (path := tmp_path / "a.csv").write_text(f"# {remark}\nid,ra,dec,t\n1,1.5,0.5,2\n")
    assert skyweave.match(path, {"ra": [1.5], "dec": [0.5]}, 1).count() == 1


@pytest.mark.parametrize("ra", ["01:00:00", "1h00m00s"])
def test_sexagesimal_text_may_be_said_to_be_in_hours(tmp_path, ra):
    (path := tmp_path / "a.csv").write_text(
        f"# ra, dec (h m s, d m s)\nid,ra,dec\n1,{ra},00:30:00\n"
    )
    assert skyweave.match(path, {"ra": [15.0], "dec": [0.5]}, 1).count() == 1


def test_a_listed_unit_that_is_spelt_out_is_not_passed_over(tmp_path):
    assert pairs_of(errors_under(tmp_path, ",deg,deg,milliarcsec,milliarcsec,")) == 1


@pytest.mark.parametrize("remark", ["RA in hours / Dec in degrees", "RA / Dec in radians"])
def test_a_slash_between_remarks_does_not_hide_a_unit(tmp_path, remark):
    (path := tmp_path / "a.csv").write_text(f"# {remark}\nid,ra,dec\n1,1.5,0.5\n")
    with pytest.raises(skyweave.InvalidInput, match="set unit"):
        skyweave.match(path, path, 1).count()


@pytest.mark.parametrize(
    "remark", ["position / ra_err, dec_err [mas]", "ra_err, dec_err in mas per axis"]
)
def test_only_a_time_makes_a_rate_of_a_unit(tmp_path, remark):
    assert pairs_of(errors_under(tmp_path, remark)) == 1


@pytest.mark.parametrize(
    "header",
    [
        "name,ra,dec,size,vel\n#     (deg)  (deg)  (arcmin)  (km s-1)",
        "# deg deg arcmin AB mag\nstar,ra,dec,size,vel",
        "# star ra dec size vel\n# deg deg arcmin km s-1",
        "# Units: deg, arcmin, mag, km/s, yr\nstar,ra,dec,size,vel",
        "# Units: mag, deg, rad_s, mas, yr\nid,ra,dec,size,vel",
    ],
)
def test_a_list_of_units_is_not_handed_out_for_its_length_alone(read, header):
    found = read("a.csv", f"{header}\nNGC1,150.1,30.0,2.5,1200.5\n")
    assert found["dec"].to_pylist() == [30]
    assert not any(b"unit" in (field.metadata or {}) for field in found.schema)


def test_a_list_of_the_units_that_occur_only_casts_doubts(tmp_path):
    path = errors_under(tmp_path, "units: deg, mas, mas/yr, mag")
    star = {"ra": [10.5], "dec": [0.5]}
    assert skyweave.match(path, star, 1).count() == 1
    with pytest.raises(skyweave.InvalidInput, match=r"comment.* 'ra_err:arcsec'"):
        pairs_of(path)
    assert pairs_of(path, ("ra_err:mas", "dec_err:mas")) == 1
    path = errors_under(tmp_path, "units: deg, hours, mag")
    with pytest.raises(skyweave.InvalidInput, match="set unit to 'hour'"):
        skyweave.match(path, star, 1).count()
    assert skyweave.match(path, star, 1, unit="deg").count() == 1


@pytest.mark.parametrize("comment", ["ID,RA,DEC,RAD,MAG", "   deg deg h mag", "deg,deg,hr"])
def test_a_copy_of_the_header_or_the_hours_of_a_time_leave_the_positions_alone(tmp_path, comment):
    (path := tmp_path / "a.csv").write_text(f"# {comment}\nid,ra,dec,rad,mag\n1,1.5,0.5,2,9\n")
    assert skyweave.match(path, {"ra": [1.5], "dec": [0.5]}, 1).count() == 1


def test_the_units_under_a_commented_header_hold_if_they_fit_its_position(tmp_path):
    names, row = "# star ra dec kT nH flux rate", "a 1.5 0.5 1 2 3 4"
    star = {"ra": [22.5], "dec": [0.5]}
    (path := tmp_path / "a.txt").write_text(
        f"{names}\n# -  hours  deg  keV cm-2  erg/s  ct/s\n{row}\n"
    )
    assert skyweave.match(path, star, 1).count() == 1
    path.write_text(f"{names}\n# hours deg keV cm-2 erg/s ct s-1\n{row}\n")
    with pytest.raises(skyweave.InvalidInput, match="set unit to 'hour'"):
        skyweave.match(path, star, 1).count()
