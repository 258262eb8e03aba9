"""Runs the script of each open bug. They are expected to fail, and no outcome fails the suite."""

import os
import re
import signal
import subprocess
import sys
import tempfile
import warnings
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from tests.documents.reader import ROOT
from tests.known_issues._scene import FIXED, STANDS
from tests.local_cluster import BINARY

AT_ONCE = 4
LIGHT_SECONDS, HEAVY_SECONDS = 60, 900
BUGS = sorted(
    {path.stem for path in Path(__file__).parent.glob("[!_]*.py")} - {Path(__file__).stem}
)
HEAVY = {
    "batches_in_a_crowd_each_scan_all_radii",
    "column_that_06_widened_still_drops_its_floats",
    "copy_from_before_the_upgrade_reuses_versions_and_ids",
    "correction_that_fits_the_quota_is_denied",
    "each_corrected_galaxy_costs_a_scan_of_all_radii",
    "every_batch_pays_for_every_table",
    "first_visit_after_a_seed_passes_the_quota",
    "flood_with_objects_ends_in_doubt",
    "flush_of_wide_scattered_batches_fills_a_node",
    "followers_of_large_upserts_fill_a_gateway",
    "half_upgraded_cluster_answers_by_two_rules",
    "healed_cluster_that_lost_half_its_racks_refuses_batches",
    "merge_of_wide_objects_fills_a_gateway",
    "merges_turn_a_light_curve_into_a_scan",
    "mirror_answers_a_time_that_it_does_not_have",
    "no_critical_alarm_while_a_cold_start_waits",
    "old_clients_backup_forgets_lost_times",
    "old_gateway_calls_an_upgraded_ledger_damaged",
    "one_foreign_disk_stops_a_local_cluster",
    "queries_time_out_under_a_flood",
    "receipt_of_06_has_other_pairs_after_the_upgrade",
    "submit_waits_for_each_table_with_a_struct",
    "threads_that_ingest_keep_a_window_of_four",
    "visits_matched_by_radius_arcmin_fail_in_an_upgrade",
    "visits_to_wide_objects_fill_a_gateway",
    "withdrawing_small_rows_escapes_the_quota",
}


def expected_to_fail(bug):
    mark = pytest.mark.xfail(
        reason="docs/reference/known-issues.md lists it", run=bug not in HEAVY, strict=False
    )
    return pytest.param(bug, marks=mark)


def run(bug):
    """Gives a script's exit code and output, and leaves none of its processes or files behind."""
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile("w+") as output:
        script = subprocess.Popen(
            [sys.executable, "-u", "-m", f"{__package__}.{bug}"],
            cwd=ROOT,
            env=os.environ | {"TMPDIR": folder},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
        with suppress(subprocess.TimeoutExpired):
            script.wait(HEAVY_SECONDS if bug in HEAVY else LIGHT_SECONDS)
        with suppress(ProcessLookupError):
            os.killpg(script.pid, signal.SIGKILL)
        script.wait()
        # A cluster's processes are in sessions of their own, and outlive a script that is killed.
        for record in Path(folder).rglob("cluster.json"):
            subprocess.run([BINARY, "cluster", "down", "--dir", record.parent], timeout=30)
        output.seek(0)
        return script.returncode, output.read()


@pytest.fixture(scope="module")
def runs(request):
    """Runs the scripts of the tests that were selected, a few at a time."""
    selected = [item for item in request.session.items if item.get_closest_marker("known_issue")]
    bugs = [item.callspec.params["bug"] for item in selected]
    if not request.config.getoption("runxfail"):
        bugs = [bug for bug in bugs if bug not in HEAVY]
    with ThreadPoolExecutor(AT_ONCE) as pool:
        yield {bug: pool.submit(run, bug) for bug in bugs}
        pool.shutdown(cancel_futures=True)


@pytest.mark.known_issue
@pytest.mark.parametrize("bug", [expected_to_fail(bug) for bug in BUGS])
def test_a_known_issue_is_fixed(bug, runs):
    code, output = runs[bug].result()
    print(output)
    if code not in (FIXED, STANDS):
        warnings.warn(f"{bug} showed nothing, and ended with {code}:\n{output}", stacklevel=1)
    assert code == FIXED


def test_the_page_of_known_issues_lists_every_bug_that_has_a_script():
    page = (ROOT / "docs/reference/known-issues.md").read_text()
    assert not set(BUGS) - set(re.findall(r"journal/bugs/(\w+)\.md", page))
