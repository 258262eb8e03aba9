"""TAP through pyvo and STILTS."""

import math
import re
import socket
from dataclasses import replace

import astropy.units as u
import numpy as np
import pytest
import pyvo
import requests
from astropy.table import Table
from astroquery.utils.tap.core import TapPlus

from tests.web.clients import as_astropy, pyvo_tap, stilts_tap
from tests.web.sites import CATALOGS

PAIRS = """
    SELECT a.id AS left_id, b.id AS right_id,
           3600 * DISTANCE(POINT('ICRS', a.ra, a.dec), POINT('ICRS', b.ra, b.dec)) AS sep_arcsec
    FROM {} AS a JOIN infrared AS b
    ON 1 = CONTAINS(POINT('ICRS', b.ra, b.dec), CIRCLE('ICRS', a.ra, a.dec, 2. / 3600))
"""

ODD_FLOATS = ["Infinity", "-Infinity", "NaN"]

# Its names differ from the catalogs' in case, and its ids need escaping.
MINE = as_astropy(CATALOGS["named"].select(["id", "ra", "dec"]))
MINE = Table([MINE["id"].astype(str), MINE["ra"], MINE["dec"]], names=["ID", "RA", "DEC"])


def assert_same_pairs(found, site, left):
    def separations(table):
        pairs = zip(table["left_id"].tolist(), table["right_id"].tolist(), strict=True)
        return dict(zip(pairs, table["sep_arcsec"].tolist(), strict=True))

    expected = site.sky.match(left, "infrared", 2).to_astropy()
    assert len(found) == len(expected) > 100
    assert separations(found) == pytest.approx(separations(expected), rel=1e-12)


def sync(site, adql, **parameters):
    parameters = {"LANG": "ADQL", "QUERY": adql, **parameters}
    return site.session().post(f"{site.http}/tap/sync", data=parameters)


@pytest.mark.parametrize("mode", ["run_sync", "run_async"])
def test_pyvo_gets_the_pairs_of_a_match(site, mode):
    run = getattr(pyvo_tap(site), mode)
    assert_same_pairs(run(PAIRS.format("optical")).to_table(), site, "optical")
    found = run(PAIRS.format("tap_upload.mine"), uploads={"mine": MINE}).to_table()
    assert_same_pairs(found, site, "named")


@pytest.mark.parametrize("mode", ["sync=true", "sync=false"])
def test_stilts_gets_the_pairs_of_a_match(guarded, mode, tmp_path):
    assert_same_pairs(stilts_tap(guarded, PAIRS.format("optical"), mode), guarded, "optical")
    MINE.write(tmp_path / "mine.vot", format="votable")
    upload = ["nupload=1", f"upload1={tmp_path}/mine.vot", "upname1=mine"]
    found = stilts_tap(guarded, PAIRS.format("TAP_UPLOAD.mine"), mode, *upload)
    assert_same_pairs(found, guarded, "named")


@pytest.mark.parametrize(
    ("mode", "format"),
    [("launch_job", "votable"), ("launch_job", "csv"), ("launch_job_async", "votable")],
)
def test_astroquery_gets_the_pairs_of_an_upload(anonymous, mode, format):
    launch = getattr(TapPlus(url=f"{anonymous.root}/tap"), mode)
    # Without TOP, astroquery would itself ask for only 2,000 rows.
    adql = PAIRS.format("tap_upload.mine").replace("SELECT", "SELECT TOP 999999")
    job = launch(adql, upload_resource=MINE, upload_table_name="mine", output_format=format)
    assert_same_pairs(job.get_results(), anonymous, "named")


@pytest.mark.parametrize(
    ("condition", "ids"),
    [("mag > 20", [2]), ("mag IS NULL", [3]), ("mag = 17.3", [1]), ("ABS(mag) >= 17.3", [1, 2])],
)
def test_a_number_means_in_adql_what_it_does_in_a_search(guarded, name, condition, ids):
    mags = np.array([17.3, 21, np.nan], "float32")
    guarded.sky.ingest(name, {"id": [1, 2, 3], "ra": [1.0] * 3, "dec": [2.0] * 3, "mag": mags})
    try:
        found = pyvo_tap(guarded).run_sync(f"SELECT id FROM {name} WHERE {condition} ORDER BY id")
    finally:
        guarded.sky.drop(name)
    assert found.to_table()["id"].tolist() == ids


