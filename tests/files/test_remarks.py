"""Free text never supplies a unit or a frame. It only casts a doubt, which must be settled."""

import fastavro
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from astropy.io import fits, votable
from astropy.table import Table

import skyweave


def saved_with(remark, form, folder, ra):
    """A table of one star that has this remark, in the place that its format has for one."""
    star, path = {"id": [1], "ra": [ra], "dec": [0.5]}, folder / f"a.{form.split()[0]}"
    table = Table(star, meta={"comments": [remark]})
    if form == "astropy column":
        table.meta, table["ra"].meta = {}, {"note": remark}
    if form.startswith("astropy"):
        return table
    if form == "csv":
        path.write_text(f"# {remark}\nid,ra,dec\n1,{ra},0.5\n")
    elif form == "csv footer":
        path.write_text(f"id,ra,dec\n1,{ra},0.5\n# {remark}\n")
    elif form == "tbl":
        table.write(path, format="ipac")
    elif form in ("ecsv", "fits", "parquet"):
        table.write(path)
    elif form in ("fits card", "fits primary"):
        both = fits.HDUList([fits.PrimaryHDU(), fits.table_to_hdu(Table(star))])
        if form == "fits card":
            both[1].header.comments["TTYPE2"] = remark
        else:
            both[0].header["HISTORY"] = remark
        both.writeto(path)
    elif form == "parquet note":
        pq.write_table(pa.table(star, metadata={"comment": remark}), path)
    elif form == "vot":
        document = votable.from_table(Table(star))
        document.get_first_table().description = remark
        document.to_xml(str(path))
    elif form == "avro":
        fields = [{"name": name, "type": "double", "doc": remark} for name in ("ra", "dec")]
        inner = {"type": "record", "name": "detection", "fields": fields}
        schema = {"type": "record", "name": "a", "fields": [{"name": "candidate", "type": inner}]}
        with path.open("wb") as file:
            fastavro.writer(file, schema, [{"candidate": {"ra": ra, "dec": 0.5}}])
    return path


FORMS = ["astropy", "csv", "csv footer", "tbl", "ecsv", "fits", "fits card", "fits primary"]
FORMS += ["parquet", "parquet note", "vot", "avro", "astropy column"]


def count(table, ra, dec=0.5, **options):
    return skyweave.match(table, {"ra": [ra], "dec": [dec]}, 1, **options).count()


@pytest.mark.parametrize("form", FORMS)
def test_hours_in_any_format_need_an_option(tmp_path, form):
    table = saved_with("RA in hours", form, tmp_path, 12.5)
    with pytest.raises(skyweave.InvalidInput, match="set unit to 'hour'"):
        count(table, 12.5)
    assert count(table, 187.5, unit="hour") == count(table, 12.5, unit="deg") == 1


@pytest.mark.parametrize("form", FORMS)
def test_a_frame_in_any_format_needs_an_option(tmp_path, form):
    table = saved_with("Positions are B1950", form, tmp_path, 187.5)
    with pytest.raises(skyweave.InvalidInput, match="set frame to 'icrs'"):
        count(table, 187.5)
    assert count(table, 187.5, frame="icrs") == 1


@pytest.mark.parametrize("form", FORMS)
def test_values_that_rule_a_unit_out_are_read(tmp_path, form):
    assert count(saved_with("hours and radians", form, tmp_path, 359.0), 359.0) == 1


def test_radians_may_be_negative_and_a_declination_may_rule_them_out(tmp_path):
    (path := tmp_path / "a.csv").write_text("# in radians\nra,dec\n-1.0,0.5\n")
    with pytest.raises(skyweave.InvalidInput, match="set unit to 'rad'"):
        count(path, 359.0)
    path.write_text("# in radians\nra,dec\n-1.0,30.5\n")
    assert count(path, 359.0, 30.5) == 1


