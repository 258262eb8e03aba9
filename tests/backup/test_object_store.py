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


def test_a_prefix_means_itself_and_an_earlier_releases_encoded_one_is_still_found(bucket, tmp_path):
    store, prefix, encoded = tmp_path / "store", "pachón~[1]/", "pach%C3%B3n%7E%5B1%5D/"
    with skyweave.open(store) as sky:
        sky.ingest("stars", {"id": [1], "ra": [1.0], "dec": [1.0]})
    run(store, "backup", f"s3://vault/{prefix}")
    files = list(bucket.objects.filter(Prefix=prefix))
    assert len(files) == 3
    assert run(tmp_path / "new", "restore", f"s3://vault/{prefix}") == {"version": 1}
    for file in files:
        bucket.put_object(Key=file.key.replace(prefix, encoded), Body=file.get()["Body"].read())
        file.delete()
    assert run(tmp_path / "old", "restore", f"s3://vault/{prefix}") == {"version": 1}