def test_taplint_reports_no_errors(guarded):
    awkward = Table({"id": [1], "ra": [1.0], "dec": [2.0], "size": [True], "B-V": [0.5] * u.mag})
    guarded.sky.ingest("2mass.psc", awkward)
    guarded.sky.match("optical", "infrared", 1).save("match")
    # These stages are about data models that this service does not claim.
    stages = "stages=-OBS -LOC"
    try:
        report = guarded.stilts("taplint", f"tapurl={guarded.root}/tap", stages).stdout
    finally:
        for name in ("2mass.psc", "match"):
            guarded.sky.drop(name)
    assert re.search(r"^Totals: Errors: 0;.* Failures: 0$", report, re.MULTILINE), report
    assert "Section UPL" in report and "Execution success/attempt: 4/4" in report


def test_the_tables_are_listed_alike_in_vosi_and_in_tap_schema(anonymous):
    service = pyvo_tap(anonymous)
    adql = """SELECT column_name, datatype, unit FROM tap_schema.columns
              WHERE table_name = 'named' ORDER BY column_index"""
    expected = [("id", "char", ""), ("ra", "double", "deg"), ("dec", "double", "deg")]
    expected.append(("mag", "double", ""))
    assert [tuple(row) for row in service.run_sync(adql).to_table()] == expected
    columns = service.tables["named"].columns
    assert [(each.name, each.datatype.content, each.unit or "") for each in columns] == expected


@pytest.mark.parametrize("format", ["votable", "application/x-votable+xml;serialization=BINARY2"])
def test_units_nulls_and_text_come_back_from_an_upload(anonymous, format):
    table = Table({"name": ["δ <Cep>", "b"], "n": [2**62, 0], "v": [1.5, 2] * u.mag}, masked=True)
    table["n"].mask[1] = True
    options = {"uploads": {"t": table}, "responseformat": format}
    found = pyvo_tap(anonymous).run_sync("SELECT * FROM TAP_UPLOAD.t", **options).to_table()
    assert [found[name].tolist() for name in found.colnames] == [
        table[name].tolist() for name in table.colnames
    ]
    assert found["v"].unit == u.mag


@pytest.mark.filterwarnings("ignore::pyvo.dal.DALOverflowWarning")
@pytest.mark.parametrize("mode", ["run_sync", "run_async"])
@pytest.mark.parametrize(("most", "status"), [(0, "OVERFLOW"), (699, "OVERFLOW"), (700, "OK")])
def test_maxrec_is_flagged_only_if_it_cut_rows_off(anonymous, mode, most, status):
    # pyvo leaves out a `maxrec` of 0.
    found = getattr(pyvo_tap(anonymous), mode)("SELECT id FROM optical", MAXREC=most)
    assert (len(found), found.status[0]) == (most, status)


def test_csv_is_whole_or_an_error(anonymous):
    adql = "SELECT TOP 2 id, 'a,' || id AS text FROM optical ORDER BY id"
    assert sync(anonymous, adql, FORMAT="csv", MAXREC=2).text == 'id,text\n0,"a,0"\n1,"a,1"\n'
    cut = sync(anonymous, adql, FORMAT="csv", MAXREC=1)
    assert cut.status_code == 400 and "more rows than MAXREC" in cut.text
    assert sync(anonymous, adql, FORMAT="csv", MAXREC=0).text == "id,text\n"


def test_jobs_are_listed_after_a_date_that_has_no_time(anonymous):
    url = sync(anonymous, "SELECT TOP 1 id FROM optical").url.partition("/sync")[0]
    asked = (requests.get(f"{url}/async", {"AFTER": day}) for day in ("2027-01-01", "2027-13-01"))
    assert [reply.status_code for reply in asked] == [200, 400]


@pytest.mark.parametrize("mode", ["run_sync", "run_async"])
@pytest.mark.parametrize(
    ("adql", "words"), [("SELECT * FROM nowhere", "nowhere"), ("DROP TABLE optical", "only reads")]
)
def test_a_mistake_reaches_the_astronomer_in_words(anonymous, mode, adql, words):
    with pytest.raises(pyvo.dal.DALQueryError, match=words):
        getattr(pyvo_tap(anonymous), mode)(adql)


def test_a_bare_name_in_a_subquery_is_the_uploads_though_its_case_differs(anonymous):
    adql = "SELECT id FROM named WHERE id IN (SELECT id FROM TAP_UPLOAD.mine)"
    assert len(pyvo_tap(anonymous).run_sync(adql, uploads={"mine": MINE[:3]})) == 3