def test_each_file_of_a_folder_is_judged_by_its_own_values(tmp_path):
    (tmp_path / "a.csv").write_text("ra,dec\n1.5,0.5\n")
    (tmp_path / "b.csv").write_text("# exposures in hours\nra,dec\n187.5,0.5\n")
    assert count(tmp_path, 1.5) == 1
    (tmp_path / "c.csv").write_text("# RA in hours\nra,dec\n12.5,0.5\n")
    with pytest.raises(skyweave.InvalidInput, match="set unit to 'hour'"):
        count(tmp_path, 1.5)


def test_a_later_batch_and_a_statement_are_judged_too(sky, name, tmp_path):
    cone = "SELECT id FROM t WHERE separation_arcsec({}, 187.5, 0.5) < 1"
    harmless = saved_with("exposures in hours", "csv", tmp_path, 187.5)
    sky.ingest(name, harmless)
    assert sky.sql(cone.format("ra, dec"), tables={"t": harmless}).count() == 1
    assert not sky.search(name).schema.field("ra").metadata
    for remark, ra, settled in [("hours", 12.5, "15 * ra, dec"), ("FK4", 187.5, "1 * ra, 1 * dec")]:
        path = saved_with(remark, "csv", tmp_path, ra)
        with pytest.raises(skyweave.InvalidInput, match=f"speaks of {remark}"):
            sky.ingest(name, path, key=remark)
        with pytest.raises(skyweave.InvalidInput, match=f"speaks of {remark}"):
            sky.sql(cone.format("ra, dec"), tables={"t": path}).count()
        assert sky.sql(cone.format(settled), tables={"t": path}).count() == 1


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
        ("RA in hours / Dec in degrees", "unit"),
        ("RA in hours; multiply by 15 to convert to degrees", "unit"),
        ("ra and dec from Gaia; exposure in hours", "unit"),
        ("RA (hh.hhh)", "unit"),
        ("ra, dec: J2000, precessed from B1950", "frame"),
        ("Equinox : 1950.0", "frame"),
        ("equinox=1975", "frame"),
        ("(1950.0)", "frame"),
        ("Table 2 1950.0 positions", "frame"),
        ("FK-4 system", "frame"),
        ("mean equinox of date", "frame"),
        ("RA(1950) Dec(1950)", "frame"),
        ("coordinates: galactic", "frame"),
        ("galactic", "frame"),
        ("These are Galactic longitudes and latitudes", "frame"),
        ("frame = ecliptic", "frame"),
        ("RA HR, DEC DEG", "unit"),
        ("RA/15", "unit"),
        ("Coordinate system: ecliptic heliocentric", "frame"),
        ("Reference frame: Galactic IAU 1958", "frame"),
        ("RA and Dec (Mean 1950)", "frame"),
        ("RA Dec Eqx 1950", "frame"),
        ("Radio positions Precessed 1950", "frame"),
        ("RA Decl 1975", "frame"),
        ("EQUINOX =      1.950000000E+03", "frame"),
        ("EPOCH = 1.95D+03 / of the coordinates", "frame"),
        ("Equinox: JNow", "frame"),
        ("Equinox: that of the observation", "frame"),
        ("Coordinates precessed to 2027.0", "frame"),
        ("Coordinates are Galactic unless noted", "frame"),
        ("in the Galactic reference frame", "frame"),
        ("Right Ascension (1950)", "frame"),
        ("B1950 positions near PSR B1855+09", "frame"),
    ],
)
def test_positions_that_a_remark_may_be_about_need_an_option(tmp_path, remark, remedy):
    (path := tmp_path / "a.csv").write_text(f"# {remark}\nid,ra,dec\n1,1.5,0.5\n")
    star, settled = {"ra": [1.5], "dec": [0.5]}, {"unit": "deg", "frame": "icrs"}[remedy]
    with pytest.raises(skyweave.InvalidInput, match=remedy):
        skyweave.match(path, star, 1).count()
    assert skyweave.match(path, star, 1, **{remedy: settled}).count() == 1


