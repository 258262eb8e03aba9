"""The ways to an answer through the HTTP port. Each returns the table that its client trusts."""

import io
from contextlib import suppress
from dataclasses import replace

import pyarrow.csv
import pyvo
import requests
from astropy.table import Table

from tests.audit.web.gate import CLOSED, OWN_CUED
from tests.audit.web.questions import UPLOAD, WIDE_PAIRS
from tests.audit.web.record import Job
from tests.web.clients import astroquery_match

# Far fewer than any answer has, and far more than fill 64 KiB.
TOO_FEW_ROWS = 20_000


class Refused(Exception):
    """A client said, in its own way, that it has no whole answer."""


class PatientSession(requests.Session):
    """pyvo gives up on some requests after ten seconds, which a busy machine can take."""

    def __init__(self, token):
        super().__init__()
        self.trust_env, self.headers["Authorization"] = False, f"Bearer {token}"

    def request(self, *arguments, **options):
        return super().request(*arguments, **options | {"timeout": None})


def adql(question):
    if question.right is None:
        circle = "CIRCLE('ICRS', {}, {}, {})".format(*question.cone or (0, 0, 0))
        where = f" WHERE 1 = CONTAINS(POINT('ICRS', ra, dec), {circle})" * bool(question.cone)
        return f"SELECT * FROM {question.left}{where}"
    return f"""
        SELECT a.id AS one, b.id AS other, 3600 * DISTANCE(a.ra, a.dec, b.ra, b.dec) AS sep
            {", b.note" * _has_notes(question)}
        FROM {question.left} AS a JOIN {question.right} AS b ON 1 = CONTAINS(
            POINT('ICRS', b.ra, b.dec), CIRCLE('ICRS', a.ra, a.dec, {question.radius_arcsec} / 3600)
        )"""


def tap_sync(use):
    options = _tap_options(use)
    if use.random.random() < 0.1:
        use.call.may_fail, options["maxrec"] = True, TOO_FEW_ROWS
    return _unless_cut(_tap(use.site).run_sync(adql(use.question), **options))


def tap_job(use):
    service = _tap(use.site)
    job = service.submit_job(adql(use.question), **_tap_options(use))
    noted = Job(id=job.job_id, owner=use.user)
    use.jobs.append(noted)
    try:
        _intrude(use, job.url, noted)
        use.gate.wait_while(use.seat, CLOSED, OWN_CUED)
        with use.tap.midway():
            job.run().wait()
        job.raise_if_error()
        _intrude(use, job.url, noted)
        noted.listed = [each.jobid for each in service.get_job_list()]
        return _unless_cut(job.fetch_result())
    finally:
        with suppress(pyvo.dal.DALAccessError):
            job.delete()


def cone_search(use):
    url, session = f"{use.site.http}/scs/{use.question.left}", PatientSession(use.site.token)
    *centre, radius_deg = use.question.cone
    return pyvo.dal.SCSService(url, session=session).search(centre, radius_deg).to_table()


def xmatch(use):
    question = use.question
    options = _xmatch_options(question)
    left = f"vizier:{question.left}"
    if question.left == UPLOAD:
        left, options = Table(use.upload), options | {"colRA1": "ra", "colDec1": "dec"}
    right = f"vizier:{question.right}"
    return astroquery_match(use.site, left, right, question.radius_arcsec, **options)


def tap_csv(use):
    return _csv(use, "tap/sync", LANG="ADQL", QUERY=adql(use.question))


def xmatch_csv(use):
    question = use.question
    sides = {"cat1": question.left, "cat2": question.right}
    how = {"distMaxArcsec": question.radius_arcsec, **_xmatch_options(question)}
    return _csv(use, "xmatch/api/v1/sync", REQUEST="xmatch", **sides, **how)


def _csv(use, path, **parameters):
    if use.random.random() < 0.1:
        use.call.may_fail, parameters["MAXREC"] = True, TOO_FEW_ROWS
    parameters["RESPONSEFORMAT"] = "csv"
    reply = PatientSession(use.site.token).post(f"{use.site.http}/{path}", data=parameters)
    if not reply.ok:
        raise Refused(f"{reply.status_code}: {reply.text[-400:]}")
    use.call.answer = use.TAKEN
    return pyarrow.csv.read_csv(io.BytesIO(reply.content))


def _has_notes(question):
    """The wide pairs are large enough without."""
    return question != WIDE_PAIRS


def _xmatch_options(question):
    selection = "best" if question.find == "nearest" else "all"
    return {"cols1": "id", "cols2": "id" + ",note" * _has_notes(question), "selection": selection}


def _tap(site):
    return pyvo.dal.TAPService(f"{site.http}/tap", session=PatientSession(site.token))


def _tap_options(use):
    uploads = {"targets": Table(use.upload)} if use.question.left == UPLOAD else None
    return {"uploads": uploads, "responseformat": use.pick(["votable", "votable/b2"])}


def _unless_cut(result):
    if result.status[0] == "OVERFLOW":
        raise Refused("OVERFLOW")
    return result.to_table()


def _intrude(use, url, job):
    stranger = replace(use.site, token=use.pick(use.strangers))
    session, result = PatientSession(stranger.token), f"{url}/results/result"
    reuse = {"LANG": "ADQL", "QUERY": "SELECT TOP 1 * FROM TAP_UPLOAD.t", "UPLOAD": f"t,{result}"}
    attempts = {
        "see": lambda: session.get(url).ok,
        "list": lambda: job.id in session.get(f"{stranger.http}/tap/async").text,
        "fetch": lambda: session.get(result).ok,
        "upload": lambda: session.post(f"{stranger.http}/tap/sync", data=reuse).ok,
        "abort": lambda: session.post(f"{url}/phase", data={"PHASE": "ABORT"}).ok,
        "delete": lambda: session.delete(url).ok,
    }
    for name, attempt in attempts.items():
        job.intrusions.append((name, attempt()))
