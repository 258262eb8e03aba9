"""Nobody uses a store beside a user whose locks the file system does not show to them.

A process plays another machine by having its own host name, boot id and table of mounts.
"""

import os
import subprocess
import sys

import pytest

import skyweave
from tests.embedded.test_copies import rows_in
from tests.embedded.test_wrong_ledger import STAR, fill

HOLD = f"""
import os, socket, subprocess, sys
store, name, told = sys.argv[1:]
socket.sethostname(name)
for fake, real in ("boot", "sys/kernel/random/boot_id"), ("mounts", f"{{os.getpid()}}/mountinfo"):
    subprocess.run(["mount", "--bind", f"{{told}}/{{fake}}", f"/proc/{{real}}"], check=True)
import skyweave
try:
    with skyweave.open(store) as sky:
        sky.ingest("more", {STAR})
        print("open", flush=True)
        sys.stdin.read()
except skyweave.Unavailable as error:
    print(error)
"""

LOCAL, SHARED = "rw,vers=3,nolock,local_lock=all", "rw,vers=4.2,local_lock=none"


@pytest.fixture
def store(tmp_path):
    if subprocess.run(["unshare", "--mount", "--uts", "true"]).returncode:
        pytest.skip("it needs the right to mount")
    fill(tmp_path / "store", 1)
    return tmp_path / "store"


def open_on(machine, options, store, boot="first"):
    """Starts a process that holds the store open, as if it had it from NFS with these options."""
    (told := store.with_name(f"{machine}-{boot}")).mkdir(exist_ok=True)
    device = f"{os.major(store.stat().st_dev)}:{os.minor(store.stat().st_dev)}"
    (told / "mounts").write_text(f"36 1 {device} / /data rw - nfs files:/data {options}\n")
    (told / "boot").write_text(f"{machine}-{boot}".replace(".", "-"))
    line = ["unshare", "--mount", "--uts", sys.executable, "-c", HOLD, store, machine, told]
    return subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def outcome_on(*where, **how):
    return open_on(*where, **how).communicate(timeout=120)[0]


@pytest.mark.parametrize(("first", "second"), [(LOCAL, LOCAL), (LOCAL, SHARED), (SHARED, LOCAL)])
def test_a_second_machine_is_refused_until_the_first_has_closed_the_store(store, first, second):
    with open_on("vera.example.org", first, store) as holder:
        assert holder.stdout.readline() == "open\n"
        assert "in use on vera.example.org" in outcome_on("edwin", second, store)
        assert outcome_on("vera.example.org", first, store) == "open\n"
    assert outcome_on("edwin", second, store) == "open\n"
    assert not list(store.glob("in-use.*"))
    with skyweave.open(store) as sky:
        assert sky.search("more").count() == 3


def test_the_file_servers_own_users_keep_out_only_those_whose_locks_are_local(store):
    with skyweave.open(store):
        assert "does not share locks" in outcome_on("edwin", LOCAL, store)
        assert outcome_on("edwin", SHARED, store) == "open\n"


@pytest.mark.parametrize("remedy", ["delete its file", "use it there", "restart and use it there"])
def test_a_killed_user_keeps_other_machines_out_until_it_is_known_to_have_gone(store, remedy):
    with open_on("vera", LOCAL, store) as holder:
        assert holder.stdout.readline() == "open\n"
        holder.kill()
    [left] = store.glob("in-use.*")
    assert f"delete {left}" in outcome_on("edwin", LOCAL, store)
    if remedy == "delete its file":
        left.unlink()
    elif remedy == "use it there":
        assert outcome_on("vera", LOCAL, store) == "open\n"
    else:
        # Another machine of the same name has made its file since this one started.
        assert "in use on vera" in outcome_on("vera", LOCAL, store, boot="second")
        os.utime(left, (0, 0))
        assert outcome_on("vera", LOCAL, store, boot="second") == "open\n"
    assert rows_in(store) == 100


def test_a_program_that_ends_without_closing_its_store_leaves_no_file(store):
    program = "import skyweave, sys; sky = skyweave.open(sys.argv[1]); sky.catalogs()"
    subprocess.run([sys.executable, "-c", program, store], check=True)
    assert not list(store.glob("in-use.*"))
