"""Back-ups in an object store, which here is a server that speaks S3."""

import skyweave
from tests.backup import history
from tests.backup.commands import INVALID, NOT_FOUND, UNAVAILABLE, refusal, run


def test_a_bucket_keeps_back_ups_as_a_folder_does(bucket, tmp_path):
    store, copy, place = tmp_path / "store", tmp_path / "copy", "s3://vault/skies/ours"
    with skyweave.open(store, rows_per_cell=1000) as sky:
        version = history.live(sky)
        expected = history.answers(sky, version)
    assert "s3://absent" in refusal(UNAVAILABLE, store, "backup", "s3://absent")
    assert "no whole back-up" in refusal(NOT_FOUND, copy, "restore", place)
    run(store, "backup", place)

    damaged = next(iter(bucket.objects.filter(Prefix="skies/ours/segments/")))
    damaged.put(Body=damaged.get()["Body"].read()[:-1])
    assert f"s3://vault/{damaged.key} fails" in refusal(INVALID, copy, "restore", place)
    assert run(store, "backup", place)["copied_segments"] == 1

    run(copy, "restore", place)
    with skyweave.open(copy) as sky:
        assert history.answers(sky, version) == expected
