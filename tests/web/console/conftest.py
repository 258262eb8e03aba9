"""One browser for all the console's tests, each of which is held to the origin that it opened."""

import pytest

from tests.local_cluster import eventually
from tests.web.console.browser import Console, chromium


@pytest.fixture(scope="package")
def browser():
    with chromium() as browser:
        yield browser


@pytest.fixture
def console(browser, tmp_path):
    console = Console(browser, downloads=tmp_path / "downloads")
    yield console
    console.close()


@pytest.fixture
def scratch(site, name):
    """The name of a catalog that the test makes, and that the others never see."""
    yield name
    site.sky.drop(name)
    # An overview may be seconds old. The next page would list the long name, and shift as it went.
    with site.session() as web:
        eventually(lambda: name not in web.get(f"{site.http}/console/overview").text)