def test_no_address_is_fetched(anonymous):
    with socket.create_server(("127.0.0.1", 0)) as bait:
        elsewhere = f"http://127.0.0.1:{bait.getsockname()[1]}"
        for address in ("file:///etc/passwd", elsewhere, f"{elsewhere}/tap/async/1/results/result"):
            reply = sync(anonymous, "SELECT * FROM TAP_UPLOAD.t", UPLOAD=f"t,{address}")
            assert reply.status_code == 400
        bait.setblocking(False)
        with pytest.raises(BlockingIOError):
            bait.accept()


def test_a_pending_job_can_be_changed_and_its_result_is_an_upload_of_the_next(guarded):
    service = pyvo_tap(guarded)
    job = service.submit_job("SELECT 1")
    job.query = "SELECT * FROM TAP_UPLOAD.mine"
    job.upload(mine=MINE)
    assert job.run().wait().phase == "COMPLETED"
    found = service.run_sync(PAIRS.format("TAP_UPLOAD.t"), uploads={"t": job.result_uri})
    assert_same_pairs(found.to_table(), guarded, "named")
    late = guarded.session().post(f"{job.url}/parameters", data={"QUERY": "SELECT 2"})
    assert late.status_code == 409


def test_a_jobs_result_keeps_its_columns_as_an_upload_or_is_refused(anonymous):
    def upload_result(columns, format):
        job = pyvo_tap(anonymous).submit_job(f"SELECT {columns}", responseformat=format)
        address = f"t,{job.run().wait().url}/results/result"
        return sync(anonymous, "SELECT * FROM TAP_UPLOAD.t", UPLOAD=address, RESPONSEFORMAT="csv")

    tables = {
        """1 AS n, 'a,b' AS "x, y", 2.5 AS z""": 'n,"x, y",z\n1,"a,b",2.5\n',
        # The first lines of these do not show their format.
        """'a,b' AS "x,y" """: '"x,y"\n"a,b"\n',
        "'a,b' AS x": 'x\n"a,b"\n',
        '1 AS "<n"': "<n\n1\n",
    }
    for columns, text in tables.items():
        for format in ("csv", "tsv"):
            assert upload_result(columns, format).text == text
    assert "JSON cannot be uploaded" in upload_result("1", "json").text


def test_json_tells_infinities_and_nans_from_nulls(anonymous):
    values = [f"CAST('{text}' AS {kind})" for kind in ("DOUBLE", "REAL") for text in ODD_FLOATS]
    reply = sync(anonymous, f"SELECT {', '.join(values)}, NULL + 0.5, 1.5", RESPONSEFORMAT="json")
    assert reply.json()["data"] == [[*ODD_FLOATS, *ODD_FLOATS, None, 1.5]]


BOTH = {
    "LANG": "ADQL",
    "FORMAT": "csv",
    "QUERY": "SELECT a.x, b.x FROM TAP_UPLOAD.a AS a, TAP_UPLOAD.b AS b",
}


def part(name, number):
    return name, ("t.csv", f"x\n{number}\n")


def test_each_upload_is_read_from_its_own_part_or_refused(anonymous):
    def ask(uploads, *names):
        files = [part(name, number) for number, name in enumerate(names)]
        given = BOTH | {"UPLOAD": uploads}
        return anonymous.session().post(f"{anonymous.http}/tap/sync", given, files=files)

    assert ask("a,param:t;b,param:T", "t", "T").text.split()[1:] == ["0,1"]
    assert "several files" in ask("a,param:t;b,param:t", "t", "t").text
    assert "several files" in ask("a,param:tt;b,param:tt", "tT", "Tt").text
    assert ask("a,param:p;b,param:q;b,param:r", "p", "q", "r").status_code == 400


