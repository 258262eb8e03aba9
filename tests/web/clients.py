"""Other people's clients for cone search, xMatch and TAP."""

import tempfile
from pathlib import Path

import astropy.units as u
import pyvo
from astropy.table import Table
from astroquery.utils.tap.core import TapPlus
from astroquery.xmatch import XMatchClass


def as_astropy(table):
    return Table({name: table[name].to_numpy() for name in table.column_names})


def pyvo_cone(site, catalog, ra, dec, radius_deg, **options):
    service = pyvo.dal.SCSService(f"{site.http}/scs/{catalog}", session=site.session())
    return service.search((ra, dec), radius_deg, **options)


def pyvo_tap(site):
    return pyvo.dal.TAPService(f"{site.http}/tap", session=site.session())


def astroquery_tap(site, adql):
    return TapPlus(url=f"{site.root}/tap").launch_job(adql).get_results()


def stilts_tap(site, adql, *options):
    return _stilts_table(site, "tapquery", f"tapurl={site.root}/tap", f"adql={adql}", *options)


def stilts_cone(site, catalog, ra, dec, radius_deg):
    where = [f"lon={ra}", f"lat={dec}", f"radius={radius_deg}"]
    return _stilts_table(site, "cone", f"serviceurl={site.http}/scs/{catalog}", *where)


def astroquery_match(site, left, right, radius_arcsec, **options):
    client = XMatchClass()
    client.URL, client.TIMEOUT = f"{site.root}/xmatch/api/v1/sync", None
    with tempfile.TemporaryDirectory() as client.cache_location:
        return client.query(left, right, radius_arcsec * u.arcsec, cache=False, **options)


def stilts_match(site, table, catalog, radius_arcsec, *options):
    with tempfile.NamedTemporaryFile(suffix=".vot") as file:
        table.write(file.name, format="votable", overwrite=True)
        return _stilts_table(
            site,
            "cdsskymatch",
            *[f"serviceurl={site.root}/xmatch/api/v1/sync", "usemoc=false", f"cdstable={catalog}"],
            *[f"in={file.name}", "ra=ra", "dec=dec", f"radius={radius_arcsec}", *options],
        )


def _stilts_table(site, task, *arguments):
    with tempfile.TemporaryDirectory() as folder:
        out = Path(folder, "out.vot")
        site.stilts(task, *arguments, f"out={out}")
        return Table.read(out, use_names_over_ids=True)