@pytest.mark.parametrize(
    "head",
    [
        "# ra, dec and H of each star\nid,ra,dec,t",
        "# RA Dec of HR 8799 comparison stars\nid,ra,dec,t",
        "# Galactic globular clusters, 1950 of them\nid,ra,dec,t",
        "# Positions from plates taken 1950-1958\nid,ra,dec,t",
        "# Harris 1975\nid,ra,dec,t",
        "# Equinox: 2000.0\nid,ra,dec,t",
        "# EQUINOX = 2.000000000E+03\nid,ra,dec,t",
        "# EPOCH = 2000.0 / equinox of the coordinates\nid,ra,dec,t",
        "# AB system, corrected for Galactic extinction\nid,ra,dec,t",
        "# ICRS coordinates of Galactic novae\nid,ra,dec,t",
        "# Field of MAXI J1900-2455 (PSR B1855+09)\nid,ra,dec,t",
        "# Coordinates from SIMBAD, types from Smith (1975)\nid,ra,dec,t",
        "# Positions from Smith et al. 1975\nid,ra,dec,t",
        "# ID,RA,DEC,RAD\nid,ra,dec,rad",
        "# with galactic coordinates\nid,ra,dec,GLON",
        "# precessed from B1950\nid,RAJ2000,DEJ2000,t",
        "# exposures in hours\nid,ra,dec,t\n,deg,deg,h",
    ],
)
def test_other_words_and_what_a_table_declares_leave_no_doubt(tmp_path, head):
    (path := tmp_path / "a.csv").write_text(f"{head}\n1,1.5,0.5,2\n")
    assert count(path, 1.5) == 1


@pytest.mark.parametrize(
    ("column", "other", "usual"),
    [
        ("Equinox", 1950, 2000),
        ("equinox", "B1950", "J2000"),
        ("epoch", 1950.0, 1991.25),
        ("frame", "galactic", "icrs"),
    ],
)
def test_a_column_may_give_each_row_another_frame(tmp_path, column, other, usual):
    (path := tmp_path / "a.csv").write_text(f"ra,dec,{column}\n187.5,0.5,{other}\n")
    in_memory = pa.table({"ra": [187.5], "dec": [0.5], column: [other]})
    for table in [path] if column == "epoch" else [path, in_memory, in_memory.to_reader()]:
        with pytest.raises(skyweave.InvalidInput, match="set frame to 'icrs'"):
            count(table, 187.5)
    assert count(path, 187.5, frame="icrs") == 1
    path.write_text(f"ra,dec,{column}\n187.5,0.5,{usual}\n")
    assert count(path, 187.5) == 1


@pytest.mark.parametrize("ra", ["01:00:00", "1h00m00s"])
def test_sexagesimal_text_may_be_said_to_be_in_hours(tmp_path, ra):
    (path := tmp_path / "a.csv").write_text(
        f"# ra, dec (h m s, d m s)\nid,ra,dec\n1,{ra},00:30:00\n"
    )
    assert skyweave.match(path, {"ra": [15.0], "dec": [0.5]}, 1).count() == 1


@pytest.mark.parametrize(
    ("head", "remedy", "ra"),
    [
        ("# RA and Dec in dd:mm:ss\nid,ra,dec", {"unit": "deg"}, 10.5),
        ("id,RA_deg,Dec_deg", {"unit": "deg"}, 10.5),
        ("id,ra,dec,V\n,(B1950),(B1950),(mag)", {"frame": "icrs"}, 157.5),
    ],
)
def test_sexagesimal_text_is_doubted_too(tmp_path, head, remedy, ra):
    row = "1,10:30:00,00:30:00" + ",9.5" * head.count("(mag)")
    (path := tmp_path / "a.csv").write_text(f"{head}\n{row}\n")
    with pytest.raises(skyweave.InvalidInput, match=f"set {next(iter(remedy))} to"):
        count(path, ra)
    assert count(path, ra, **remedy) == 1


