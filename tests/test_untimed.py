"""No test that starts a cluster or times a call is let onto a full machine."""

import pytest

from tests.local_cluster import Cluster
from tests.untimed import ROOT, is_untimed, shows_no_timing


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        ("from tests.skies import crowds", True),
        ("from tests.local_cluster import BINARY", True),
        ("from tests.local_cluster import Cluster", False),
        ("from tests.local_cluster import eventually", False),
        ("run([BINARY, 'cluster', 'up'])", False),
        ("import time", False),
        ("sky.ingest('a', rows, timeout=1)", False),
        ("from tests.audit.nights import audit", False),
        ("from tests.audit import nights", False),
    ],
)
def test_a_file_is_judged_with_what_it_imports(tmp_path, source, expected):
    (file := tmp_path / "test_something.py").write_text(source)
    assert shows_no_timing(file) == expected


def test_shared_servers_and_the_other_folders_are_left_out():
    quiet = ROOT / "tests/skies.py"
    assert is_untimed(quiet, {"sky": "embedded"}, ["sky", "shared_folder", "name"])
    assert not is_untimed(quiet, {}, ["bucket"])
    assert not is_untimed(quiet, {"sky": "cluster"})
    assert not is_untimed(ROOT / "tests/embedded/__init__.py", {})


def test_a_cluster_does_not_start_for_an_untimed_test(tmp_path, monkeypatch):
    monkeypatch.setattr(Cluster, "may_start", False)
    with pytest.raises(AssertionError, match="untimed"), Cluster(tmp_path):
        pass
    assert not list(tmp_path.iterdir())