def test_an_upload_is_not_confused_with_a_catalog_of_the_same_name(anonymous):
    def ask(adql):
        given = BOTH | {"UPLOAD": "optical,param:t", "QUERY": adql}
        files = {"t": ("t.csv", "id\n-1\n")}
        return anonymous.session().post(f"{anonymous.http}/tap/sync", given, files=files).text

    same = "optical.id = TAP_UPLOAD.optical.id"
    for rest in [
        f"TAP_UPLOAD.optical JOIN optical ON {same}",
        "TAP_UPLOAD.optical, optical",
        f"TAP_UPLOAD.optical WHERE EXISTS (SELECT 1 FROM optical WHERE {same})",
        f"optical WHERE EXISTS (SELECT 1 FROM TAP_UPLOAD.optical WHERE {same})",
    ]:
        assert "two tables are called" in ask(f"SELECT count(*) AS n FROM {rest}")
    for rest in [
        f"TAP_UPLOAD.optical AS mine JOIN optical ON {same}",
        f"TAP_UPLOAD.optical AS mine WHERE EXISTS (SELECT 1 FROM optical WHERE {same})",
    ]:
        assert "is not in TAP_UPLOAD" in ask(f"SELECT count(*) AS n FROM {rest}")
    for adql in [
        f"SELECT o.id FROM TAP_UPLOAD.optical JOIN optical AS o ON {same}",
        "SELECT OPTICAL.id FROM optical AS o, TAP_UPLOAD.optical",
        "SELECT optical.* FROM optical AS o, TAP_UPLOAD.optical",
        f"SELECT id FROM TAP_UPLOAD.optical WHERE EXISTS (SELECT 1 FROM optical o WHERE {same})",
        f"SELECT id FROM optical o WHERE EXISTS (SELECT 1 FROM TAP_UPLOAD.optical WHERE {same})",
    ]:
        assert "could mean two tables" in ask(adql)
    for rest in [
        "TAP_UPLOAD.optical WHERE optical.id > 0",
        "TAP_UPLOAD.optical AS mine JOIN optical ON optical.id = mine.id",
        "TAP_UPLOAD.optical JOIN optical AS o ON o.id = TAP_UPLOAD.optical.id",
        "TAP_UPLOAD.optical WHERE id IN (SELECT id FROM optical)",
    ]:
        assert ask(f"SELECT count(*) AS n FROM {rest}").split() == ["n", "0"]


def test_the_mathematical_functions_of_adql_give_doubles(anonymous):
    def ask(selected):
        adql = f"SELECT {selected} FROM TAP_UPLOAD.mine"
        given = BOTH | {"UPLOAD": "mine,param:t", "QUERY": adql}
        files = {"t": ("t.csv", "n,long_id\n7,5000000000000000007\n")}
        return anonymous.session().post(f"{anonymous.http}/tap/sync", given, files=files).text

    halves = ["ABS(-n)", "ROUND(n)", "ROUND(n, 1)", "TRUNCATE(n)", "TRUNCATE(n, 1)", "FLOOR(n)"]
    halves += ["CEILING(n)", "POWER(n, 1)", "MOD(n, 10)", "MOD(long_id, 10)", "ABS(SUM(n))"]
    halves += ["MOD(ABS(-long_id), 10)", "MOD((ABS(long_id)), -10)", "MOD(ABS(ABS(-n)), 10)"]
    halves += ["COORD1(POINT(n, 0))", "COORD2(POINT(0, n))"]
    expected = {f"{value} / 2": 3.5 for value in halves} | {
        "n / 2": 3,
        "POWER(n, -1)": 1 / 7,
        "ATAN2(n, 3)": math.atan2(7, 3),
        "SQRT(CAST(n AS REAL))": math.sqrt(7),
        "LOG(CAST(n AS REAL))": math.log(7),
        "LOG10(n)": math.log10(7),
    }
    for value, number in expected.items():
        answer = ask(f"{value} AS x")
        assert float(answer.split()[-1]) == pytest.approx(number, rel=1e-14), value
    assert "CAST" not in ask("ABS(n)")


def test_the_functions_of_adql_keep_every_digit_of_a_long_id(anonymous):
    long_id = 5853498713190525697

    def ask(adql):
        given = BOTH | {"UPLOAD": "mine,param:t", "QUERY": adql.replace("$", "TAP_UPLOAD.mine")}
        files = {"t": ("t.csv", f"n,id\n7,{long_id}\n8,{long_id + 1}\n")}
        answer = anonymous.session().post(f"{anonymous.http}/tap/sync", given, files=files)
        return answer.text.split()[1:]

    same = ["ABS(-id)", "ROUND(id)", "ROUND(id, 2)", "TRUNCATE(id)", "FLOOR(id)", "CEILING(id)"]
    for value in [*same, "ABS(ROUND(-id)) + 1 - 1", "MOD(id, 6000000000000000000)"]:
        assert ask(f"SELECT {value} AS x FROM $ WHERE {value} = {long_id}") == [str(long_id)], value
        assert ask(f"SELECT COUNT(*) AS x FROM $ GROUP BY {value}") == ["1", "1"], value
    for value, number in {
        "ROUND(id, -1)": long_id + 3,
        "ROUND(-id, -2)": -long_id - 3,
        "TRUNCATE(id, -2)": long_id - 97,
        "CAST(MOD(id, POWER(2, 35)) AS BIGINT)": long_id % 2**35,
        "CAST(ABS(n) AS BIGINT) / 2": 3,
        "(SELECT MIN(ABS(n)) FROM $) / 2": 3.5,
    }.items():
        assert ask(f"SELECT {value} AS x FROM $ WHERE n = 7") == [str(number)], value
    inner = "SELECT n, MAX(FLOOR(n)) AS a FROM $ GROUP BY n"
    assert ask(f"SELECT a / 2 AS x, n / 2 AS y FROM ({inner}) AS q WHERE n = 7") == ["3.5,3"]