def test_the_name_of_a_sexagesimal_ra_may_give_it_degrees(tmp_path):
    (path := tmp_path / "a.csv").write_text("RA (dd:mm:ss),Dec (dd:mm:ss)\n10:30:00,00:30:00\n")
    assert count(path, 10.5) == 1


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
        ",deg,deg,milliarcsec,milliarcsec,",
        "ra_err, dec_err in mas per axis",
        "uncertainties are in degrees",
        "deg deg deg deg",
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
    "remark", ["ra and dec in degrees", "errors in arcsec", "errors of the motions in mas / yr"]
)
def test_the_usual_units_leave_the_errors_alone(tmp_path, remark):
    assert pairs_of(errors_under(tmp_path, remark)) == 2


@pytest.mark.parametrize(
    "remark",
    [
        "pmra and pmdec in arcsec/yr",
        ",deg,deg,arcsec / yr,arcsec / yr,yr",
        "- deg deg arcsec.yr-1 arcsec.yr-1 yr",
        "motions are in arcseconds per century",
        'pm in "/yr',
    ],
)
def test_motions_that_a_remark_may_be_about_must_be_named_with_their_unit(tmp_path, remark):
    text = f"# {remark}\nid,ra,dec,pmra,pmdec,ref_epoch\n1,10.0,0.0,3.6,3.6,2000.0\n"
    (path := tmp_path / "a.csv").write_text(text)
    with pytest.raises(skyweave.InvalidInput, match="'pmra:mas/yr'"):
        count(path, 10.01, 0.01, at_epoch=2010)
    assert count(path, 10.01, 0.01, at_epoch=2010, pm=("pmra:arcsec/yr", "pmdec:arcsec/yr")) == 1
    assert count(path, 10.0, 0.0) == 1


@pytest.mark.parametrize(("column", "error"), [("err_mas", 200), ("sigma (deg)", 0.2 / 3600)])
def test_the_end_of_an_errors_name_gives_its_unit(sky, name, column, error):
    star = {"id": [1], "ra": [10.5], "dec": [0.5], column: [error]}
    assert pairs_of(star, column) == 1
    sky.ingest(name, star, error=column, key="first")
    sky.ingest(name, star, key="second")
    sky.ingest(name, star, error=column, key="first")
    right = {"ra": [10.5, 10.51], "dec": [0.5001, 0.5]}
    assert sky.match(name, right, sigma=3, right_error=0.001).count() == 2


@pytest.mark.parametrize("column", ["errmas", "mas_error", "err_rad", "e_RAdeg"])
def test_a_name_that_only_hints_at_a_unit_casts_a_doubt(column):
    star = {"ra": [10.5], "dec": [0.5], column: [200]}
    with pytest.raises(skyweave.InvalidInput, match=f"'{column}:arcsec'"):
        pairs_of(star, column)
    assert pairs_of(star, f"{column}:mas") == 1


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


LATE_FORMS = ["ecsv", "vot TABLE", "vot RESOURCE", "vot VOTABLE", "vot binary2 TABLE", "vot TR"]


def saved_with_late(remark, form, folder, ra):
    """A table of one position, in which this remark comes only after the rows."""
    path, (*_, place) = folder / f"late.{form.split()[0]}", form.split()
    if form == "ecsv":
        Table({"ra": [ra], "dec": [0.5], "note": ["x" * 100_000]}).write(path, overwrite=True)
        text = path.read_text()
        path.write_text(text + text.splitlines(keepends=True)[-1] * 30 + f"# {remark}\n")
        return path
    document = votable.from_table(Table({"ra": [ra], "dec": [0.5]}))
    document.to_xml(str(path), tabledata_format="binary2" if "binary2" in form else "tabledata")
    note = f"<!-- {remark} -->" if place == "TR" else f'<INFO name="note" value="{remark}"/>'
    path.write_text(path.read_text().replace(f"</{place}>", f"{note}</{place}>"))
    return path


