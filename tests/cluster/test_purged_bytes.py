"""The bytes of an expired retraction leave every node's disk."""

from contextlib import suppress

from tests.embedded.test_freeing import is_in_a_pack, send_with_a_secret
from tests.local_cluster import Cluster, eventually


def test_a_thorough_sweep_leaves_no_byte_of_an_expired_retraction(tmp_path):
    def is_gone():
        with suppress(FileNotFoundError):
            return not is_in_a_pack(secret, tmp_path)

    def is_merged(notes):
        """Whether some file has the secret beside a note of another batch."""
        with suppress(FileNotFoundError):
            packs = (pack.read_bytes() for pack in tmp_path.rglob("*.pack"))
            return any(note in pack for pack in packs if secret in pack for note in notes)

    def is_gone_after_a_restart(seconds):
        """A node's first sweep is thorough, and so stands for the next day's."""
        with suppress(AssertionError):
            eventually(is_gone, within_seconds=seconds)
            return True
        cluster.send(nodes := cluster.processes(role="node"))
        cluster.start(nodes)

    with (
        Cluster(tmp_path, "--gateways=1", "--collect-after=3") as cluster,
        cluster.connect() as sky,
    ):
        secret = send_with_a_secret(sky)
        notes = sky.search("stars").to_arrow()["note"].to_pylist()
        others = [note for note in notes if not note.startswith(secret)]
        eventually(lambda: cluster.health()["segments"] < 400)
        eventually(lambda: is_merged(others))
        sky.expire(sky.retract("stars", "bad"))
        assert any(map(is_gone_after_a_restart, [8, 16, 32, 64, 128]))
        assert len(sky.search("stars").to_arrow()) == 12_000