@pytest.mark.parametrize("star", ["mine.*", "MINE.*", "TAP_UPLOAD.mine.*"])
def test_all_of_an_uploads_columns_are_selected_by_its_short_name_too(anonymous, star):
    given = BOTH | {"UPLOAD": "mine,param:t", "QUERY": f"SELECT {star} FROM TAP_UPLOAD.mine"}
    files = {"t": ("t.csv", "id,n\n1,2\n")}
    answer = anonymous.session().post(f"{anonymous.http}/tap/sync", given, files=files)
    assert answer.text.split() == ["id,n", "1,2"]


def test_a_jobs_second_table_does_not_replace_the_file_of_its_first(anonymous):
    session, given = anonymous.session(), BOTH | {"UPLOAD": "a,param:file"}
    job = session.post(f"{anonymous.http}/tap/async", given, files=[part("file", 1)]).url
    added = session.post(f"{job}/parameters", {"UPLOAD": "b,param:file"}, files=[part("file", 2)])
    assert added.status_code == 400 and "several files" in added.text
    session.delete(job)


def test_a_job_is_not_there_for_any_other_user(guarded, cluster):
    job = pyvo_tap(guarded).submit_job("SELECT 1").run().wait()
    for token in (cluster.token("vera"), cluster.description["token"]):
        other = replace(guarded, token=token)
        session = other.session()
        replies = [
            session.get(job.url),
            session.get(job.result_uri),
            session.post(f"{job.url}/phase", data={"PHASE": "ABORT"}),
            session.delete(job.url),
        ]
        assert [reply.status_code for reply in replies] == [404] * 4
        assert not sync(other, "SELECT * FROM TAP_UPLOAD.t", UPLOAD=f"t,{job.result_uri}").ok
        assert pyvo_tap(other).get_job_list() == []
    assert [each.jobid for each in pyvo_tap(guarded).get_job_list(last=1)] == [job.job_id]
    assert replace(guarded, token=None).session().get(job.url).status_code == 401


def test_strangers_cannot_list_each_others_jobs(anonymous):
    assert pyvo_tap(anonymous).submit_job("SELECT 1").phase == "PENDING"
    assert pyvo_tap(anonymous).get_job_list() == []


def test_a_user_with_their_share_of_jobs_must_delete_one_and_crowds_nobody_out(guarded, cluster):
    session = replace(guarded, token=cluster.token("hoarder")).session()

    def submit():
        return session.post(f"{guarded.http}/tap/async", allow_redirects=False)

    replies = [submit() for _ in range(257)]
    assert replies[200].status_code == 303 and replies[-1].status_code == 503
    assert len(pyvo_tap(guarded).run_async("SELECT 1")) == 1
    session.delete(replies[0].headers["Location"])
    assert submit().status_code == 303


def test_an_upload_in_radians_is_not_taken_for_degrees(anonymous):
    uploads = {"t": Table({"ra": [0.5] * u.rad, "dec": [0.5] * u.rad})}
    adql = "SELECT DISTANCE({}, 0, 0) AS far FROM TAP_UPLOAD.t"
    with pytest.raises(Exception, match="'ra' is in 'rad'"):
        pyvo_tap(anonymous).run_sync(adql.format("ra, dec"), uploads=uploads)
    found = pyvo_tap(anonymous).run_sync(adql.format("DEGREES(ra), 0"), uploads=uploads)
    assert found["far"][0] == pytest.approx(28.6479, abs=1e-4)


def test_a_placeholder_for_an_uploaded_ra_is_not_joined(anonymous):
    uploads = {"t": Table({"ra": [-999.0], "dec": [0.5]})}
    adql = """SELECT o.id FROM TAP_UPLOAD.t AS t JOIN optical AS o
        ON 1 = CONTAINS(POINT('ICRS', o.ra, o.dec), CIRCLE('ICRS', t.ra, t.dec, 0.001))"""
    with pytest.raises(Exception, match="RA is -999"):
        pyvo_tap(anonymous).run_sync(adql, uploads=uploads)