@pytest.mark.parametrize("form", LATE_FORMS)
def test_a_remark_after_the_rows_is_judged_like_any_other(tmp_path, form):
    path = saved_with_late("RA in hours", form, tmp_path, 12.5)
    with pytest.raises(skyweave.InvalidInput, match="set unit to 'hour'"):
        count(path, 12.5)
    assert count(path, 187.5, unit="hour") == count(path, 12.5, unit="deg") > 0
    assert count(saved_with_late("RA in hours", form, tmp_path, 187.5), 187.5) > 0
    path = saved_with_late("Positions are B1950", form, tmp_path, 187.5)
    with pytest.raises(skyweave.InvalidInput, match="set frame to 'icrs'"):
        count(path, 187.5)
    assert count(path, 187.5, frame="icrs") > 0


def test_a_comment_inside_the_yaml_of_ecsv_is_heard(tmp_path):
    Table({"ra": [12.5], "dec": [0.5]}).write(path := tmp_path / "a.ecsv")
    path.write_text(path.read_text().replace("# ---\n", "# ---\n# # RA in hours\n"))
    with pytest.raises(skyweave.InvalidInput, match="set unit to 'hour'"):
        count(path, 12.5)


@pytest.mark.parametrize("comment", ["the second night", "seeing in mas", "RA in hours"])
def test_a_remark_far_down_a_large_ecsv_file_is_met_while_it_is_read(tmp_path, comment):
    Table({"ra": [12.5], "dec": [0.5], "note": ["n"]}).write(path := tmp_path / "a.ecsv")
    head, rows = path.read_text(), f"12.5 60.0 {'n' * 4000}\n" * 3000
    path.write_text(f"{head}{rows}# {comment}\n")
    if "hours" not in comment:
        assert count(path, 12.5) == 1
        return
    with pytest.raises(skyweave.InvalidInput, match="move it up"):
        count(path, 12.5)
    for end in "", f"# {comment}\n":
        names = head.removesuffix("12.5 0.5 n\n")
        path.write_text(f"{names}# {comment}\n12.5 0.5 n\n{rows}{end}")
        assert count(path, 187.5, unit="hour") == 1


@pytest.mark.parametrize("place", [0, 1, 777, 4999, 5000])
@pytest.mark.parametrize(
    ("between", "is_a_remark"),
    [
        ("<!-- RA in hours -->", True),
        ("<!-- </TR></TABLEDATA> --><!-- RA in hours </TR> -->", True),
        ("<TR><TD>1</TD><TD>9<!-- RA in hours --></TD><TD/></TR>", True),
        ("<TR><TD>1</TD><TD>9</TD><TD><![CDATA[</TR><!-- hours -->]]></TD></TR>", False),
        ("<TR><TD>1</TD><TD>9</TD><TD>TABLEDATA in hours</TD></TR>", False),
    ],
)
def test_a_comment_is_heard_between_any_rows_of_a_votable(tmp_path, place, between, is_a_remark):
    rows = ["<TR><TD>12.5</TD><TD>0.5</TD><TD>a star</TD></TR>\n"] * 5000
    rows.insert(place, between)
    fields = "".join(f'<FIELD name="{name}" datatype="double"/>' for name in ("ra", "dec"))
    (path := tmp_path / "a.vot").write_text(
        f'<VOTABLE><RESOURCE><TABLE>{fields}<FIELD name="note" datatype="char" arraysize="*"/>'
        f"<DATA><TABLEDATA>{''.join(rows)}</TABLEDATA></DATA></TABLE></RESOURCE></VOTABLE>"
    )
    if is_a_remark:
        with pytest.raises(skyweave.InvalidInput, match="set unit to 'hour'"):
            count(path, 12.5)
    else:
        assert count(path, 12.5) == 5000
