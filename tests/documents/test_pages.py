"""The references are current, every link leads somewhere, and the map leaves out no page."""

import re

import pytest

from scripts.references import PAGES
from tests.documents.reader import ROOT

DOCUMENTS = [
    *ROOT.glob("*.md"),
    *ROOT.glob("docs/**/*.md"),
    ROOT / "bench/README.md",
    *ROOT.glob("tests/*.md"),
]


def prose(document):
    return re.sub(r"^```.*?^```", "", document.read_text(), flags=re.MULTILINE | re.DOTALL)


def links(document):
    """The path and the anchor of each link that stays in the repository."""
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", prose(document)):
        yield (document.parent / path).resolve() if path else document, anchor


def anchors(document):
    headings = re.findall(r"^#+ (.*)", prose(document), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


@pytest.mark.parametrize("path", PAGES, ids=lambda path: path.name)
def test_a_reference_is_current(path):
    assert path.read_text() == PAGES[path](), "run `make references`"


def test_every_link_leads_somewhere():
    broken = [
        f"{document.name}: {path}#{anchor}"
        for document in DOCUMENTS
        for path, anchor in links(document)
        if not path.exists() or (anchor and anchor not in anchors(path))
    ]
    assert not broken


def test_the_map_has_every_document():
    the_map = ROOT / "docs/README.md"
    assert not set(DOCUMENTS) - {the_map} - {path for path, _ in links(the_map)}


def test_the_systemd_unit_restarts_a_member_however_it_exits():
    unit = (ROOT / "docs/operating/systemd/skyweave@.service").read_text()
    settings = dict(re.findall(r"^(\w+)=(.*)", unit, re.MULTILINE))
    assert settings["Restart"] == "always"
    assert "RestartPreventExitStatus" not in settings
