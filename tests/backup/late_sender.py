"""A sender that stays connected while an older back-up is restored, and whose batch is held up."""

import math
import subprocess
import time
from contextlib import ExitStack, closing, contextmanager

import pytest

import skyweave
from tests.audit.relay import Relay
from tests.backup.commands import run
from tests.embedded.snapshots import snapshot
from tests.local_cluster import BINARY
from tests.web.sites import serve

STAR = {"id": [1], "ra": [10.0], "dec": [20.0]}
LOST_BATCHES = 5
GIVING_UP_SECONDS = LANDING_SECONDS = 2


def admin_token(secrets):
    """Makes the folder of secrets too, if there is none."""
    if not secrets.exists():
        subprocess.run([BINARY, "secrets", secrets], check=True, capture_output=True)
    line = [BINARY, "token", "--secrets", secrets, "--user=sender", "--rights=admin"]
    return subprocess.check_output(line, text=True).strip()


def address_of(server):
    return server["url"].removeprefix("grpc://")


@contextmanager
def restored_behind_a_relay(folder, *, by_copying=False):
    """Serves a store of one star, and one that was restored from it.

    Gives a relay to the first, a connection through that, and the second with its address.
    """
    old, new, vault, secrets = (folder / name for name in ["old", "new", "vault", "secrets"])
    token = admin_token(secrets)
    with skyweave.open(old) as sky:
        sky.ingest("stars", STAR)
    if by_copying:
        snapshot(old, new)
    else:
        run(old, "backup", vault)
        run(new, "restore", vault)

    with ExitStack() as stack:
        servers = [stack.enter_context(serve(store, "--secrets", secrets)) for store in (old, new)]
        before, after = map(address_of, servers)
        relay = stack.enter_context(closing(Relay(before, math.inf)))
        connection = stack.enter_context(skyweave.connect(relay.url, token=token))
        yield relay, connection, stack.enter_context(skyweave.open(new)), after


def undoes_a_drop(folder, *, has_sent_since, batches_after_the_drop, by_copying=False):
    """Whether the late batch brings back its catalog, which is dropped while it is on its way."""
    with restored_behind_a_relay(folder, by_copying=by_copying) as (relay, sender, sky, after):
        for _ in range(LOST_BATCHES):
            sender.ingest("stars", STAR)
        relay.redirect(after)
        assert [catalog.rows for catalog in sender.catalogs()] == [1]
        if has_sent_since:
            sender.ingest("stars", STAR)

        relay.frame_count = 0
        with pytest.raises((skyweave.OutcomeUnknown, skyweave.Unavailable)):
            sender.ingest("stars", STAR, timeout=GIVING_UP_SECONDS)
        sky.drop("stars")
        for _ in range(batches_after_the_drop):
            sky.ingest("other", STAR)
        relay.deliver()
        time.sleep(LANDING_SECONDS)
        return "stars" in [catalog.name for catalog in sky.catalogs()]
